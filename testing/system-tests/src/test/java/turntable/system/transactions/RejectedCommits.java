package turntable.system.transactions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.Commit;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.Command;
import turntable.engineapi.Partnership;
import turntable.engineapi.WriteBatch;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ForwardingTransport;

/**
 * The catalog rejects one commit in ten, while lone writes, pieces and other transactions count up
 * the same few rows. Each write returns its row's new count. So if each acknowledged write applied
 * once, and no other did, a row's clients were told each number up to its last exactly once.
 */
abstract class RejectedCommits {
  private static final int CLIENTS = 12;
  private static final int ROWS = 2;

  /** Transactions take these in order. Each name starts with its engine. */
  private static final List<String> TABLES = List.of("a1", "b1", "a2", "a3");

  /** What must happen, or the run shows nothing. */
  private enum Event {
    REJECTION,
    REJECTION_OF_A_LATER_LINK,
    BATCH_OF_LONE_WRITES,
    PIECE_WITH_TWO_WRITERS
  }

  private record Row(String table, int id) {
    String countUp() {
      return "UPDATE %s SET v = v + 1 WHERE id = %d RETURNING v;".formatted(table, id);
    }
  }

  private final int transactionsPerClient;
  private final Map<Event, Integer> events = new ConcurrentHashMap<>();
  private final Map<Row, Queue<Integer>> told = new ConcurrentHashMap<>();
  private volatile boolean spoiling;

  RejectedCommits(int transactionsPerClient) {
    this.transactionsPerClient = transactionsPerClient;
  }

  private void note(Event event) {
    events.merge(event, 1, Integer::sum);
  }

  /** Gives some commits a base that is too old, on their way to the catalog. */
  private final class Spoiler extends ForwardingTransport {
    Spoiler(Transport network) {
      super(network);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      if (!(spoiling && request instanceof Request.Submit submit)) {
        return super.call(to, method, request, deadline);
      }
      Request spoilt =
          new Request.Submit(
              submit.term(),
              new Request.Commands(submit.commands().list().stream().map(this::spoil).toList()),
              submit.hurried(),
              submit.notices(),
              submit.seen());
      return super.call(to, method, (Q) spoilt, deadline)
          .whenComplete((reply, _) -> {
            if (reply instanceof Reply.Results results) {
              results.results().forEach(this::noteOutcome);
            }
          });
    }

    private Command spoil(Command command) {
      return switch (command) {
        case Command.Write(Commit commit) -> new Command.Write(spoil(commit));
        case Command.WriteUnderLocks(Commit commit, var locks) ->
            new Command.WriteUnderLocks(spoil(commit), locks);
        default -> command;
      };
    }

    /** The id decides, so that a commit which is sent again is the same. */
    private Commit spoil(Commit commit) {
      return HashCommon.murmurHash3(commit.id().unique()) % 10 != 0
          ? commit
          : new Commit(
              commit.id(), commit.parts().stream().map(this::outdated).toList(), commit.changes());
    }

    private Part outdated(Part part) {
      return new Part(
          part.tableId(),
          part.engine(),
          part.epoch(),
          part.computedEpoch(),
          part.definedAt(),
          -1,
          part.chain(),
          part.link(),
          part.keys(),
          part.oldestFilePosition(),
          part.rowDelta(),
          part.operation(),
          part.shape(),
          part.change());
    }

    private void noteOutcome(Command.Result result) {
      if (result instanceof Command.Result.Ended(Outcome.Rejected lost)) {
        note(
            lost.reason() == Outcome.Reason.ORDER
                ? Event.REJECTION_OF_A_LATER_LINK
                : Event.REJECTION);
      }
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      super.serve(
          method,
          request -> {
            if (request instanceof Partnership.Turn) {
              note(Event.PIECE_WITH_TWO_WRITERS);
            } else if (request instanceof WriteBatch batch
                && batch.writes().getFirst().ticket() instanceof WriteBatch.Lone) {
              note(Event.BATCH_OF_LONE_WRITES);
            }
            return handler.apply(request);
          });
    }
  }

  @Test
  void eachAcknowledgedWriteAppliesOnce(@TempDir Path root) throws SQLException {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, (_, network) -> new Spoiler(network));
        Client auditor = new Client(cluster.connect())) {
      for (String table : TABLES) {
        auditor.must(
            "CREATE TABLE " + table + " (id int PRIMARY KEY, v int)",
            "INSERT INTO " + table + " SELECT generate_series(1, " + ROWS + "), 0",
            "ALTER TABLE " + table + " SET ENGINE " + table.charAt(0));
      }
      spoiling = true;
      IntStream.range(0, CLIENTS)
          .mapToObj(seed ->
              CompletableFuture.runAsync(() -> work(cluster, seed), Thread::startVirtualThread))
          .toList()
          .forEach(CompletableFuture::join);

      assertThat(told).hasSize(TABLES.size() * ROWS);
      assertThat(told.keySet().stream().flatMap(row -> mismatchAt(row, auditor).stream()))
          .isEmpty();
      told.forEach((row, counts) ->
          assertThat(counts)
              .as("counts told of " + row)
              .doesNotHaveDuplicates()
              .allMatch(count -> count <= counts.size()));
      for (Event event : Event.values()) {
        assertThat(events.getOrDefault(event, 0)).as(event.name()).isPositive();
      }
    }
  }

  private Optional<String> mismatchAt(Row row, Client auditor) {
    String applied = auditor.must("SELECT v FROM " + row.table() + " WHERE id = " + row.id());
    int acknowledged = requireNonNull(told.get(row)).size();
    return Integer.parseInt(applied) == acknowledged
        ? Optional.empty()
        : Optional.of(row + " has " + applied + " writes of " + acknowledged + " acknowledged");
  }

  private void work(EmbeddedCluster cluster, int seed) {
    Random random = new Random(HashCommon.murmurHash3(seed));
    try (Connection connection = cluster.connect("proxy-" + (1 + seed % 2));
        Statement statement = connection.createStatement()) {
      for (int i = 0; i < transactionsPerClient; i++) {
        try {
          transact(statement, random);
        } catch (SQLException refusal) {
          if (!refusal.getSQLState().equals("40001")) {
            throw refusal;
          }
          statement.execute("ROLLBACK");
        }
      }
    } catch (SQLException failure) {
      throw new AssertionError(failure.getSQLState(), failure);
    }
  }

  private void transact(Statement statement, Random random) throws SQLException {
    int kind = random.nextInt(20);
    int size = kind < 10 ? 1 : 2;
    int first = random.nextInt(TABLES.size() - size + 1);
    List<Row> rows =
        TABLES.subList(first, first + size).stream()
            .map(table -> new Row(table, 1 + random.nextInt(ROWS)))
            .toList();
    List<String> writes = rows.stream().map(Row::countUp).toList();
    List<String> requests =
        kind < 19
            ? List.of(String.join("", writes))
            : List.of("BEGIN", writes.getFirst(), writes.getLast(), "COMMIT");

    List<Integer> counts = new ArrayList<>();
    for (String request : requests) {
      for (boolean more = statement.execute(request); more; more = statement.getMoreResults()) {
        ResultSet result = statement.getResultSet();
        assertThat(result.next()).isTrue();
        counts.add(result.getInt(1));
      }
    }
    for (int i = 0; i < size; i++) {
      told.computeIfAbsent(rows.get(i), _ -> new ConcurrentLinkedQueue<>()).add(counts.get(i));
    }
  }
}
