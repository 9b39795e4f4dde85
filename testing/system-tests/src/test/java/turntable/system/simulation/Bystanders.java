package turntable.system.simulation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;

/**
 * The second proxy's clients lose their locks, while the first one's have others in the same table.
 * They are played as {@link Scenarios} are.
 */
public final class Bystanders {
  private static final String ADVISORY = "pg_advisory.locks";
  private static final String ADD = "UPDATE t SET n = n + 1 WHERE k = $1";

  private final Testbed bed;
  private final Client other;

  private Bystanders(Testbed bed) {
    this.bed = bed;
    this.other = bed.client(1);
    Scenarios.createCounter(other, "t");
    other.run("INSERT INTO t SELECT g, 0 FROM generate_series(2, 9) g");
  }

  public static void main(String[] arguments) {
    Scenarios.play(arguments, "idle", bed -> new Bystanders(bed).idle(false));
    Scenarios.play(arguments, "idle through a flip", bed -> new Bystanders(bed).idle(true));
    Scenarios.play(arguments, "busy", bed -> new Bystanders(bed).busy());
    Scenarios.play(arguments, "heir", bed -> new Bystanders(bed).heir());
    Scenarios.play(arguments, "late commit", bed -> new Bystanders(bed).lateCommit());
    Scenarios.play(arguments, "stand-in", bed -> new Bystanders(bed).standIn());
    Scenarios.play(arguments, "large update", bed -> new Bystanders(bed).largeUpdate(false));
    Scenarios.play(
        arguments, "large update and a flip", bed -> new Bystanders(bed).largeUpdate(true));
    Scenarios.play(
        arguments, "after a large update", bed -> new Bystanders(bed).afterLargeUpdate());
    Scenarios.play(arguments, "late large commit", bed -> new Bystanders(bed).lateLargeCommit(1));
    Scenarios.play(arguments, "late large write", bed -> new Bystanders(bed).lateLargeCommit(500));
  }

  private Client holding(int proxy, String sql) {
    Client client = bed.client(proxy);
    client.run(sql);
    return client;
  }

  private void killSecondProxy() {
    bed.cluster().boxes.stream().filter(box -> box.address.equals(bed.proxy(2))).forEach(Box::kill);
  }

  private String outcome(Client client, String sql) {
    return bed.meanwhile(
            () -> {
              client.run(sql);
              return "ok";
            })
        .join();
  }

  private String idle(boolean flip) {
    List<Client> holders =
        Stream.of(
                "SELECT pg_advisory_lock(1)",
                "BEGIN; SELECT pg_advisory_xact_lock_shared(3)",
                "BEGIN; SELECT n FROM t WHERE k = 1 FOR UPDATE",
                "BEGIN; SELECT n FROM t WHERE k = 3 FOR KEY SHARE")
            .map(sql -> holding(1, sql))
            .toList();
    holding(2, "SELECT pg_advisory_lock(2), pg_advisory_lock_shared(3)");
    holding(2, "BEGIN; SELECT n FROM t WHERE k IN (2, 3) FOR NO KEY UPDATE");
    other.run("SELECT pg_advisory_xact_lock(4)");
    other.run(ADD, 4);
    killSecondProxy();
    other.run("BEGIN; SELECT pg_advisory_xact_lock(2)");
    other.run("SELECT n FROM t WHERE k = 2 FOR UPDATE");
    other.run(ADD, 3);
    other.run("COMMIT");
    if (flip) {
      Stream.of("t", ADVISORY)
          .forEach(table -> other.run("ALTER TABLE " + table + " SET ENGINE b"));
    }
    return holders.stream()
        .map(holder -> outcome(holder, "UPDATE t SET n = n + 1 WHERE k = 9; COMMIT"))
        .collect(Collectors.joining(" "));
  }

  private Client updatingMany() {
    other.run("INSERT INTO t SELECT g, 0 FROM generate_series(100, 1200) g");
    return holding(2, "BEGIN; UPDATE t SET n = n + 1 WHERE k >= 100");
  }

  private String largeUpdate(boolean flip) {
    updatingMany();
    Client holder = holding(1, "BEGIN; SELECT n FROM t WHERE k = 1 FOR UPDATE");
    Client earlier = holding(1, "BEGIN; UPDATE t SET n = 1 WHERE k = 4");
    killSecondProxy();
    other.run("BEGIN; SELECT n FROM t WHERE k = 500 FOR UPDATE");
    earlier.run("COMMIT");
    other.run("ROLLBACK; BEGIN; SELECT n FROM t WHERE k = 500 FOR UPDATE");
    other.run(ADD, 3);
    other.run("COMMIT");
    if (flip) {
      other.run("ALTER TABLE t SET ENGINE b");
    }
    return outcome(holder, "UPDATE t SET n = n + 1 WHERE k = 9; COMMIT");
  }

