package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Properties;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.ForeignStore;
import turntable.blob.SharedFolder;
import turntable.catalog.api.TableLog;
import turntable.kernel.Restriction;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.lake.DeleteFile;
import turntable.lake.Fact;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Field;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;
import turntable.table.cache.ForeignStores;
import turntable.table.format.Envelope;
import turntable.table.format.FileName;
import turntable.table.format.ForeignColumn;
import turntable.table.format.ForeignTable;
import turntable.table.format.Segment;
import turntable.table.layer.Run;
import turntable.table.read.Split;
import turntable.table.upkeep.TableCheck;
import turntable.table.upkeep.TableCleanUp;

/** A table over foreign files, against a map of its rows by id. */
final class ForeignRunTest {
  private static final SqlType[] TYPES = {SqlType.INT8, SqlType.TEXT, SqlType.INT8};
  private static final int SMALL_ROWS = 50;
  private static final int LARGE_ROWS = 100_000;
  private static final int[] ALL_FIELDS = {0, 1, 2, 3};

  /** The third is a partition's value. */
  private static final List<LakeColumn> COLUMNS =
      IntStream.range(0, TYPES.length)
          .mapToObj(i ->
              new LakeColumn(10 + i, Field.named("c" + (i + 1), new Field.Scalar(TYPES[i])), false))
          .toList();

  @TempDir static Path directory;

  @AutoClose private final Fixture fixture = new Fixture(Fixture.table(List.of(), TYPES));
  private final ForeignStores lakes = (_, root) -> SharedFolder.at(root);
  private final StoredTables node = fixture.node(lakes);
  private final AdoptedTables adopted = new AdoptedTables(fixture.blobs);
  private final Random random = new Random(67);
  private final List<LakeFile> files = new ArrayList<>();
  private final NavigableMap<Long, List<Object>> model = new TreeMap<>();
  private long nextRowId = ForeignTable.FIRST_ROW_ID;
  private long partitions;

