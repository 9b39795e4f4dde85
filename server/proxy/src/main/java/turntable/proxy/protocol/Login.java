package turntable.proxy.protocol;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.metadata.DatabaseRights;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Numbers;
import turntable.net.Deadline;
import turntable.proxy.auth.Authenticator;
import turntable.proxy.batch.Batches;
import turntable.proxy.command.Errors;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.dispatch.fleet.OpenWork;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.move.Departures;
import turntable.proxy.move.Resident;
import turntable.proxy.session.Database;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.session.Sessions;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.settings.StartupSettings;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.ConnectionEnded;
import turntable.proxy.wire.Message;
import turntable.proxy.wire.Replies;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Takes a new connection through its start-up, then serves it to its end. */
public final class Login {
  private static final int PROTOCOL_3 = 3 << 16;
  private static final int CANCEL_REQUEST = 80877102;

  /** PostgreSQL's authentication_timeout. */
  private static final Duration MAX_LOGIN_TIME = Duration.ofMinutes(1);

  private final Services services;
  private final Admission admission;
  private final Triage triage = new Triage();
  private final Tally tally;
  private final Batches batches;
  private final Departures departures;
  private final Authenticator authenticator;
  private final Numbers sessionIds;
  private final SecureRandom random = new SecureRandom();

  /** Bounds the sockets that strangers can hold open. */
  private final Semaphore loggingIn;

  public Login(Services services, Tally tally, Departures departures) {
    this.departures = departures;
    this.tally = tally;
    this.admission = new Admission(Admission.Limits.DEFAULT, services.catalog()::roundTripNanos);
    this.batches = new Batches(services, admission::arrive, tally::ran);
    this.services = services;
    this.authenticator = new Authenticator(services.settings().secret());
    this.sessionIds = Numbers.sessionIds(services.catalog());
    this.loggingIn =
        new Semaphore(
            Math.max(services.settings().maxConnections(), ProxySettings.DEFAULT_MAX_CONNECTIONS));
  }

  public Batches.Counts batchCounts() {
    return batches.counts();
  }

  public void serve(Connection connection) {
    new RetryBudget().during(() -> closeAfter(connection, () -> logInAndConverse(connection)));
  }

  /** Serves a session that has come from another proxy. */
  public void resume(Resident resident) {
    closeAfter(resident.connection(), () -> converse(resident, _ -> {}));
  }

  private void logInAndConverse(Connection connection) {
    Map<String, String> startup = new LinkedHashMap<>();
    Admitted admitted = identify(connection, startup);
    if (admitted != null) {
      services.databases().during(admitted.database(), () -> begin(connection, admitted, startup));
    }
  }

  private static void closeAfter(Connection connection, Runnable work) {
    try {
      work.run();
    } catch (ConnectionEnded ended) {
      if (ended.reason() != null) {
        connection.replies().fatal(ended.reason());
      }
    } catch (RuntimeException failure) {
      connection.replies().fatal(Errors.forClient(failure));
    } finally {
      connection.close();
    }
  }

  /** The role that the client has proved to be, or null if it wants no session. */
  private @Nullable Admitted identify(Connection connection, Map<String, String> startup) {
    if (!loggingIn.tryAcquire()) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
    }
    try {
      Deadline deadline = Deadline.after(MAX_LOGIN_TIME);
      if (!connection.await(deadline)) {
        return null;
      }
      Message first = connection.take();
      int version = first.readInt();
      if (version == CANCEL_REQUEST) {
        services.sessions().signal(new Sessions.Signal(first.readInt(), first.readInt(), false));
        return null;
      }
      readStartup(first, version, startup, connection.replies());
      return authenticate(connection, startup, deadline);
    } finally {
      loggingIn.release();
    }
  }

  private static void readStartup(
      Message message, int version, Map<String, String> startup, Replies replies) {
    if (version >>> 16 != PROTOCOL_3 >>> 16) {
      throw SqlException.unsupported(
          "frontend protocol " + (version >>> 16) + "." + (version & 0xffff));
    }
    List<String> extensions = new ArrayList<>();
    for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
      String value = message.readString();
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else {
        startup.put(name, value);
      }
    }
    message.requireEnd();
    if (version != PROTOCOL_3 || !extensions.isEmpty()) {
      replies.negotiateProtocolVersion(PROTOCOL_3, extensions);
    }
  }

  private record Admitted(Item role, Database database, Map<String, String> settings) {}

  private Admitted authenticate(
      Connection connection, Map<String, String> startup, Deadline deadline) {
    ProxySettings.Tls tls = services.settings().tls();
    if (tls != null && tls.required() && !connection.encrypted()) {
      throw refused("this server requires TLS");
    }
    String user = startup.remove("user");
    if (user == null || user.isEmpty()) {
      throw refused("no PostgreSQL user name specified in startup packet");
    }
    Entries entries = RetryBudget.waitFor(services.mirror()::confirmed);
    Item role = entries.role(user);
    authenticator.authenticate(connection, user, role, startup.get("application_name"), deadline);
    String asked = startup.remove("database");
    String database = asked == null || asked.isEmpty() ? user : asked;
    long id = DatabaseRights.idOf(database, services.settings().database(), entries);
    DatabaseRights.requireEntry(requireNonNull(role), entries.in(id), database);
    return new Admitted(role, new Database(id, database), DatabaseRights.settings(entries.in(id)));
  }

  private void begin(Connection connection, Admitted admitted, Map<String, String> startup) {
    Item role = admitted.role();
    int processId =
        (int) (RetryBudget.waitFor(deadline -> sessionIds.next(deadline)) % Integer.MAX_VALUE);
    NamedStatements named = new NamedStatements();
    Session session =
        new Session(
            services.in(admitted.database().id()),
            new ConnectedClient(connection),
            named.portals(),
            named,
            processId,
            random.nextInt(),
            role,
            admitted.database(),
            StartupSettings.of(
                role, admitted.settings(), startup, services.settings().maxConnections()));
    services.sessions().add(session, role);
    converse(
        new Resident(session, named, connection),
        conversation -> {
          session.roles().assumeInitialRole(session.transaction().entries());
          conversation.greet();
        });
  }

  private void converse(Resident resident, Consumer<Conversation> opening) {
    Session session = resident.session();
    try {
      resident.connection().admit(() -> session.cancel("lost connection"));
      Conversation conversation =
          new Conversation(
              session, resident.connection(), resident.named(), admission, triage, tally, batches);
      opening.accept(conversation);
      ScopedValue.where(
              OpenWork.HOLDER, new OpenWork.Holder(session.databaseId(), session.processId()))
          .run(() -> departures.during(resident, conversation::run));
    } finally {
      services.sessions().remove(session, session.roles().authenticated());
      session.close(resident.named()::close);
    }
  }

  private static SqlException refused(String why) {
    return new SqlException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, why);
  }
}