  /**
   * It takes another row once the update's are freed, and then sees a commit under the old tenure.
   */
  private String afterLargeUpdate() {
    updatingMany();
    Client earlier = holding(1, "BEGIN; SELECT n FROM t WHERE k = 1 FOR UPDATE");
    earlier.run(ADD, 3);
    killSecondProxy();
    holding(1, "BEGIN; SELECT n FROM t WHERE k = 500 FOR UPDATE");
    other.run("BEGIN; SELECT n FROM t WHERE k = 2 FOR UPDATE");
    return outcome(earlier, "COMMIT")
        + " "
        + outcome(other, "UPDATE t SET n = 1 WHERE k = 9; COMMIT");
  }

  /** As {@link #lateCommit}, of a large update whose transaction has also locked the first row. */
  private String lateLargeCommit(int wanted) {
    Client late = updatingMany();
    late.run("SELECT n FROM t WHERE k = 1 FOR UPDATE");
    Box writer = bed.writerOf(other, "t", Engine.A);
    bed.delayToAll(bed.proxy(2), Role.CATALOG, 3_000);
    var _ = bed.meanwhile(() -> late.run("COMMIT"));
    bed.pause(50);
    late.proxy.process.freeze();
    bed.cluster().wires.cut(bed.proxy(2), writer.address);
    other.run("BEGIN; SELECT n FROM t WHERE k = " + wanted + " FOR UPDATE");
    long seen = other.run("SELECT sum(n) FROM t").number();
    other.run(ADD, 2);
    bed.pause(3_000);
    return "saw %d, %s, sum %d"
        .formatted(
            seen, outcome(other, "COMMIT"), bed.client(1).run("SELECT sum(n) FROM t").number());
  }

  /** Some are in the queue as the tenure ends, and some commit under the old one afterwards. */
  private String busy() {
    IntStream.range(10, 30).forEach(key -> holding(2, "SELECT pg_advisory_lock(" + key + ")"));
    List<CompletableFuture<String>> workers =
        IntStream.range(0, 6)
            .mapToObj(i -> bed.meanwhile(() -> takeTurns(bed.client(1), 1 + i % 2)))
            .toList();
    bed.pause(100);
    killSecondProxy();
    return workers.stream()
        .map(CompletableFuture::join)
        .distinct()
        .collect(Collectors.joining(" "));
  }

  private String takeTurns(Client client, int key) {
    for (int turn = 0; turn < 30; turn++) {
      client.run("BEGIN");
      client.run("SELECT pg_advisory_xact_lock($1)", key);
      bed.pause(20);
      client.run("COMMIT");
    }
    return "ok";
  }

  /** It waits for a lock that one failure frees, and keeps that through the next. */
  private String heir() {
    Client first = holding(2, "SELECT pg_advisory_lock(1)");
    Client heir = bed.client(1);
    CompletableFuture<String> got =
        bed.meanwhile(() -> outcome(heir, "SELECT pg_advisory_lock(1)"));
    bed.pause(100);
    other.run("SELECT pg_advisory_xact_lock(3)");
    first.proxy.process.freeze();
    String taking = got.join();
    first.proxy.process.thaw();
    bed.pause(2_000);
    holding(2, "SELECT pg_advisory_lock(2)");
    killSecondProxy();
    other.run("SELECT pg_advisory_xact_lock(2)");
    return taking + " " + outcome(heir, "SELECT 1");
  }

  /** The next holder has never lost the lock, but the last one's commit arrives after its read. */
  private String lateCommit() {
    Client late = holding(2, "BEGIN; SELECT pg_advisory_xact_lock(1)");
    late.run(ADD, 1);
    Box keeper = bed.writerOf(other, ADVISORY, Engine.A);
    bed.delayToAll(bed.proxy(2), Role.CATALOG, 2_000);
    var _ = bed.meanwhile(() -> late.run("COMMIT"));
    bed.pause(50);
    late.proxy.process.freeze();
    bed.cluster().wires.cut(bed.proxy(2), keeper.address);
    other.run("BEGIN; SELECT pg_advisory_xact_lock(1)");
    long seen = other.run("SELECT n FROM t WHERE k = 1").number();
    other.run(ADD, 2);
    bed.pause(2_000);
    holding(1, "SELECT pg_advisory_xact_lock(3)");
    return "saw %d, %s, sum %d"
        .formatted(
            seen, outcome(other, "COMMIT"), bed.client(1).run("SELECT sum(n) FROM t").number());
  }

  /** The holder's writer has never freed its lock, but another node has granted that too. */
  private String standIn() {
    Client holder = holding(1, "BEGIN; SELECT pg_advisory_xact_lock(1)");
    holder.run(ADD, 1);
    bed.pause(3_000);
    Box keeper = bed.writerOf(other, ADVISORY, Engine.A);
    bed.cluster().wires.cut(bed.proxy(2), keeper.address);
    holding(2, "SELECT pg_advisory_xact_lock(1)");
    other.run("SELECT pg_advisory_xact_lock(2)");
    return outcome(holder, "COMMIT");
  }
}