  @BeforeAll
  static void writeFiles() throws SQLException {
    Properties offline = new Properties();
    offline.setProperty("autoinstall_known_extensions", "false");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:", offline)) {
      Map<String, String> queries = new HashMap<>();
      for (int rows : List.of(SMALL_ROWS, LARGE_ROWS)) {
        queries.put("" + rows, "SELECT i AS c1, 'v' || i % 5 AS c2 FROM range(" + rows + ") r(i)");
      }
      queries.put("keys", "SELECT 'v3' AS c2");
      queries.put(
          "positions",
          "SELECT '%s/' || n || '.parquet' AS file_path, i AS pos FROM (VALUES (%d), (%d)) v(n), range(0, %3$d, 10) r(i)"
              .formatted(directory, SMALL_ROWS, LARGE_ROWS));
      for (String name : queries.keySet()) {
        duck.createStatement()
            .execute(
                "COPY (%s) TO '%s/%s.parquet' (ROW_GROUP_SIZE 10000)"
                    .formatted(queries.get(name), directory, name));
      }
    }
  }

  private static ForeignStore.Entry entry(Object name) {
    return new SharedFolder(directory).stat(directory + "/" + name + ".parquet");
  }

  /** Some have lost every tenth row by position, and some each "v3" by value. */
  private void addFiles(int count, int rows) {
    for (int i = 0; i < count; i++) {
      long partition = partitions++;
      boolean byPosition = partition % 2 == 0;
      boolean byValue = partition % 3 == 0;
      List<DeleteFile> deletes = new ArrayList<>();
      if (byPosition) {
        deletes.add(new DeleteFile(entry("positions"), LARGE_ROWS / 5, List.of()));
      }
      if (byValue) {
        deletes.add(new DeleteFile(entry("keys"), 1, List.of(COLUMNS.get(1).field())));
      }
      Map<Integer, List<Fact>> facts = Map.of(12, List.of(new Fact.Constant(partition)));
      files.add(new LakeFile(entry(rows), rows, nextRowId, facts, deletes));
      for (long row = 0; row < rows; row++, nextRowId++) {
        if (!(byPosition && row % 10 == 0) && !(byValue && row % 5 == 3)) {
          model.put(nextRowId, List.of(row, "v" + row % 5, partition, nextRowId));
        }
      }
    }
  }

  private void removeFile(int index) {
    LakeFile file = files.remove(index);
    model.subMap(file.idBase(), file.idBase() + file.rows()).clear();
  }

  private TableLog log() {
    return fixture.catalog.tableLog(Fixture.TABLE, 0, 0, Fixture.soon()).join().orElseThrow();
  }

  private ForeignTable commitSnapshot() {
    AdoptedTables.Shown before = adopted.shownBy(log());
    long position = fixture.now().position();
    Run run =
        adopted
            .writer(Fixture.TABLE, position)
            .write(
                new ForeignTable.Origin("file", directory.toString(), 0, 0, 0),
                new LakeSnapshot(0, COLUMNS, files, nextRowId),
                List.of(1, 2, 3),
                4,
                before == null ? List.of() : before.table().manifests());
    return commit(run, position);
  }

  private ForeignTable commitAppend(int count) {
    ForeignTable head = adopted.shownBy(log()).table();
    addFiles(count, SMALL_ROWS);
    LakeSnapshot added =
        new LakeSnapshot(0, COLUMNS, files.subList(files.size() - count, files.size()), nextRowId);
    long position = fixture.now().position();
    return commit(
        adopted.writer(Fixture.TABLE, position).append(head.origin(), head, added), position);
  }

  private ForeignTable commit(Run run, long position) {
    assertThat(run.rows()).isEqualTo(files.stream().mapToLong(LakeFile::rows).sum());
    fixture.commit(
        node, node.decode(AdoptedTables.replacingBy(run, position).change(), fixture.definition));
    return adopted.shownBy(log()).table();
  }

  private static List<List<Object>> rows(List<BatchStream> streams, Predicate<List<Object>> kept) {
    return streams.stream()
        .flatMap(stream -> Batches.rows(stream).stream())
        .map(Arrays::asList)
        .filter(kept)
        .toList();
  }

  private void assertScan(List<Restriction> restrictions, Predicate<List<Object>> kept) {
    Snapshot table = fixture.latest(node);
    List<List<Object>> expected = model.values().stream().filter(kept).toList();
    int parts = 1 + random.nextInt(8);
    assertThat(rows(table.scan(ALL_FIELDS, restrictions, parts), kept).equals(expected))
        .as("a scan of %s", restrictions)
        .isTrue();
    List<BatchStream> splits =
        table.split(ALL_FIELDS, restrictions, parts).stream()
            .map(split -> table.splitReader().open(Split.fromBytes(split.toBytes())))
            .toList();
    assertThat(rows(splits, kept).equals(expected)).as("splits of %s", restrictions).isTrue();
  }

  private long anyId() {
    return random.nextLong(ForeignTable.FIRST_ROW_ID - 5, nextRowId + 5);
  }

  private void assertAsModel() {
    assertScan(List.of(), _ -> true);
    long partition = random.nextLong(partitions);
    assertScan(
        List.of(
            new Restriction.Range(2, partition, true, partition + 300, false),
            new Restriction.OneOf(1, List.of("v1"))),
        row ->
            (Long) row.get(2) >= partition
                && (Long) row.get(2) < partition + 300
                && row.get(1).equals("v1"));
    long low = anyId();
    long high = low + random.nextInt(60_000);
    assertScan(
        List.of(new Restriction.Range(3, low, false, high, true)),
        row -> (Long) row.get(3) > low && (Long) row.get(3) <= high);
    Set<Object> ids = new TreeSet<>();
    Stream.generate(this::anyId).limit(1L << random.nextInt(10)).forEach(ids::add);
    assertScan(
        List.of(new Restriction.OneOf(3, List.copyOf(ids))), row -> ids.contains(row.get(3)));
    for (Object id : ids.stream().limit(10).toList()) {
      Row row = fixture.latest(node).find(List.of(id));
      assertThat(row == null ? null : Arrays.asList(row.values()))
          .isEqualTo(model.containsKey(id) ? model.get(id).subList(0, 3) : null);
    }
  }

  private void cleanUp() {
    node.upkeep(Fixture.TABLE, true);
    new TableCleanUp(fixture.catalog, fixture.blobs).sweep(fixture.now().position());
    assertThat(new TableCheck(fixture.catalog, fixture.blobs, lakes).checkAll().problems())
        .isEmpty();
  }

  @Test
  void snapshotsComeAndGoAndShareTheirManifests() {
    commitSnapshot();
    assertScan(List.of(), _ -> true);
    addFiles(600, SMALL_ROWS);
    addFiles(1, LARGE_ROWS);
    List<Segment> first = commitSnapshot().manifests();
    assertThat(
            fixture
                .latest(node)
                .rowsToScan(List.of(new Restriction.OneOf(2, List.of(7L))), 1 << 30))
        .isEqualTo(SMALL_ROWS);
    assertThat(fixture.latest(node).scan(ALL_FIELDS, List.of(), 4)).hasSize(4);
    removeFile(300);
    assertThat(commitSnapshot().manifests().stream().map(Segment::file))
        .contains(first.get(0).file())
        .doesNotContain(first.get(1).file());
    for (int round = 0; round < 4; round++) {
      addFiles(random.nextInt(200), SMALL_ROWS);
      removeFile(random.nextInt(files.size()));
      commitSnapshot();
      ForeignTable table = commitAppend(random.nextInt(300));
      cleanUp();
      assertThat(adopted.snapshotOf(table, true).files()).isEqualTo(files);
      assertAsModel();
    }
  }

  @Test
  void writesLieOnTopAndUpkeepLeavesTheFilesAlone() {
    addFiles(20, SMALL_ROWS);
    addFiles(1, LARGE_ROWS);
    commitSnapshot();
    FileName root = adopted.shownBy(log()).root();
    for (int count : List.of(10, 3_000, 200_000, 100, 200_000)) {
      Map<Long, Row> written = new TreeMap<>();
      for (int i = 0; i < count; i++) {
        long id = random.nextBoolean() ? anyId() : random.nextLong(1, 1 << 30);
        Object[] values = {
          random.nextLong(9), "v" + random.nextInt(7), random.nextLong(partitions)
        };
        written.put(id, new Row(id, count, random.nextInt(4) == 0, values));
      }
      written.forEach((id, row) -> {
        Object[] values = row.values();
        model.compute(
            id, (_, _) -> row.deleted() ? null : List.of(values[0], values[1], values[2], id));
      });
      fixture.commit(node, new Change.Rows(List.copyOf(written.values())));
      cleanUp();
      assertAsModel();
    }
    assertThat(adopted.shownBy(log()).root()).isEqualTo(root);
  }

  @Test
  void aNestedColumnIsStoredWhole() {
    Field.Shape text = new Field.Scalar(SqlType.TEXT);
    Field inner = new Field(3, "now", List.of("then"), text, "if missing");
    Field.Shape shape = new Field.MapOf(text, new Field.ListOf(new Field.Struct(List.of(inner))));
    LakeColumn column = new LakeColumn(2, new Field(2, "outer", List.of(), shape), true);
    Envelope<ForeignColumn> stored = new Envelope<>(ForeignColumn.class, "column");
    assertThat(stored.unwrap(stored.wrap(ForeignColumn.of(1, column))).toColumn())
        .isEqualTo(column);
  }

  @Test
  void aProcessWithoutTheLakeRefusesToRead() {
    addFiles(1, SMALL_ROWS);
    commitSnapshot();
    assertThatThrownBy(
            () -> rows(fixture.latest(fixture.node()).scan(ALL_FIELDS, List.of(), 1), _ -> true))
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.code()).isEqualTo("0A000"));
  }
}
