package turntable.system.simulation;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import turntable.bench.faults.work.Redefinition;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;
import turntable.net.Address;

/**
 * Orders of events that random runs meet once in thousands of seeds, brought about by hand. It
 * prints each one's name and the outcomes that its seeds had.
 */
public final class Scenarios {
  private static final Duration JOINING = Duration.ofSeconds(3);
  private static final Duration LONGEST = Duration.ofSeconds(30);
  private static final String ADD = "UPDATE t SET n = n + $1 WHERE k = 1";
  private static final String ADD_ELSEWHERE = "UPDATE u SET n = n + $1 WHERE k = 1";
  private static final String INCREMENT = "UPDATE t SET n = n + 1 WHERE k = 1 RETURNING n";

  private Scenarios() {}

  public static void main(String[] arguments) {
    play(arguments, "takeover after a commit", bed -> takeOverFromPeer(bed, 0));
    play(arguments, "takeover during a commit", bed -> takeOverFromPeer(bed, 500));
    play(arguments, "write under a lost lock", Scenarios::writeUnderLostLock);
    play(arguments, "read of a swapped table", bed -> readSwappedTable(bed, "rebuilt"));
    play(
        arguments,
        "read of a swapped table and a view",
        bed -> readSwappedTable(bed, "rebuilt, pg_namespace WHERE nspname = 'public'"));
    play(arguments, "routes of a swapped table", Scenarios::listSwappedTable);
    play(arguments, "kept lock and then no catalog", Scenarios::loseCatalogAfterKeptLock);
    play(arguments, "answer behind a slow commit", bed -> followSlowCommit(bed, "SELECT 1"));
    play(arguments, "write behind a slow commit", bed -> followSlowCommit(bed, ADD_ELSEWHERE));
    play(arguments, "commit behind a slow commit", bed -> followSlowCommit(bed, "COMMIT"));
    play(arguments, "rollback behind a slow commit", bed -> followSlowCommit(bed, "ROLLBACK"));
    play(
        arguments,
        "many tags behind a slow commit",
        bed -> hearBehindSlowCommit(bed, "SHOW search_path;".repeat(1_500)));
    play(
        arguments,
        "COPY behind a slow commit",
        bed -> hearBehindSlowCommit(bed, "COPY u FROM STDIN"));
    play(arguments, "lock kept for long", Scenarios::keepLockForLong);
    play(arguments, "flip after a join", Scenarios::flipAfterJoin);
  }

  static void play(String[] arguments, String name, Function<Testbed, String> scenario) {
    play(arguments, name, Weather.FAIR, scenario);
  }

