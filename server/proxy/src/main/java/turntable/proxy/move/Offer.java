package turntable.proxy.move;

import turntable.catalog.api.Member;
import turntable.net.Method;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.session.Session;
import turntable.proxy.wire.Door;
import turntable.proxy.wire.Line;

/** A session that one proxy asks another to take. The answer is the name of a {@link Door}. */
@SuppressWarnings("ArrayRecordComponent")
record Offer(
    Member from,
    Session.Carried session,
    NamedStatements.Carried named,
    Line line,
    Door.Cargo cargo,
    byte[] unread) {
  static final Method<Offer, String> METHOD =
      Method.of("proxy.offer-session", Offer.class, String.class);
}
