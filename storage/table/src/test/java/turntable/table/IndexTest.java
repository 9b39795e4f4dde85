package turntable.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.kernel.OrderedRows;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.WorkMemory;
import turntable.sql.parse.Parser;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredTree;
import turntable.sql.type.SqlType;
import turntable.table.format.FileName;
import turntable.table.layer.Run;
import turntable.table.upkeep.TableCheck;
import turntable.table.upkeep.TableCleanUp;

/** Stored indexes through building, upkeep, clean-up and damage. */
class IndexTest {
  private static final Definition.Key CODE = new Definition.Key("code", List.of(2));
  private static final Definition.Table PLAIN =
      Fixture.table(List.of(1), SqlType.INT8, SqlType.TEXT, SqlType.INT8);
  private static final Definition.Table INDEXED =
      Fixture.withUnique(CODE, PLAIN)
          .withIndexes(
              List.of(
                  new Definition.Index(
                      List.of(new Definition.IndexPart(3, null, true, true)), null)));

  private final Fixture fixture = new Fixture(INDEXED);
  private final StoredTables node = fixture.node();

  @AfterEach
  void close() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aColdLookUpTakesAtMostThreeMoreRequestsThanOneByKey(int requestMillis) {
    fixture.requestTime = Duration.ofMillis(requestMillis);
    load(0, 300_000, 0);
    assertThat(fixture.checkpoint().runs().getFirst().roots())
        .hasSize(3)
        .anyMatch(root -> root.file().kind() == FileName.Kind.MANIFEST);
    long byKey = coldRequests(new Restriction.OneOf(0, List.of(123_456L)));
    assertThat(coldRequests(new Restriction.OneOf(1, List.of(code(123_456)))))
        .isLessThanOrEqualTo(byKey + 3);
  }

  @Test
  void soDoesOneOnATableOfSeveralRuns() {
    long end = 0;
    for (long rows : List.of(560_000, 100_000, 15_000, 1_000)) {
      load(end, end + rows, 0);
      end += rows;
    }
    assertThat(fixture.checkpoint().runs()).hasSize(4);
    for (long id : List.of(5L, 500_000L, 560_005L, 659_999L, 660_005L, 675_005L)) {
      assertThat(coldRequests(new Restriction.OneOf(1, List.of(code(id)))))
          .as("for row %d", id)
          .isLessThanOrEqualTo(coldRequests(new Restriction.OneOf(0, List.of(id))) + 3);
    }
    cleanUp();
    assertThat(fixture.files()).containsAll(needed());
    assertThat(new TableCheck(fixture.catalog, fixture.blobs).checkAll().problems()).isEmpty();
  }

  @Test
  void includedColumnsSpareTheOldestRunsFiles() {
    fixture.redefine(
        PLAIN.withIndexes(
            List.of(INDEXED.indexes().getFirst().including(List.of(PLAIN.column(2).name())))));
    load(0, 100_000, 0);
    fixture.commit(
        node,
        new Change.Rows(
            List.of(
                new Row(1_000, 9, false, new Object[] {1_000L, "new", 2_000L}),
                new Row(50_000, 9, true, new Object[] {50_000L, code(50_000), 100_000L}))));
    Snapshot cold = fixture.latest(fixture.node());
    String rows = fixture.checkpoint().runs().getLast().root().file().toString();
    fixture.blobs.delete(rows);
    List<List<Object>> found = new ArrayList<>();
    for (BatchStream stream :
        cold.scan(
            new int[] {0, 1},
            List.of(new Restriction.OneOf(2, List.of(2_000L, 100_000L, 180_000L))),
            1)) {
      Batches.rows(stream).forEach(row -> found.add(Arrays.asList(row)));
    }
    assertThat(found).containsExactly(List.of(1_000L, "new"), List.of(90_000L, code(90_000)));
  }

