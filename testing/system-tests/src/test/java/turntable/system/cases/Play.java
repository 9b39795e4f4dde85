package turntable.system.cases;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.transactions.Client;

/** The sessions that play one case on one server. */
public final class Play implements AutoCloseable {
  private static final long POLL_MILLIS = 10;

  /** Opens a session in the case's own database or schema. */
  public interface Sessions {
    Client open() throws SQLException;
  }

  private final Sessions sessions;
  private final boolean onPostgres;
  private final String waiting;
  private final Map<Integer, Client> clients = new HashMap<>();
  private final Map<Integer, CompletableFuture<String>> blocked = new HashMap<>();

  /** {@code waitsHere} counts the case's lock waits on Turntable. */
  public Play(Server server, Sessions sessions, String waitsHere) {
    this.sessions = sessions;
    onPostgres = server instanceof Postgres;
    waiting = onPostgres ? "SELECT count(*) FROM pg_locks WHERE NOT granted" : waitsHere;
  }

  /** Each step, with what its session saw. */
  public List<String> run(List<String> steps) throws SQLException, InterruptedException {
    List<String> seen = new ArrayList<>();
    for (String text : steps) {
      seen.add(text + " => " + run(Step.parse(text)));
    }
    return seen;
  }

  private String run(Step step) throws SQLException, InterruptedException {
    Client client = client(step.session());
    return switch (step.kind()) {
      case RUN -> client.start(step.sql()).join();
      case RUN_WITH_DETAIL -> client.startWithDetail(step.sql()).join();
      case RUN_IN_ANY_ORDER ->
          String.join(
              ", ",
              List.of(client.start(step.sql()).join().split(", ", -1)).stream().sorted().toList());
      case START -> start(step.session(), client.start(step.sql()));
      case FINISH -> requireNonNull(blocked.remove(step.session())).join();
      case PREPARE_TURNTABLE -> {
        if (!onPostgres) {
          client.must(step.sql());
        }
        yield "done";
      }
    };
  }

  private String start(int session, CompletableFuture<String> answer)
      throws SQLException, InterruptedException {
    blocked.put(session, answer);
    while (!answer.isDone()
        && Long.parseLong(client(Step.ASIDE).must(waiting))
            < blocked.values().stream().filter(each -> !each.isDone()).count()) {
      Thread.sleep(POLL_MILLIS);
    }
    return answer.getNow("blocks");
  }

  private Client client(int session) throws SQLException {
    if (!clients.containsKey(session)) {
      clients.put(session, sessions.open());
    }
    return clients.get(session);
  }

  @Override
  public void close() throws SQLException {
    for (Client client : clients.values()) {
      client.close();
    }
  }
}
