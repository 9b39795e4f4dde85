package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.protocol.Request.Submit;
import turntable.catalog.state.Command;
import turntable.engineapi.Partnership;
import turntable.sql.memory.Futures;
import turntable.system.simulation.InVirtualTime;

/** What others may do while the commit of a piece is on its way. */
@InVirtualTime
class PieceCommitsTest extends TappedCluster {
  private static final String ADD = "UPDATE t SET v = v + 1 WHERE id = 1";

  @BeforeEach
  void createOthers() {
    for (String table : List.of("u", "rates")) {
      one.must(
          "CREATE TABLE %s (id int PRIMARY KEY, v int)".formatted(table),
          "INSERT INTO %s VALUES (1, 0), (2, 0)".formatted(table));
    }
    // A table's id chooses its writer, and a piece has two writers at most.
    cluster.stop("engine-a-2");
    cluster.stop("engine-b-2");
    one.must("UPDATE t SET v = v; UPDATE u SET v = v; UPDATE rates SET v = v");
  }

  private Tap.Trap holdCommit() {
    return tap("engine-a-1")
        .holdRequest(sent ->
            sent instanceof Submit submit
                && submit.commands().list().stream()
                    .anyMatch(Command.WriteUnderLocks.class::isInstance));
  }

  private Client third() throws SQLException {
    return new Client(cluster.connect("proxy-2"), schema);
  }

  private static void giveTime(CompletableFuture<?> work) {
    Futures.awaitFor(work, TimeUnit.MILLISECONDS.toNanos(150));
  }

  @Test
  void aFlipOfATableThatItOnlyReadsFreesNoRowAtItsPartner() throws SQLException {
    String piece = ADD + "; SELECT v FROM rates WHERE id = 1; UPDATE u SET v = v + 1 WHERE id = 1";
    one.must("ALTER TABLE u SET ENGINE b", "UPDATE u SET v = 0");
    // By then the proxy knows both writers to be as busy, and lets the first one lead.
    for (int i = 0; i < 9; i++) {
      one.must(piece);
    }
    try (Client mover = third()) {
      mover.must("SELECT pg_sleep(0.1)");
      Tap.Trap commit = holdCommit();
      Tap.Trap end = tap("engine-a-1").holdRequest(Partnership.End.class::isInstance);
      CompletableFuture<String> paid = one.start(piece);
      commit.awaitSprung();
      mover.must("ALTER TABLE rates SET ENGINE b", "UPDATE rates SET v = 1 WHERE id = 2");
      two.must("BEGIN");
      CompletableFuture<String> balance = two.start("SELECT v FROM u WHERE id = 1 FOR UPDATE");
      giveTime(balance);
      commit.open();
      giveTime(balance);
      end.open();

      assertThat(paid.join()).isEqualTo("1 rows");
      assertThat(balance.join()).isEqualTo("10");
      two.must("COMMIT");
    }
  }

  /** The old row's delete is on its way when the piece reads. The new row comes from a proxy. */
  @ParameterizedTest
  @CsvSource({"u, COMMIT", "u, ROLLBACK", "rates, COMMIT", "rates, ROLLBACK"})
  void itSeesNoCommitWithoutThoseBefore(String gains, String ending) throws SQLException {
    String count =
        """
        UPDATE t SET v = (SELECT count(*) FROM u WHERE id = 1) + (SELECT count(*) FROM %s WHERE id = 3)
        WHERE id = 1 RETURNING v; %s\
        """
            .formatted(gains, ending);
    try (Client deleter = third();
        Client watcher = third()) {
      one.must("BEGIN");
      assertThat(one.must(count)).isEqualTo("1");
      one.must("BEGIN");
      two.must("BEGIN");
      List<Tap.Trap> commits = Stream.generate(this::holdCommit).limit(4).toList();
      CompletableFuture<String> deleted = deleter.start("DELETE FROM u WHERE id = 1");
      commits.getFirst().awaitSprung();
      CompletableFuture<String> counted = one.start(count);
      commits.get(1).awaitSprung();
      CompletableFuture<String> inserted =
          two.start("INSERT INTO %s VALUES (3, 0)".formatted(gains))
              .thenApplyAsync(_ -> two.run("COMMIT"), Thread::startVirtualThread);
      giveTime(inserted);
      String both =
          watcher.must("SELECT count(*) FROM u, %s n WHERE u.id = 1 AND n.id = 3".formatted(gains));
      commits.forEach(Tap.Trap::open);

      assertThat(List.of(deleted.join(), inserted.join())).containsExactly("1 rows", "0 rows");
      assertThat(counted.join() + "|" + both)
          .as("the piece's count, and whether the new row came before the old one went")
          .isIn("0|0", "1|0", "1|1", "2|1");
    }
  }

