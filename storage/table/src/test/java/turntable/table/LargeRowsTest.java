package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.table.Fixture.TABLE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Phaser;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.net.SmallHeap;
import turntable.sql.SqlException;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.SqlType;

/** Tables whose layers each have large pages. */
final class LargeRowsTest {
  private static final int HEAP_MB = 96;

  /** A twenty-fourth of the heap. */
  private static final int LARGE = 4_000_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          inserts     ; 160000000 then 160000000 in 1 run
          updates     ; 4000000 then 4000000 in 1 run
          growth      ; 160000960 then 160000960 in 1 run
          overlaps    ; 53200 then 120030000 in 1 run
          scans       ; [40001, served]
          look-ups    ; [40001, served]
          """)
  void theHeapHolds(String work, String answer) throws IOException {
    assertThat(SmallHeap.outputOf(HEAP_MB, Child.class, work)).isEqualTo(answer);
  }

  @Test
  void aFlushLeavesLargeRowsInTheirFiles() {
    try (Table table = new Table()) {
      table.put(LongStream.of(1), _ -> "x".repeat(5 << 20));
      String file = table.fixture.files().getFirst();
      table.put(LongStream.of(2), _ -> "y");
      table.node.upkeep(TABLE, true);
      List<String> files = new ArrayList<>();
      table
          .fixture
          .upkeep()
          .store()
          .walk(
              table.fixture.checkpoint().runs().getFirst(),
              segment -> files.add(segment.file().toString()));
      assertThat(table.fixture.checkpoint().runs()).hasSize(1);
      assertThat(files).contains(file);
    }
  }

  /** Pages of one row and of several, put off and not, hide and interleave with each other. */
  @Test
  void everyMixOfPagesGivesTheNewestRows() {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      NavigableMap<Long, String> model = new TreeMap<>();
      try (Table table = new Table()) {
        for (int layer = 0; layer < 14; layer++) {
          int length = new int[] {3, 5_000, 300_000, 600_000}[random.nextInt(4)];
          String text = Character.toString('a' + layer).repeat(length);
          long[] keys =
              random.longs(1 + random.nextInt(1 + random.nextInt(9)), 0, 16).distinct().toArray();
          boolean deleted = random.nextInt(5) == 0;
          table.write(LongStream.of(keys), _ -> text, deleted);
          LongStream.of(keys).forEach(key -> model.compute(key, (_, _) -> deleted ? null : text));
          long low = random.nextInt(16);
          table.assertHolds(model);
          table.assertHolds(
              model.tailMap(low, true), new Restriction.Range(0, low, true, null, false, null));
          NavigableMap<Long, String> some = new TreeMap<>(model);
          List<Object> sought = List.of(low, low + 1, low + 4);
          some.keySet().retainAll(sought);
          table.assertHolds(some, new Restriction.OneOf(0, sought));
          assertThat(table.length())
              .isEqualTo(model.values().stream().mapToLong(String::length).sum());
        }
        table.node.upkeep(TABLE, true);
        table.assertHolds(model);
      }
    }
  }

  /** Its writer has never read it, and so leaves each write in a run of its own. */
  private static final class Table implements AutoCloseable {
    private static final StoredTables.Settings FILES =
        new StoredTables.Settings((HEAP_MB * 2 / 5) << 20, 0, 0, Long.MAX_VALUE);

    final Fixture fixture = new Fixture(Fixture.table(List.of(1), SqlType.INT8, SqlType.TEXT));
    final StoredTables node = fixture.node(FILES);
    private final StoredTables writer = fixture.node(new StoredTables.Settings(1, 0, 0, 1));

    void put(LongStream keys, LongFunction<String> text) {
      write(keys, text, false);
    }

    void write(LongStream keys, LongFunction<String> text, boolean deleted) {
      try (ChangeWriter rows = writer.writer(TABLE, fixture.now().position(), fixture.definition)) {
        rows.add(
            fixture.batch(
                keys.mapToObj(key -> new Object[] {key, text.apply(key), key, key}).toList()),
            deleted);
        fixture.commit(writer, rows.finish());
      }
    }

    BatchStream texts() {
      return fixture.latest(node).scan(new int[] {1}, List.of(), 1).getFirst();
    }

    long length() {
      long length = 0;
      try (BatchStream rows = texts()) {
        for (Batch batch; (batch = rows.next()) != null; ) {
          for (int row = 0; row < batch.size(); row++) {
            length += String.valueOf(batch.columns()[0].get(row)).length();
          }
        }
      }
      return length;
    }

    void assertHolds(Map<Long, String> rows, Restriction... restrictions) {
      assertThat(Fixture.scan(fixture.latest(node), 1, restrictions))
          .map(row -> row.get(0) + " " + row.get(1).hashCode())
          .isEqualTo(
              rows.entrySet().stream()
                  .map(row -> row.getKey() + " " + row.getValue().hashCode())
                  .toList());
    }

    @Override
    public void close() {
      fixture.close();
    }
  }

  static final class Child {
    private static final int SESSIONS = 60;

    private Child() {}

    static void main(String[] arguments) {
      try (Table table = new Table()) {
        String work = arguments[0];
        String large = "x".repeat(LARGE);
        switch (work) {
          case "updates" ->
              LongStream.range(0, 40).forEach(_ -> table.put(LongStream.of(1), _ -> large));
          case "overlaps" ->
              LongStream.range(0, 30)
                  .forEach(run ->
                      table.put(
                          LongStream.rangeClosed(0, 1000).map(row -> row * 30 + run),
                          key -> key / 30 == 50 ? large : "y"));
          default -> {
            if (work.equals("growth")) {
              table.put(LongStream.range(0, 1000), _ -> "y");
            }
            LongStream.range(0, 40).forEach(key -> table.put(LongStream.of(key), _ -> large));
          }
        }
        System.out.println(
            switch (work) {
              case "scans" ->
                  crowd(_ -> {
                    BatchStream rows = table.texts();
                    return List.of(rows, rows.next());
                  });
              case "look-ups" ->
                  crowd(key -> table.fixture.latest(table.node).find(List.of(key % 40)));
              default -> aroundAFlush(table);
            });
      }
      if (MemoryAccount.ofHeap().used() != 0) {
        System.out.println("memory is still charged");
      }
    }

    private static String aroundAFlush(Table table) {
      Object before = statement(table::length);
      table.node.upkeep(TABLE, true);
      return "%s then %s in %d run"
          .formatted(before, statement(table::length), table.fixture.checkpoint().runs().size());
    }

    /** Each session keeps what it has read until all have been served or refused. */
    private static List<String> crowd(LongFunction<Object> read) {
      Phaser all = new Phaser(SESSIONS);
      return LongStream.range(0, SESSIONS)
          .boxed()
          .gather(
              Gatherers.mapConcurrent(
                  SESSIONS,
                  session ->
                      statement(
                              () -> {
                                Object kept;
                                try {
                                  kept = read.apply(session);
                                } catch (SqlException refused) {
                                  all.arrive();
                                  throw refused;
                                }
                                all.arriveAndAwaitAdvance();
                                return kept == null ? "nothing" : "served";
                              })
                          .toString()))
          .distinct()
          .sorted()
          .toList();
    }

    private static Object statement(Supplier<Object> work) {
      WorkMemory memory = new WorkMemory(MemoryAccount.ofHeap(), () -> {});
      try {
        return memory.computing(work);
      } catch (SqlException e) {
        return e.state().code();
      } finally {
        memory.finish();
      }
    }
  }
}