  @Test
  @ExpectedToFail(value = "long-unique-prefixes", withExceptions = AssertionError.class)
  void aLookUpReadsFewOfTheValuesThatBeginAlike() {
    LongFunction<String> link = id -> "x".repeat(540) + code(id);
    fixture.commit(
        node,
        fixture.write(
            node,
            LongStream.range(0, 50_000)
                .mapToObj(id -> new Object[] {id, link.apply(id), id, id, id})));
    Snapshot cold = fixture.latest(fixture.node());
    fixture.gets.set(0);
    assertThat(cold.findUnique(CODE, List.of(link.apply(7)))).isNotNull();
    assertThat(fixture.gets.get()).isLessThan(10);
  }

  @Test
  void anAbsentUniqueKeyIsMostlyTurnedAwayWithoutAPage() {
    load(0, 100_000, 0);
    Snapshot cold = fixture.latest(fixture.node());
    fixture.gets.set(0);
    LongStream.range(100_000, 101_000)
        .forEach(id -> assertThat(cold.findUnique(CODE, List.of(code(id)))).isNull());
    assertThat(fixture.gets.get()).isLessThan(50);
  }

  @Test
  void compactionMergesIndexesAndCleanUpKeepsJustThose() {
    load(0, 140_000, 0);
    load(140_000, 280_000, 0);
    load(100_000, 240_000, 1);
    assertThat(fixture.checkpoint().runs()).hasSize(1);
    cleanUp();
    assertThat(fixture.files().stream().filter(name -> name.endsWith(".index")))
        .isNotEmpty()
        .allMatch(needed()::contains);
    assertFinds(fixture.latest(fixture.node()), 120_000, 1);
    assertThat(new TableCheck(fixture.catalog, fixture.blobs).checkAll().problems()).isEmpty();
  }

  @Test
  void aNodeThatHasTheTableOpenLearnsOfABuildByAnother() {
    fixture.redefine(PLAIN);
    load(0, 20_000, 0);
    StoredTables reader = fixture.node();
    fixture.latest(reader);
    fixture.redefine(INDEXED);
    Snapshot unbuilt = fixture.latest(node);
    assertThat(unbuilt.indexes().indexes()).isEmpty();
    assertFinds(unbuilt, 777, 0);
    long version = fixture.head().version();
    build();
    assertThat(fixture.head().version()).isEqualTo(version);
    assertThat(fixture.latest(reader).indexes().indexes()).hasSize(2);
    assertFinds(fixture.latest(reader), 777, 0);
  }

  @Test
  void aReaderOutlivesTheFilesOfADroppedIndex() {
    load(0, 20_000, 0);
    Snapshot held = fixture.latest(fixture.node());
    fixture.redefine(PLAIN);
    build();
    cleanUp();
    assertThat(fixture.files()).noneMatch(name -> name.endsWith(".index"));
    OrderedRows ordered =
        requireNonNull(
            held.scanInOrder(
                new int[] {0},
                List.of(),
                new OrderedRows.Wanted(List.of(new OrderedRows.Key(2, false, false)), true, 5)));
    assertThat(ordered.next()).isNull();
    assertThat(ordered.gaveUp()).isTrue();
    assertFinds(held, 777, 0);
  }

  @Test
  void eachVersionOfTheTailHasJustItsOwnEntries() {
    Random random = new Random(7);
    List<Snapshot> versions = new ArrayList<>(List.of(fixture.latest(node)));
    List<Map<Long, Long>> models = new ArrayList<>(List.of(Map.of()));
    for (int step = 0; step < 400; step++) {
      int from = random.nextInt(8) == 0 ? random.nextInt(versions.size()) : versions.size() - 1;
      Map<Long, Long> model = new TreeMap<>(models.get(from));
      List<Row> rows = new ArrayList<>();
      for (int count = 1 + random.nextInt(step % 10 == 0 ? 600 : 3); count > 0; count--) {
        long id = random.nextInt(3000);
        long value = random.nextInt(500);
        rows.add(new Row(id, step, value < 50, new Object[] {id, code(id), value}));
        model.compute(id, (_, _) -> value < 50 ? null : value);
      }
      versions.add(versions.get(from).with(new Change.Rows(rows)));
      models.add(model);
      int read = random.nextBoolean() ? versions.size() - 1 : random.nextInt(versions.size());
      long sought = 50L + random.nextInt(450);
      // No filter follows, so an entry that was left behind would show as a row too many.
      assertThat(
              Fixture.scan(versions.get(read), 1, new Restriction.OneOf(2, List.of(sought)))
                  .stream()
                  .map(List::getFirst))
          .containsExactlyElementsOf(
              models.get(read).entrySet().stream()
                  .filter(row -> row.getValue() == sought)
                  .map(Map.Entry::getKey)
                  .toList());
    }
  }