  @Test
  void theNextPieceOfItsWriterNeedNotWaitToChangeWhatItRead() {
    List<Tap.Trap> commits = List.of(holdCommit(), holdCommit());
    CompletableFuture<String> reader = one.start("SELECT v FROM u WHERE id = 1; " + ADD);
    commits.getFirst().awaitSprung();
    CompletableFuture<String> writer = two.start("UPDATE u SET v = 5 WHERE id = 1; " + ADD);
    giveTime(writer);
    boolean wasSent = commits.getLast().sprung().isDone();
    commits.forEach(Tap.Trap::open);

    assertThat(List.of(reader.join(), writer.join())).containsExactly("0", "1 rows");
    assertThat(wasSent).isTrue();
  }

  @Test
  void theHoldersOfARowAtItsPartnerReadTheClockInTurn() throws SQLException {
    one.must(
        "CREATE TABLE ends (id int PRIMARY KEY, at timestamptz)",
        "INSERT INTO ends SELECT generate_series(1, 12)",
        "CREATE TABLE turn (id int PRIMARY KEY, n int)",
        "CREATE TABLE starts (id int PRIMARY KEY, at timestamptz)",
        "INSERT INTO turn VALUES (0, 0)",
        "ALTER TABLE turn SET ENGINE b; ALTER TABLE starts SET ENGINE b");
    List<Client> crowd = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      crowd.add(third());
      // The writer of the busier table leads.
      for (int busy = 0; busy < 8; busy++) {
        crowd.getLast().must("UPDATE ends SET at = NULL WHERE id = 1");
      }
    }
    for (int round = 0; round < 5; round++) {
      one.must("DELETE FROM starts");
      IntStream.range(0, crowd.size())
          .mapToObj(i ->
              crowd
                  .get(i)
                  .start(
                      """
                      UPDATE turn SET n = n + 1 WHERE id = 0; INSERT INTO starts VALUES (%d, clock_timestamp());
                      UPDATE ends SET at = clock_timestamp() WHERE id = %1$d\
                      """
                          .formatted(i + 1)))
          .toList()
          .forEach(CompletableFuture::join);
      assertThat(
              one.must(
                  """
                  SELECT count(*), count(*) FILTER (WHERE early) FROM (
                    SELECT s.at < lag(e.at) OVER (ORDER BY s.at, e.at) AS early FROM starts s JOIN ends e USING (id)) turns\
                  """))
          .isEqualTo("12|0");
    }
    for (Client client : crowd) {
      client.close();
    }
  }

  @Test
  void itsClockRunsForwardOverTwoWriters() {
    for (String table : List.of("starts", "ends")) {
      one.must(
          "CREATE TABLE %s (id int PRIMARY KEY, at timestamptz DEFAULT clock_timestamp())"
              .formatted(table));
    }
    one.must("ALTER TABLE ends SET ENGINE b");
    for (int id = 0; id < 12; id++) {
      one.must("INSERT INTO starts VALUES (%d); INSERT INTO ends VALUES (%1$d)".formatted(id));
    }
    assertThat(one.must("SELECT count(*) FROM starts s JOIN ends e USING (id) WHERE s.at <= e.at"))
        .isEqualTo("12");
  }
}
