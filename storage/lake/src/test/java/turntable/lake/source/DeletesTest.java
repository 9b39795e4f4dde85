package turntable.lake.source;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.SharedFolder;
import turntable.lake.LakeColumn;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Answers;
import turntable.parquet.Budget;
import turntable.sql.SqlState;

/**
 * Seeded histories of appends, both kinds of delete, and changes of schema and partitions. The
 * oracle is a table in DuckDB, to which each change is made in SQL. Its columns are named by id.
 */
final class DeletesTest {
  private static final Schema SCHEMA =
      new Schema(
          optional(1, "region", Types.StringType.get()),
          optional(2, "account", Types.IntegerType.get()),
          optional(3, "token", Types.BinaryType.get()),
          optional(4, "amount", Types.LongType.get()));

  private static final String LIVE =
      "CREATE TABLE live (c1 text, c2 int, c3 blob, c4 bigint, c5 text, file text, pos bigint, spec int)";

  @TempDir Path directory;

  private final List<DataFile> dataFiles = new ArrayList<>();
  private JavaTable java;
  private Random random;
  private int rows;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void eachSnapshotHasTheRowsThatItsDeletesLeave(int seed) throws Exception {
    random = new Random(seed);
    SharedFolder store = new SharedFolder(directory);
    try (JavaTable table = new JavaTable(directory, SCHEMA, PartitionSpec.unpartitioned(), 2)) {
      java = table;
      java.run(LIVE);
      LakeSnapshot snapshot = LakeSnapshot.NONE;
      Map<Long, List<String>> past = new HashMap<>();
      int appends = 0;
      for (int step = 1; step <= 18; step++) {
        evolve(step);
        commitSome();
        LakeSnapshot before = snapshot;
        IcebergSource now = IcebergSource.ofFile(java.location(), store, new Budget());
        snapshot = now.describe(before);
        LakeSnapshot added =
            now.describeAppended(snapshot.id(), java.table.schema().schemaId(), before.nextRowId());
        // An append that also merges manifests is described whole.
        boolean merged =
            !"0".equals(java.table.currentSnapshot().summary().get("manifests-replaced"));
        assertThat(added != null)
            .isEqualTo(
                step > 1 && !merged && java.table.currentSnapshot().operation().equals("append"));
        if (added != null) {
          appends++;
          assertThat(snapshot.files().subList(before.files().size(), snapshot.files().size()))
              .usingRecursiveComparison()
              .isEqualTo(added.files());
        }
        List<List<Object>> expected = liveRows(snapshot);
        assertThat(new Scans(store).rows(snapshot).stream().map(Answers::text).sorted().toList())
            .as("step %d", step)
            .isEqualTo(expected.stream().map(Answers::text).sorted().toList());
        past.put(snapshot.id(), expected.stream().map(Answers::text).sorted().toList());
        if (step == 18) {
          assertThat(expected).hasSizeBetween(50, rows * 9 / 10);
          new Scans(store).assertAs(snapshot, expected);
        }
      }
      assertThat(appends).isPositive();
      // This comes last, since the library then writes NULL as the partition of any new delete.
      java.table.updateSchema().deleteColumn("region").commit();
      IcebergSource source = IcebergSource.ofFile(java.location(), store, new Budget());
      snapshot = source.describe(snapshot);
      new Scans(store).assertAs(snapshot, liveRows(snapshot));
      assertThat(source.history()).hasSize(18).endsWith(snapshot.id());
      for (long id : List.of(source.history().get(5), source.history().get(12))) {
        assertThat(
                new Scans(store)
                    .rows(source.describe(id, LakeSnapshot.NONE)).stream()
                        .map(Answers::text)
                        .sorted()
                        .toList())
            .isEqualTo(past.get(id));
      }
    }
  }

  @Test
  void aKeyMayBeAFieldOfAStruct() throws Exception {
    Types.NestedField bank = optional(2, "bank", Types.IntegerType.get());
    Schema schema =
        new Schema(
            optional(
                1, "payee", Types.StructType.of(bank, optional(3, "n", Types.IntegerType.get()))));
    SharedFolder store = new SharedFolder(directory);
    try (JavaTable table = new JavaTable(directory, schema, PartitionSpec.unpartitioned(), 2)) {
      JavaTable.Written data =
          table.write(
              "SELECT {bank: (i % 2)::int, n: i::int} FROM range(4) AS r(i)", schema.columns());
      table.table.newAppend().appendFile(table.dataFile(data, null)).commit();
      JavaTable.Written keys =
          table.write("SELECT {bank: 1}", List.of(optional(1, "payee", Types.StructType.of(bank))));
      table
          .table
          .newRowDelta()
          .addDeletes(deleteFile(table.table.spec(), null, keys).ofEqualityDeletes(2).build())
          .commit();
      LakeSnapshot snapshot =
          IcebergSource.ofFile(table.location(), store, new Budget()).describe(LakeSnapshot.NONE);
      assertThat(new Scans(store).rows(snapshot))
          .containsExactly(List.of("{\"n\": 0, \"bank\": 0}"), List.of("{\"n\": 2, \"bank\": 0}"));

      Files.delete(Path.of(keys.location().substring("file:".length())));
      Scans.assertFails(() -> new Scans(store).rows(snapshot), SqlState.IO_ERROR, keys.location());
    }
  }

  private List<List<Object>> liveRows(LakeSnapshot snapshot) throws SQLException {
    return Answers.ofDuckDb(
        java.duck,
        snapshot.columns().stream().map(LakeColumn::field).toList(),
        "(SELECT " + listed(java.table.schema().columns(), "c%d AS \"%s\"") + " FROM live)");
  }

