package turntable.system.lake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import turntable.blob.ReplicatedStore;
import turntable.catalog.api.Entry;
import turntable.cli.cluster.LocalCluster;
import turntable.net.Deadline;
import turntable.system.EmbeddedCluster;
import turntable.table.StoredTables;

/**
 * Changes one table in every way, without a pause, and notes what the endpoint shows after each
 * change. Another thread flushes and compacts it meanwhile.
 */
final class ChangingTable implements AutoCloseable {
  /** Enough for runs that a flush leaves to compaction. */
  private static final int ROWS = 140_000;

  private final String table;
  private final AtomicBoolean mayRedefine = new AtomicBoolean();
  private boolean redefining = true;
  private final Connection connection;
  private final Random random = new Random(9);
  private final List<String> digests = new CopyOnWriteArrayList<>();
  private final Deque<String> extraColumns = new ArrayDeque<>();
  private final CompletableFuture<Void> changes;
  private final CompletableFuture<Void> upkeep;
  private volatile int acknowledged;
  private volatile boolean closed;

  ChangingTable(EmbeddedCluster cluster, String table) throws SQLException {
    this.table = table;
    connection = cluster.connect();
    run(
        "CREATE TABLE % (id bigint PRIMARY KEY, amount numeric(14,2) NOT NULL, note text, hits int)");
    run(
        "INSERT INTO % SELECT g * 2, g / 7.0, repeat('x', g - g / 9 * 9), g FROM generate_series(1, "
            + ROWS
            + ") g");
    digests.add(digest());
    changes = repeat(this::change);
    upkeep = CompletableFuture.runAsync(() -> keepUp(cluster), Thread::startVirtualThread);
  }

  private CompletableFuture<Void> repeat(Callable<?> step) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            while (!closed) {
              step.call();
            }
          } catch (Exception e) {
            throw new IllegalStateException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private void keepUp(EmbeddedCluster cluster) {
    try {
      new LocalCluster(cluster.directory())
          .withCatalog((transport, catalog) -> {
            Deadline soon = Deadline.after(Duration.ofSeconds(20));
            long schema =
                catalog
                    .entry(new Entry.Name(Entry.Space.SCHEMA, 0, "public"), soon)
                    .join()
                    .orElseThrow()
                    .id();
            long id =
                catalog
                    .entry(new Entry.Name(Entry.Space.RELATION, schema, table), soon)
                    .join()
                    .orElseThrow()
                    .id();
            try (StoredTables tables =
                new StoredTables(
                    catalog,
                    new ReplicatedStore(transport, catalog),
                    StoredTables.Settings.defaults(32 << 20))) {
              return repeat(
                      () -> {
                        tables.upkeep(id, true);
                        Thread.sleep(700);
                        return id;
                      })
                  .join();
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int change() throws SQLException {
    int step = digests.size();
    int key = random.nextInt(2 * ROWS);
    if (step % 20 == 0) {
      redefining = mayRedefine.getAndSet(false);
    }
    boolean redefines = List.of(3, 11, 17).contains(step % 20);
    run(
        switch (redefines && !redefining ? 0 : step % 20) {
          case 3 -> {
            extraColumns.add("extra" + step);
            yield "ALTER TABLE % ADD COLUMN extra"
                + step
                + (random.nextBoolean() ? " int" : " numeric(9,2) DEFAULT " + step);
          }
          case 5 ->
              "UPDATE % SET "
                  + extraColumns.getLast()
                  + " = 7 WHERE id BETWEEN "
                  + key
                  + " AND "
                  + (key + 9_000);
          case 8 -> "DELETE FROM % WHERE id BETWEEN " + key + " AND " + (key + 700);
          case 11 -> {
            String old = extraColumns.removeLast();
            extraColumns.add(old + "b");
            yield "ALTER TABLE % RENAME COLUMN " + old + " TO " + old + "b";
          }
          case 13 -> "UPDATE % SET hits = hits + 1";
          case 15 -> "ALTER TABLE % SET ENGINE " + (step / 20 % 2 == 0 ? "b" : "a");
          case 17 ->
              extraColumns.size() > 1
                  ? "ALTER TABLE % DROP COLUMN " + extraColumns.removeFirst()
                  : "ALTER TABLE % ALTER COLUMN hits TYPE bigint";
          default ->
              switch (random.nextInt(4)) {
                case 0 ->
                    "INSERT INTO % (id, amount, note) VALUES ("
                        + key
                        + ", 1.25, 'new') ON CONFLICT (id) DO UPDATE SET note = NULL";
                case 1 -> "DELETE FROM % WHERE id IN (" + key + ", " + (key + 1) + ")";
                case 2 ->
                    "UPDATE % SET amount = amount + 3.5, note = 'moved' WHERE id BETWEEN "
                        + key
                        + " AND "
                        + (key + 40);
                default ->
                    "BEGIN; UPDATE % SET amount = amount - 5 WHERE id = 2; UPDATE % SET amount = amount + 5 WHERE id = "
                        + key / 2 * 2
                        + "; COMMIT";
              };
        });
    acknowledged = step;
    digests.add(digest());
    return step;
  }

  private void run(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql.replace("%", table));
    }
  }

  /**
   * As the readers' programs work it out: the number of rows, then each column's name and a sum
   * that depends on which row holds which value.
   */
  private String digest() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      StringBuilder query = new StringBuilder("SELECT count(*)::text");
      java.sql.ResultSetMetaData columns =
          statement.executeQuery("SELECT * FROM " + table + " LIMIT 0").getMetaData();
      for (int i = 1; i <= columns.getColumnCount(); i++) {
        String name = columns.getColumnName(i);
        query.append(
            " || '|%s=' || coalesce(sum((id %% 97 + 1) * (%s * 100)::bigint), 0)"
                .formatted(name, name.equals("note") ? "length(note)" : name));
      }
      ResultSet row = statement.executeQuery(query + " FROM " + table);
      row.next();
      return row.getString(1);
    }
  }

  /**
   * Lets the next round of twenty changes alter the columns too. Spark would never finish a read if
   * every round did.
   */
  void allowRedefinition() {
    mayRedefine.set(true);
  }

  /** The number of the newest change that was acknowledged. */
  int acknowledged() {
    if (changes.isDone()) {
      changes.join();
    }
    return acknowledged;
  }

  /**
   * What the table held after each change from {@code first} on, up to the one that may be under
   * way.
   */
  List<String> statesFrom(int first) throws InterruptedException {
    int last = acknowledged() + 1;
    while (digests.size() <= last) {
      acknowledged();
      Thread.sleep(5);
    }
    return List.copyOf(digests).subList(first, last + 1);
  }

  @Override
  public void close() throws SQLException {
    closed = true;
    changes.join();
    upkeep.join();
    connection.close();
  }
}
