package turntable.proxy.move;

import turntable.proxy.command.NamedStatements;
import turntable.proxy.session.Session;
import turntable.proxy.wire.Connection;

/** A session that this proxy serves, with all that is its own. */
public record Resident(Session session, NamedStatements named, Connection connection) {
  /** False if its client chose this proxy, or this process holds its TLS keys. */
  boolean suitsAnyProxy() {
    return connection.line().toEndpoint() && !connection.encrypted();
  }
}