  private void evolve(int step) throws SQLException {
    switch (step) {
      case 4 -> java.table.updateSpec().addField("region").commit();
      case 7 -> {
        java.table.updateSchema().updateColumn("account", Types.LongType.get()).commit();
        java.run("ALTER TABLE live ALTER c2 TYPE bigint");
      }
      case 9 -> java.table.updateSchema().renameColumn("account", "holder").commit();
      case 11 -> java.table.updateSchema().addColumn("account", Types.StringType.get()).commit();
      case 14 -> java.table.updateSpec().removeField("region").commit();
      case 16 -> java.table.updateSchema().deleteColumn("token").commit();
      default -> {}
    }
  }

  private static String listed(List<Types.NestedField> fields, String form) {
    return fields.stream()
        .map(field -> form.formatted(field.fieldId(), field.name()))
        .collect(Collectors.joining(", "));
  }

  /** Of one commit's deletes, only those by position apply to its own new rows. */
  private void commitSome() throws Exception {
    RowDelta delta = java.table.newRowDelta();
    String region = random.nextInt(4) == 0 ? null : "r" + random.nextInt(2);
    PartitionKey partition = new PartitionKey(java.table.spec(), java.table.schema());
    if (java.table.spec().isPartitioned()) {
      partition.set(0, region);
    }
    String regionSql = region == null ? "NULL" : "'" + region + "'";
    if (!dataFiles.isEmpty() && random.nextBoolean()) {
      delta.addDeletes(deleteByValue(partition, regionSql));
    }
    dataFiles.add(append(partition, regionSql));
    delta.addRows(dataFiles.getLast());
    for (int left = random.nextInt(3); left > 0; left--) {
      delta.addDeletes(deleteByPosition(dataFiles.get(random.nextInt(dataFiles.size()))));
    }
    delta.commit();
  }

  /** A partitioned file leaves out its partition's column, as one from Hive does. */
  private DataFile append(StructLike partition, String region) throws Exception {
    String values =
        """
        SELECT %s::text, nullif(hash(i) %% 23, 0)::int, nullif(hash(i + 1) %% 5, 0)::text::blob, i, %s, 'new', i - %d, %d
        FROM range(%3$d, %3$d + 60) AS r(i)\
        """
            .formatted(
                region,
                java.table.schema().findField(5) == null ? "NULL" : "nullif(i % 4, 0)::text",
                rows,
                java.table.spec().specId());
    rows += 60;
    java.run("INSERT INTO live " + values);
    List<Types.NestedField> stored =
        java.table.schema().columns().stream()
            .skip(java.table.spec().isPartitioned() ? 1 : 0)
            .toList();
    JavaTable.Written file =
        java.write(
            "SELECT " + listed(stored, "c%d") + " FROM live WHERE file = 'new' ORDER BY pos",
            stored);
    java.run("UPDATE live SET file = '" + file.location() + "' WHERE file = 'new'");
    return java.dataFile(file, partition);
  }

  private DeleteFile deleteByValue(StructLike partition, String region) throws Exception {
    List<Types.NestedField> key =
        java.table.schema().columns().stream()
            .filter(field -> field.fieldId() == 2 || random.nextBoolean())
            .toList();
    String reach =
        java.table.spec().isPartitioned()
            ? "spec = " + java.table.spec().specId() + " AND c1 IS NOT DISTINCT FROM " + region
            : "true";
    JavaTable.Written file =
        java.write(
            "SELECT "
                + listed(key, "c%d")
                + " FROM live ORDER BY hash(c4 + "
                + random.nextInt(999)
                + ") LIMIT 5",
            key);
    java.run(
        "DELETE FROM live WHERE %s AND EXISTS (FROM '%s' d WHERE (%s) IS NOT DISTINCT FROM (%s))"
            .formatted(
                reach,
                file.location().substring("file:".length()),
                listed(key, "c%d"),
                listed(key, "d.\"%2$s\"")));
    return deleteFile(java.table.spec(), partition, file)
        .ofEqualityDeletes(key.stream().mapToInt(Types.NestedField::fieldId).toArray())
        .build();
  }

  /** It deletes from every file of the partition, not only from the one given. */
  private DeleteFile deleteByPosition(DataFile sample) throws Exception {
    String chosen =
        "FROM live WHERE hash(c4 + %d) %% 15 = 0 AND file IN (%s)"
            .formatted(
                random.nextInt(999),
                dataFiles.stream()
                    .filter(file -> file.specId() == sample.specId() && sameRegion(file, sample))
                    .map(file -> "'" + file.location() + "'")
                    .collect(Collectors.joining(", ")));
    JavaTable.Written file =
        java.write(
            "SELECT file, pos " + chosen + " ORDER BY ALL",
            List.of(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS));
    java.run("DELETE " + chosen);
    return deleteFile(java.table.specs().get(sample.specId()), sample.partition(), file)
        .ofPositionDeletes()
        .build();
  }

  private static boolean sameRegion(DataFile left, DataFile right) {
    return left.partition().equals(right.partition());
  }

  private static FileMetadata.Builder deleteFile(
      PartitionSpec spec, StructLike partition, JavaTable.Written file) {
    FileMetadata.Builder builder =
        FileMetadata.deleteFileBuilder(spec)
            .withPath(file.location())
            .withFileSizeInBytes(file.size())
            .withRecordCount(file.rows());
    return spec.isPartitioned() ? builder.withPartition(partition) : builder;
  }
}
