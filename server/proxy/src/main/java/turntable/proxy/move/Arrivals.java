package turntable.proxy.move;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.EagerThreads;
import turntable.net.Transport;
import turntable.proxy.command.NamedStatements;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.session.Database;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Settings;
import turntable.proxy.wire.Connection;
import turntable.proxy.wire.Door;
import turntable.proxy.wire.Listener;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Takes the sessions that other proxies offer. */
public final class Arrivals {
  private static final Logger LOG = LoggerFactory.getLogger(Arrivals.class);

  private final Services services;
  private final Listener listener;
  private final Consumer<Resident> serve;

  /** {@code serve} answers a client to its end, and closes its session and its connection. */
  public Arrivals(Services services, Listener listener, Consumer<Resident> serve) {
    this.services = services;
    this.listener = listener;
    this.serve = serve;
  }

  public void open(Transport transport) {
    transport.serve(
        Offer.METHOD,
        offer -> {
          CompletableFuture<String> answer = new CompletableFuture<>();
          // The session's thread would otherwise keep the offer, rows and all, for as long as it
          // runs.
          Queue<Offer> once = new ArrayDeque<>(List.of(offer));
          Database database = offer.session().database();
          EagerThreads.unstarted(
                  "session",
                  () -> {
                    try {
                      new RetryBudget()
                          .during(() ->
                              services
                                  .databases()
                                  .during(
                                      database,
                                      () -> receive(once.remove(), answer).ifPresent(serve)));
                    } catch (RuntimeException failure) {
                      if (!answer.completeExceptionally(failure)) {
                        LOG.warn("A session was lost as it arrived", failure);
                      }
                    }
                  })
              .start();
          return answer;
        });
  }

  private Optional<Resident> receive(Offer offer, CompletableFuture<String> answer) {
    EagerThreads.giveWay();
    Session.Carried carried = offer.session();
    Item role = Item.of(carried.role());
    AwaitedClient client = new AwaitedClient(offer.line().peer(), new CompletableFuture<>());
    NamedStatements named = new NamedStatements();
    // A statement that takes no read point must not see older definitions than the session has.
    Services own = services.in(carried.database().id());
    Entries entries = RetryBudget.waitFor(own.mirror()::confirmed);
    Session session =
        new Session(
            own,
            client,
            named.portals(),
            named,
            carried.processId(),
            carried.secret(),
            role,
            carried.database(),
            Settings.resume(carried.settings()));
    boolean adopted = false;
    try {
      services.sessions().adopt(session, role);
      adopted = true;
      session.resume(carried);
      named.resume(offer.named(), session);
      try (Door<Connection> door =
          listener.expectClient(offer.cargo(), offer.line(), offer.unread())) {
        answer.complete(door.name());
        door.await().ifPresent(client.connection()::complete);
      }
    } finally {
      if (adopted && client.isAwaited()) {
        session.leaveTo(offer.from().address());
        services.sessions().remove(session, role);
        session.close(named::close);
      }
    }
    if (client.isAwaited()) {
      return Optional.empty();
    }
    // The entries were read while the other proxy still had the session.
    if (session.temporary().existsIn(entries)) {
      claimTemporarySchema(session);
    }
    return Optional.of(new Resident(session, named, client.connection().resultNow()));
  }

  private static void claimTemporarySchema(Session session) {
    try {
      session.temporary().claim();
    } catch (RuntimeException failure) {
      session.abort(
          new SqlException(
                  SqlState.ADMIN_SHUTDOWN,
                  "terminating connection because a failure cost it its temporary tables")
              .with('D', String.valueOf(failure.getMessage())));
    }
  }
}