  static void play(
      String[] arguments, String name, Weather weather, Function<Testbed, String> scenario) {
    long first = Long.parseLong(arguments[0]);
    Set<String> outcomes = new TreeSet<>();
    for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
      World world = new World(seed);
      Cluster.Shape shape = new Cluster.Shape(false, false, false, Duration.ofMinutes(1));
      Cluster cluster = new Cluster(world, weather, new Journal(), shape, (_, _) -> {});
      cluster.boxes.forEach(Box::startIfDown);
      world.runFor(JOINING);
      CompletableFuture<String> outcome = new CompletableFuture<>();
      cluster.visit(
          "director",
          _ ->
              outcome.completeAsync(
                  () -> scenario.apply(new Testbed(world, cluster)), Runnable::run));
      for (long end = world.now() + LONGEST.toNanos(); world.now() < end && !outcome.isDone(); ) {
        world.runFor(Duration.ofMillis(50));
      }
      outcomes.add(outcome.exceptionally(String::valueOf).getNow("no end"));
      cluster.end();
    }
    System.out.println(name + ": " + String.join(" | ", outcomes));
  }

  static void createCounter(Client client, String table) {
    client.run("CREATE TABLE " + table + " (k integer PRIMARY KEY, n bigint)");
    client.run("INSERT INTO " + table + " VALUES (1, 0)");
  }

  /**
   * A node stands in as a table's writer, and commits an increment while a lock request is on its
   * way to the proper writer. That one inherits the tenure, so only it can notice the commit.
   */
  private static String takeOverFromPeer(Testbed bed, int commitMillis) {
    Client locker = bed.client(1);
    Client other = bed.client(2);
    other.run("CREATE TABLE t (k integer PRIMARY KEY, n bigint)");
    Address writer = bed.writerOf(locker, "t", Engine.A).address;
    bed.cluster().wires.cut(bed.proxy(2), writer);
    other.run("INSERT INTO t VALUES (1, 0)");
    locker.run("BEGIN");
    bed.delay(bed.proxy(1), writer, 100);
    CompletableFuture<String> locked =
        bed.meanwhile(() -> locker.run("SELECT n FROM t WHERE k = 1 FOR UPDATE").number());
    bed.pause(20);
    bed.delayToAll(new Address(writer.host(), 3 - writer.port()), Role.CATALOG, commitMillis);
    long committed = other.run(INCREMENT).number();
    return "committed " + committed + ", locked " + locked.join();
  }

  /**
   * A keyed write is on its way when a crash costs its transaction a mutex, and the next holder
   * commits. The read point that it took meanwhile is too old to show that.
   */
  private static String writeUnderLostLock(Testbed bed) {
    Client holder = bed.client(1);
    Client rival = bed.client(2);
    createCounter(holder, "t");
    createCounter(holder, "latch");
    holder.run("ALTER TABLE latch SET ENGINE b");
    Box keeper = bed.writerOf(holder, "latch", Engine.B);
    Address writer = bed.writerOf(holder, "t", Engine.A).address;
    String enter = "SELECT n FROM latch WHERE k = 1 FOR UPDATE";
    rival.run(enter);
    // A write goes ahead of its read point only once it is prepared, and definitions have settled.
    bed.pause(2_000);
    for (int i = 0; i < 10; i++) {
      holder.run(INCREMENT);
    }
    holder.run("BEGIN");
    holder.run(enter);
    bed.delay(bed.proxy(1), writer, 800);
    CompletableFuture<String> answer = bed.meanwhile(() -> holder.run(INCREMENT).number());
    bed.pause(20);
    keeper.kill();
    rival.run("BEGIN");
    rival.run(enter);
    long committed = rival.run(INCREMENT).number();
    rival.run("COMMIT");
    return "committed " + committed + ", answered " + answer.join();
  }

  /**
   * A transaction in one piece passes a busy row on while its commit is on its way. Whoever has the
   * row next must not be heard from before another session can see that commit.
   */
  private static String followSlowCommit(Testbed bed, String then) {
    return followSlowCommit(
        bed,
        (client, look) -> {
          client.run("BEGIN; " + ADD + "; " + then, 10);
          look.run();
        });
  }

  /** The client acts on the first answer, while the rest of its request still runs. */
  private static String hearBehindSlowCommit(Testbed bed, String then) {
    String request = "BEGIN; " + ADD.replace("$1", "10") + "; " + then;
    return followSlowCommit(bed, (client, look) -> client.pipeline(List.of(request), look));
  }

  private static String followSlowCommit(Testbed bed, BiConsumer<Client, Runnable> follower) {
    Client first = bed.client(1);
    Client second = bed.client(2);
    Client other = bed.client(2);
    createCounter(other, "t");
    createCounter(other, "u");
    first.run(ADD, 0);
    bed.pause(2_000);
    for (int i = 0; i < 10; i++) {
      first.run("BEGIN; " + ADD + "; COMMIT", 0);
      second.run("BEGIN; " + ADD + "; " + ADD_ELSEWHERE + "; COMMIT", 0);
    }
    other.run("BEGIN");
    other.run(ADD, 0);
    CompletableFuture<String> slow =
        bed.meanwhile(() -> first.run("BEGIN; " + ADD + "; COMMIT", 1).count());
    bed.pause(50);
    CompletableFuture<String> seen =
        bed.meanwhile(() -> {
          AtomicLong n = new AtomicLong(-1);
          follower.accept(second, () -> n.set(other.run("SELECT n FROM t").number()));
          return n.get();
        });
    bed.pause(50);
    bed.delayToAll(bed.proxy(1), Role.CATALOG, 200);
    other.run("COMMIT");
    slow.join();
    return "saw " + seen.join();
  }

  private static void swap(Client client) {
    client.runInBlock(String.join(";", Redefinition.SWAP.statements()));
  }

  /** The table goes between the read's read point and its arrival at a node that never had it. */
  private static String readSwappedTable(Testbed bed, String from) {
    Client reader = bed.client(1);
    Client other = bed.client(2);
    createCounter(other, "rebuilt");
    reader.run("SET turntable.engine = 'b'");
    reader.run("SELECT 1");
    bed.delayToAll(bed.proxy(1), Role.ENGINE_B, 150);
    CompletableFuture<String> count =
        bed.meanwhile(() -> reader.run("SELECT count(*) FROM " + from).number());
    while (!count.isDone() && bed.world().now() < Duration.ofSeconds(5).toNanos()) {
      swap(other);
      bed.pause(100);
    }
    return count.join();
  }

  /** The table is swapped during each of many attempts to list it. */
  private static String listSwappedTable(Testbed bed) {
    Client reader = bed.client(1);
    Client other = bed.client(2);
    createCounter(other, "rebuilt");
    reader.run("SELECT 1");
    bed.delayToAll(bed.proxy(1), Role.CATALOG, 80);
    CompletableFuture<String> listed =
        bed.meanwhile(() ->
            reader.run("SELECT table_name FROM turntable.routes").rows().stream()
                .map(row -> row[0])
                .collect(joining(" ")));
    for (int i = 0; i < 30; i++) {
      swap(other);
      bed.pause(40);
    }
    return listed.join();
  }

  private static Client lockRow(Testbed bed) {
    Client holder = bed.client(1);
    createCounter(holder, "t");
    holder.run("BEGIN");
    holder.run(INCREMENT);
    return holder;
  }

  private static String loseCatalogAfterKeptLock(Testbed bed) {
    lockRow(bed);
    long start = bed.world().now();
    CompletableFuture<String> answer = bed.meanwhile(() -> bed.client(2).run(INCREMENT).number());
    bed.pause(3_000);
    bed.cluster().members.keySet().forEach(Box::kill);
    return answer.join() + (bed.world().now() - start > 10_000_000_000L ? " late" : " in time");
  }

  /**
   * A new node is the writer of some of the tables, but has had no reason to ask for their locks.
   */
  private static String flipAfterJoin(Testbed bed) {
    Client holder = bed.client(1);
    Client other = bed.client(2);
    List<String> tables = IntStream.range(0, 8).mapToObj(i -> "t" + i).toList();
    tables.forEach(table -> createCounter(other, table));
    holder.run("BEGIN");
    tables.forEach(table -> holder.run("SELECT FROM " + table + " FOR UPDATE"));
    bed.cluster().join(Role.ENGINE_A);
    bed.pause(1_000);
    long free = 0;
    for (String table : tables) {
      other.run("ALTER TABLE " + table + " SET ENGINE b");
      free += other.run("SELECT FROM " + table + " FOR UPDATE SKIP LOCKED").count();
    }
    return free + " locks lost";
  }

  private static String keepLockForLong(Testbed bed) {
    Client holder = lockRow(bed);
    CompletableFuture<String> answer = bed.meanwhile(() -> bed.client(2).run(INCREMENT).number());
    bed.pause(20_000);
    holder.run("COMMIT");
    return answer.join();
  }
}