  @Test
  void eachVersionOfTheTailFindsJustItsOwnUniqueKeys() {
    Random random = new Random(11);
    List<Snapshot> versions = new ArrayList<>(List.of(fixture.latest(node)));
    List<Map<Long, String>> models = new ArrayList<>(List.of(Map.of()));
    for (int step = 0; step < 3000; step++) {
      int from = random.nextInt(8) == 0 ? random.nextInt(versions.size()) : versions.size() - 1;
      Map<Long, String> model = new TreeMap<>(models.get(from));
      long id = random.nextInt(40);
      String code = code(random.nextInt(60));
      boolean deleted = model.containsValue(code);
      model.compute(id, (_, _) -> deleted ? null : code);
      Row row = new Row(id, step, deleted, new Object[] {id, code, id});
      versions.add(versions.get(from).with(new Change.Rows(List.of(row))));
      models.add(model);
      int read = random.nextBoolean() ? versions.size() - 1 : random.nextInt(versions.size());
      String sought = code(random.nextInt(60));
      Row found = versions.get(read).findUnique(CODE, List.of(sought));
      assertThat(found == null ? null : models.get(read).get(found.id()))
          .isEqualTo(models.get(read).containsValue(sought) ? sought : null);
    }
  }

  @Test
  void checkFindsAnIndexThatLacksARow() {
    load(0, 5_000, 0);
    Run other = Run.STORED.unwrap(((Change.Files) rows(1, 5_000, 0)).run());
    Run sound = fixture.checkpoint().runs().getFirst();
    fixture.commit(node, new Change.Truncate());
    node.upkeep(Fixture.TABLE, true);
    Run copy = Run.STORED.unwrap(((Change.Files) rows(0, 5_000, 0)).run());
    fixture.commit(
        node,
        new Change.Files(
            Run.STORED.wrap(new Run(sound.keyIds(), copy.root(), other.indexes())),
            fixture.now().position(),
            5_000));
    assertThat(new TableCheck(fixture.catalog, fixture.blobs).checkAll().problems())
        .hasSize(2)
        .allMatch(problem -> problem.contains("does not match the rows"));
  }

  @Test
  void checkFindsRowsThatShareAUniqueKey() {
    load(0, 5_000, 0);
    fixture.commit(
        node,
        new Change.Rows(
            List.of(
                new Row(6_000, 9, false, new Object[] {6_000L, code(7), 0L}),
                new Row(6_001, 9, false, new Object[] {6_001L, null, 0L}),
                new Row(6_002, 9, false, new Object[] {6_002L, null, 0L}),
                new Row(8, 9, true, new Object[] {8L, code(8), 16L}),
                new Row(6_003, 9, false, new Object[] {6_003L, code(8), 0L}))));
    assertThat(new TableCheck(fixture.catalog, fixture.blobs).checkAll().problems())
        .containsExactly("table 77, unique key \"code\": several rows have (" + code(7) + ")");
  }

  @Test
  void anIndexThatThrowsDoesNotStopAFlush() {
    Definition.Index failing = computing("length(repeat(c2, (c3 / 9000 * 200000)::int))", null);
    fixture.redefine(PLAIN.withIndexes(List.of(failing, INDEXED.indexes().getFirst())));
    fixture.commit(
        fixture.node(),
        new Change.Rows(
            LongStream.rangeClosed(1, 4_500)
                .mapToObj(id -> new Row(id, 1, false, new Object[] {id, code(id), 2 * id}))
                .toList()));
    WorkMemory.confinedTo(16 << 20).during(() -> node.upkeep(Fixture.TABLE, true));
    assertThat(fixture.checkpoint().runs()).singleElement().returns(1, run -> run.indexes().size());
    Snapshot flushed = fixture.latest(fixture.node());
    assertThat(flushed.indexes().indexes()).hasSize(1);
    assertThat(Fixture.scan(flushed, 1)).hasSize(4_500);
  }

