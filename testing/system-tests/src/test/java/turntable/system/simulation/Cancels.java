package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import turntable.catalog.api.Member.Role;

/**
 * Many kinds of statement meet one lasting fault, and are cancelled. It prints those that were slow
 * to obey. They are played as {@link Scenarios} are.
 */
public final class Cancels {
  private enum Fault {
    FROZEN_STORE,
    FROZEN_CATALOG,
    FROZEN_ENGINES,
    NO_ENGINES,
    ENGINES_WITHOUT_CATALOG,
    FROZEN_PEERS
  }

  private static final int CANCEL_AFTER_MILLIS = 300;

  /** A second for a node to count as silent, and another for the next question. */
  private static final Duration PROMPT = Duration.ofMillis(2_500);

  private static final String FILL = "INSERT INTO @ SELECT g, 0 FROM generate_series(2, 3000) g";
  private static final String WRITTEN = "BEGIN; UPDATE @ SET n = 1 WHERE k = 1 | ";

  /** What comes before a bar is sent before the fault. Each has a table and a sequence, @. */
  private static final List<String> WORK =
      List.of(
          FILL,
          FILL + " RETURNING *",
          "BEGIN | " + FILL,
          "BEGIN; SAVEPOINT s | " + FILL,
          "BEGIN; " + FILL + "; UPDATE @ SET n = 1 | COMMIT",
          "BEGIN; INSERT INTO @ SELECT g, 0 FROM generate_series(2, 900) g;"
              + " INSERT INTO @ SELECT g, 0 FROM generate_series(901, 1800) g | COMMIT",
          "UPDATE @ SET n = n + 1",
          "INSERT INTO @ VALUES (nextval('@_s') + 1, 0)",
          "CREATE TABLE @_copy AS SELECT generate_series(1, 3000) g",
          "SELECT sum(n) FROM @",
          "SELECT * FROM @ FOR UPDATE",
          "SELECT nextval('@_s')",
          "SELECT pg_advisory_lock('@'::regclass::oid::int)",
          "BEGIN | LOCK TABLE @",
          "BEGIN | DECLARE c CURSOR FOR SELECT * FROM @",
          "BEGIN ISOLATION LEVEL REPEATABLE READ | SELECT * FROM @",
          WRITTEN + "SELECT * FROM @",
          WRITTEN + "SELECT 1",
          WRITTEN + "DELETE FROM @",
          WRITTEN + "COMMIT",
          "CREATE TABLE @_new (k int)",
          "CREATE TEMPORARY TABLE own (k int)",
          "CREATE VIEW @_view AS SELECT * FROM @",
          "CREATE ROLE @",
          "CREATE INDEX ON @ (n)",
          "CREATE UNIQUE INDEX ON @ (n)",
          "ALTER TABLE @ ALTER n TYPE numeric(20, 2)",
          "ALTER TABLE @ ADD CHECK (n >= 0)",
          "ALTER TABLE @ SET ENGINE b",
          "ALTER SEQUENCE @_s RESTART",
          "GRANT SELECT ON @ TO PUBLIC",
          "TRUNCATE @",
          "DROP TABLE @",
          "ANALYZE @",
          "EXPLAIN SELECT * FROM @",
          "SET ROLE admin",
          "SELECT count(*) FROM pg_class",
          "SELECT * FROM pg_stat_activity",
          "SELECT * FROM pg_locks",
          "SELECT * FROM pg_sequences",
          "SELECT pg_table_size('@')",
          "SELECT * FROM turntable.routes",
          "SELECT * FROM turntable.commits WHERE table_name = '@'",
          "SELECT * FROM turntable.engines",
          "SELECT * FROM turntable.nodes",
          "SELECT * FROM turntable.blockers",
          "SELECT * FROM turntable.drift");

  private Cancels() {}

  public static void main(String[] arguments) {
    for (Fault fault : Fault.values()) {
      Scenarios.play(arguments, fault.name(), bed -> cancelAll(bed, fault));
    }
    Scenarios.play(arguments, "advisory lock", Cancels::keepEarlierLock);
  }

  private static String cancelAll(Testbed bed, Fault fault) {
    Client owner = bed.client(2);
    List<Client> clients = new ArrayList<>();
    for (int i = 0; i < WORK.size(); i++) {
      Scenarios.createCounter(owner, "t" + i);
      owner.run("CREATE SEQUENCE t" + i + "_s");
    }
    for (int i = 0; i < WORK.size(); i++) {
      clients.add(bed.client(1));
      clients.get(i).run(textOf(i).substring(0, Math.max(0, textOf(i).indexOf('|'))));
    }
    cause(bed, fault);
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int i = 0; i < WORK.size(); i++) {
      Client client = clients.get(i);
      String sql = textOf(i).substring(textOf(i).indexOf('|') + 1);
      String name = WORK.get(i);
      long due = bed.world().now() + PROMPT.plusMillis(CANCEL_AFTER_MILLIS).toNanos();
      // A commit that has been sent cannot be called back.
      outcomes.add(
          bed.meanwhile(() -> client.run(sql).count())
              .thenApply(state ->
                  bed.world().now() <= due || state.equals("08007")
                      ? ""
                      : "%n  %s: %s, %d ms late"
                          .formatted(name, state, (bed.world().now() - due) / 1_000_000)));
    }
    bed.pause(CANCEL_AFTER_MILLIS);
    clients.forEach(Client::cancel);
    String late = outcomes.stream().map(CompletableFuture::join).collect(Collectors.joining());
    return late.isEmpty() ? "prompt" : late;
  }

  private static String textOf(int work) {
    return WORK.get(work).replace("@", "t" + work);
  }

  private static void cause(Testbed bed, Fault fault) {
    for (Box box : bed.cluster().boxes) {
      boolean engine = box.role == Role.ENGINE_A || box.role == Role.ENGINE_B;
      boolean struck =
          switch (fault) {
            case FROZEN_STORE -> false;
            case FROZEN_CATALOG -> box.role == Role.CATALOG;
            case FROZEN_ENGINES, NO_ENGINES, ENGINES_WITHOUT_CATALOG -> engine;
            case FROZEN_PEERS -> box.role == Role.CONTROLLER || box.address.equals(bed.proxy(2));
          };
      if (struck) {
        switch (fault) {
          case NO_ENGINES -> box.kill();
          case ENGINES_WITHOUT_CATALOG -> bed.delayToAll(box.address, Role.CATALOG, 20_000);
          default -> box.process().freeze();
        }
      }
    }
    if (fault == Fault.FROZEN_STORE) {
      bed.cluster().store.freeze();
    }
  }

  /** A session fails to get a second lock before it has asked any writer for it. */
  private static String keepEarlierLock(Testbed bed) {
    Client holder = bed.client(1);
    holder.run("SELECT pg_advisory_lock(1)");
    holder.run("SET statement_timeout = 100");
    bed.delayToAll(bed.proxy(1), Role.CATALOG, 200);
    String second = bed.meanwhile(() -> holder.run("SELECT pg_advisory_lock(2)").count()).join();
    bed.delayToAll(bed.proxy(1), Role.CATALOG, 0);
    return second
        + ", rival gets "
        + bed.client(2).run("SELECT pg_try_advisory_lock(1)").rows().getFirst()[0];
  }
}