  @Test
  void anIndexThatDependsOnTheSessionServesNoRead() {
    Definition.Table times = Fixture.table(List.of(1), SqlType.INT8, SqlType.TIMESTAMPTZ);
    Definition.Index local = computing("c1 / 2", "c2 < '2024-03-01'");
    Definition.Key key = new Definition.Key("half", List.of(1, 2), local);
    fixture.redefine(
        Fixture.withUnique(key, times)
            .withIndexes(
                List.of(
                    computing("c2::date", null),
                    computing("date_trunc('day', c2)", null),
                    computing("c2::text", null),
                    computing("extract(hour FROM c2)", null),
                    computing("c2 + interval '1 day'", null),
                    computing("ARRAY[c2]::date[]", null),
                    computing("to_jsonb(c2)", null),
                    computing("c1 + 4", "c2 < now()"),
                    computing("c1 + 5", "c2 > date '2024-03-01'"),
                    computing("c1 + 6", "c2 = ANY ('{2024-03-01}')"),
                    computing("c1 + 7", "c2 IN ('2024-03-01', '2024-03-02')"),
                    computing("c1 + 1", "c2 < 'today'"),
                    computing("c1 + 2", "c2 < '2024-03-01'"),
                    computing("c1 + 3", "c2 < '2024-03-01 00:00+02'"))));
    fixture.commit(node, new Change.Rows(List.of(new Row(4, 1, false, new Object[] {4L, 0L}))));
    Snapshot rows = fixture.latest(node);
    assertThat(rows.indexes().indexes()).hasSize(1);
    assertThat(rows.findUnique(key, List.of(2L))).isNotNull();
  }

  private static Definition.Index computing(String expression, String where) {
    return new Definition.Index(
        List.of(
            new Definition.IndexPart(
                0, StoredTree.of(Parser.parseExpression(expression)), false, false)),
        where == null ? null : StoredTree.of(Parser.parseExpression(where)));
  }

  private static String code(long id) {
    return UUID.nameUUIDFromBytes(Long.toString(id).getBytes(UTF_8)).toString();
  }

  private Change rows(long from, long to, long shift) {
    return fixture.write(
        node,
        LongStream.range(from, to)
            .mapToObj(id -> new Object[] {id, code(id), 2 * id + shift, id, shift + 1}));
  }

  /** A node that is told of no commit starts no upkeep of its own. */
  private void load(long from, long to, long shift) {
    fixture.commit(fixture.node(), rows(from, to, shift));
    fixture.node().upkeep(Fixture.TABLE, true);
  }

  private void build() {
    assertThat(node.buildIndexes(Fixture.TABLE, fixture.now().position(), Duration.ofMinutes(1)))
        .isTrue();
  }

  private void cleanUp() {
    fixture.flip();
    new TableCleanUp(fixture.catalog, fixture.blobs).sweep(fixture.now().position());
  }

  private List<String> needed() {
    return new TableFiles(fixture.blobs)
        .of(fixture.catalog.tableLog(Fixture.TABLE, 0, 0, Fixture.soon()).join().orElseThrow());
  }

  private long coldRequests(Restriction restriction) {
    Snapshot cold = fixture.latest(fixture.node());
    fixture.gets.set(0);
    assertThat(Fixture.scan(cold, 1, restriction)).hasSize(1);
    return fixture.gets.get();
  }

  private static void assertFinds(Snapshot snapshot, long id, long shift) {
    assertThat(requireNonNull(snapshot.findUnique(CODE, List.of(code(id)))).id()).isEqualTo(id);
    assertThat(Fixture.scan(snapshot, 1, new Restriction.OneOf(2, List.of(2 * id + shift))))
        .anyMatch(row -> row.getFirst().equals(id));
  }
}
