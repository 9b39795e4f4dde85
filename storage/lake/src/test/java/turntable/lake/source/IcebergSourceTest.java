package turntable.lake.source;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;
import static turntable.lake.source.Scans.assertFails;

import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionKey;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.blob.SharedFolder;
import turntable.kernel.Restriction;
import turntable.lake.LakeColumn;
import turntable.lake.LakeScan;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Answers;
import turntable.parquet.Budget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Tables that PyIceberg and Iceberg's Java library write. */
final class IcebergSourceTest {
  private static final Schema IDS = new Schema(required(1, "id", Types.LongType.get()));

  @TempDir Path directory;

  private Scans scans() {
    return new Scans(new SharedFolder(directory));
  }

  private IcebergSource source(String location) {
    return IcebergSource.ofFile(location, new SharedFolder(directory), new Budget());
  }

  private LakeSnapshot describe(String location) {
    return source(location).describe(LakeSnapshot.NONE);
  }

  private JavaTable tableOfIds(int version) throws Exception {
    JavaTable java = new JavaTable(directory, IDS, PartitionSpec.unpartitioned(), version);
    append(java, "FROM range(100)");
    return java;
  }

  private static JavaTable.Written append(JavaTable java, String query) throws Exception {
    JavaTable.Written file = java.write(query, java.table.schema().columns());
    java.table.newAppend().appendFile(java.dataFile(file, null)).commit();
    return file;
  }

  @Test
  void tablesOfPyIcebergAreAsItReadsThem() throws Exception {
    Answers.python("write_tables.py", directory);
    for (String name : List.of("v1", "v2", "mapped", "defaults", "empty")) {
      scans()
          .assertAsInDuckDb(
              describe(Files.readString(directory.resolve(name + ".metadata"))),
              "read_parquet('" + directory.resolve(name + ".answer") + "')");
    }
    String fixed = Files.readString(directory.resolve("fixed.metadata"));
    Scans.assertFails(() -> describe(fixed), SqlState.FEATURE_NOT_SUPPORTED, "\"code\"");

    IcebergSource source = source(Files.readString(directory.resolve("v2.metadata")));
    LakeSnapshot now = source.describe(LakeSnapshot.NONE);
    assertThat(String.join(", ", Scans.columnsOf(now)))
        .isEqualTo(
            """
            id bigint, net numeric(9,2), gross numeric(30,2), ratio double precision, region text, note text, \
            day date, clock time without time zone, local timestamp without time zone, at timestamp with time zone, \
            key uuid, raw bytea, code bytea, tags text[], fee jsonb, fees jsonb, flag text\
            """);
    assertThat(now.files()).hasSizeGreaterThan(10);
    assertThat(Scans.filesWith(now, "id", 1L << 40)).isOne();

    LakeSnapshot first = source.describe(source.history().getFirst(), LakeSnapshot.NONE);
    assertThat(Scans.columnsOf(first)).startsWith("id integer", "gross numeric(9,2)");
    assertThat(scans().rows(first)).hasSize(200);
  }

  /** Each of the values gets a file of its own. They are in the library's form, and then in SQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          year         | date          | -366 -1 0 364 365 20000               | date '1970-01-01' + %s
          month        | timestamp     | -1 0 2678399999999 2678400000000 9000000000000000 | make_timestamp(%s)
          day          | timestamptz   | -86400000001 -1 0 86399999999 900000000000 | make_timestamptz(%s)
          hour         | timestamp     | -1 0 3599999999 3600000000 90000000000 | make_timestamp(%s)
          bucket[64]   | int           | -1 0 1 34 1000                        | %s::int
          bucket[64]   | date          | -1 0 1 34 1000                        | date '1970-01-01' + %s
          bucket[64]   | string        | a b žluť iceberg                      | '%s'
          bucket[64]   | decimal(9,2)  | -1.00 0.00 14.20 100.50               | %s::decimal(9,2)
          bucket[64]   | uuid          | f79c3e09-677c-4bbd-a479-3f349cb785e7 00000000-0000-0000-0000-000000000001 | '%s'::uuid
          truncate[10] | int           | -2147483648 -1 0 9 10 2147483647 500  | (%s)::int
          truncate[10] | long          | -9223372036854775808 -1 0 9 9223372036854775807 500 | (%s)::bigint
          truncate[2]  | string        | a ab abz a😀x b žluť                   | '%s'
          truncate[50] | decimal(9,2)  | -0.01 0.00 0.49 0.50 10.65            | %s::decimal(9,2)
          identity     | decimal(20,2) | -0.01 0.00 10.65                      | %s::decimal(20,2)
          identity     | uuid          | f79c3e09-677c-4bbd-a479-3f349cb785e7 00000000-0000-0000-0000-000000000001 | '%s'::uuid
          identity     | timestamptz   | -1 0 900000000000                     | make_timestamptz(%s)
          """)
  void everyTransformPrunesAndLosesNoRow(
      String transform, String typeName, String values, String sql) throws Exception {
    Type type = Types.fromPrimitiveString(typeName);
    Schema schema = new Schema(optional(1, "v", type));
    PartitionSpec spec =
        org.apache.iceberg.PartitionSpecParser.fromJson(
            schema,
            """
            {"spec-id": 0, "fields": [{"source-id": 1, "field-id": 1000, "name": "p", "transform": "%s"}]}\
            """
                .formatted(transform));
    try (JavaTable java = new JavaTable(directory, schema, spec, 2)) {
      AppendFiles append = java.table.newAppend();
      for (String text : values.split(" ", -1)) {
        PartitionKey partition = new PartitionKey(spec, schema);
        Object value = parse(type, text);
        partition.set(0, apply(spec, type, value));
        append.appendFile(
            java.dataFile(
                java.write("SELECT " + sql.formatted(text), schema.columns()), partition));
      }
      append.commit();
      LakeSnapshot snapshot = describe(java.location());
      scans().assertAsInDuckDb(snapshot, "'" + directory + "/*.parquet'");
      List<Long> opened = new ArrayList<>();
      for (List<Object> row : scans().rows(snapshot)) {
        opened.add(Scans.filesWith(snapshot, "v", row.getFirst()));
        Restriction equal = new Restriction.OneOf(0, row);
        assertThat(scans().rows(snapshot, new LakeScan(snapshot.columns(), List.of(equal))))
            .containsExactly(row);
      }
      assertThat(opened).allMatch(files -> files < snapshot.files().size());
    }
  }

  @SuppressWarnings("unchecked")
  private static Object apply(PartitionSpec spec, Type type, Object value) {
    return ((org.apache.iceberg.transforms.Transform<Object, Object>)
            spec.fields().getFirst().transform())
        .bind(type)
        .apply(value);
  }

  private static Object parse(Type type, String text) {
    return switch (type.typeId()) {
      case INTEGER, DATE -> Integer.valueOf(text);
      case LONG, TIMESTAMP -> Long.valueOf(text);
      case DECIMAL -> new BigDecimal(text);
      case UUID -> java.util.UUID.fromString(text);
      default -> text;
    };
  }

  @Test
  void aFileKeepsItsRowIdsAndNoIdIsUsedTwice() throws Exception {
    try (JavaTable java = tableOfIds(2)) {
      JavaTable.Written second = append(java, "FROM range(100, 150)");
      LakeSnapshot before = describe(java.location());
      java.table.newDelete().deleteFile(before.files().getFirst().location()).commit();
      append(java, "FROM range(150, 160)");
      java.table.newAppend().appendFile(java.dataFile(second, null)).commit();
      LakeSnapshot after = source(java.location()).describe(before);
      assertThat(after.files()).contains(before.files().getLast());
      assertThat(after.nextRowId()).isEqualTo(210);

      List<LakeColumn> columns = List.of(LakeColumn.ROW_ID, after.columns().getFirst());
      assertThat(scans().rows(after, new LakeScan(columns, List.of())))
          .hasSize(110)
          .extracting(row -> (Long) row.getFirst())
          .isSorted()
          .doesNotHaveDuplicates();
      LakeScan byId =
          new LakeScan(columns, List.of(new Restriction.OneOf(0, List.of(5L, 100L, 149L))));
      assertThat(after.files()).filteredOn(byId::mayMatch).hasSize(1);
      assertThat(scans().rows(after, byId))
          .containsExactly(List.of(100L, 100L), List.of(149L, 149L));
    }
  }

  @Test
  void aFileThatIsMissingChangedOrDamagedIsNamed() throws Exception {
    try (JavaTable java = tableOfIds(2)) {
      LakeSnapshot snapshot = describe(java.location());
      String location = snapshot.files().getFirst().location();
      Path file = Path.of(location.substring("file:".length()));
      byte[] sound = Files.readAllBytes(file);
      FileTime time = Files.getLastModifiedTime(file);

      Files.setLastModifiedTime(file, FileTime.fromMillis(time.toMillis() + 5));
      assertFails(() -> scans().rows(snapshot), SqlState.IO_ERROR, location, "changed");
      LakeSnapshot next = source(java.location()).describe(snapshot);
      assertFails(() -> scans().rows(next), SqlState.IO_ERROR, location, "changed");

      byte[] damaged = sound.clone();
      Arrays.fill(damaged, 4, 12, (byte) -1);
      Files.setLastModifiedTime(Files.write(file, damaged), time);
      assertFails(() -> scans().rows(snapshot), SqlState.DATA_CORRUPTED, location, "damaged");

      Files.write(file, Arrays.copyOf(sound, 50));
      assertFails(() -> describe(java.location()), SqlState.DATA_CORRUPTED, location, "50 bytes");
      Files.delete(file);
      assertFails(() -> scans().rows(snapshot), SqlState.IO_ERROR, location, "does not exist");
      assertFails(() -> describe(java.location()), SqlState.IO_ERROR, location, "does not exist");
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void aFileThatIsDeletedAndAddedAgainIsANewFile(int version) throws Exception {
    try (JavaTable java = tableOfIds(version)) {
      JavaTable.Written first = append(java, "SELECT 1000::bigint");
      LakeSnapshot before = describe(java.location());
      Path file = Path.of(first.location().substring("file:".length()));
      java.table.newDelete().deleteFile(first.location()).commit();
      JavaTable.Written second = java.write("SELECT 2000::bigint", IDS.columns());
      Files.write(file, Files.readAllBytes(Path.of(second.location().substring("file:".length()))));
      assertThat(second.size()).isEqualTo(first.size());
      java.table.newAppend().appendFile(java.dataFile(first, null)).commit();
      assertThat(scans().rows(source(java.location()).describe(before)))
          .hasSize(101)
          .contains(List.of(2000L));
    }
  }

  /** The library itself takes an Avro file that was cut within a block for a shorter one. */
  @Test
  void metadataThatIsCutShortOrDamagedNeverGivesFewerRows() throws Exception {
    try (JavaTable java = tableOfIds(2)) {
      append(java, "FROM range(100, 150)");
      Snapshot head = java.table.currentSnapshot();
      Random random = new Random(3);
      for (String location :
          List.of(
              java.location(),
              head.manifestListLocation(),
              head.allManifests(java.io()).getFirst().path())) {
        Path file = Path.of(location);
        byte[] sound = Files.readAllBytes(file);
        for (int length = sound.length - 1;
            length >= 0;
            length -= length > sound.length - 400 ? 1 : 97) {
          Files.write(file, Arrays.copyOf(sound, length));
          assertFails(() -> describe(java.location()), SqlState.DATA_CORRUPTED, location);
        }
        for (int round = 0; round < Integer.getInteger("lake.rounds", 150); round++) {
          byte[] damaged = sound.clone();
          damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
          Files.write(file, damaged);
          try {
            assertThat(scans().rows(describe(java.location())))
                .as("%s, round %d", location, round)
                .hasSize(150);
          } catch (SqlException e) {
            assertThat(e.state()).isNotEqualTo(SqlState.INTERNAL_ERROR);
          }
        }
        Files.write(file, sound);
      }
    }
  }

  @Test
  void aDescriptionTakesItsMemoryAndCanBeCancelled() throws Exception {
    try (JavaTable java = tableOfIds(1)) {
      Budget budget = new Budget();
      IcebergSource source =
          IcebergSource.ofFile(java.location(), new SharedFolder(directory), budget);
      budget.reserved = Long.MAX_VALUE / 2;
      assertFails(() -> source.describe(LakeSnapshot.NONE), SqlState.OUT_OF_MEMORY, "no memory");
      budget.cancelled = true;
      assertFails(() -> source.describe(LakeSnapshot.NONE), SqlState.QUERY_CANCELED, "cancelled");
    }
  }

  @Test
  void whatCannotBeReadExactlyIsRefusedByName() throws Exception {
    SqlState refused = SqlState.FEATURE_NOT_SUPPORTED;
    try (JavaTable java = tableOfIds(2)) {
      append(java, "SELECT NULL::bigint");
      assertFails(
          () -> scans().rows(describe(java.location())),
          SqlState.DATA_CORRUPTED,
          "required column \"id\"");
      java.table.manageSnapshots().rollbackTo(java.table.currentSnapshot().parentId()).commit();

      Path bare = directory.resolve("bare.parquet");
      java.run("COPY (SELECT 1::bigint AS id) TO '" + bare + "'");
      JavaTable.Written withoutIds = new JavaTable.Written(bare.toString(), Files.size(bare), 1);
      java.table.newAppend().appendFile(java.dataFile(withoutIds, null)).commit();
      assertFails(
          () -> scans().rows(describe(java.location())), refused, "bare.parquet", "name mapping");

      for (String location :
          List.of(
              directory + "/../outside.parquet", "hdfs://name/x.parquet", directory + "/x.orc")) {
        java.table
            .newAppend()
            .appendFile(
                DataFiles.builder(java.table.spec())
                    .withPath(location)
                    .withFileSizeInBytes(9)
                    .withRecordCount(1)
                    .build())
            .commit();
        boolean orc = location.endsWith("orc");
        assertFails(
            () -> describe(java.location()),
            orc ? refused : SqlState.IO_ERROR,
            location,
            orc ? "ORC" : "not under");
        java.table.newDelete().deleteFile(location).commit();
      }

      java.table.updateSchema().addColumn("n".repeat(64), Types.LongType.get()).commit();
      assertFails(() -> describe(java.location()), refused, "n".repeat(64));
      java.table.updateProperties().set("format-version", "3").commit();
      assertFails(() -> describe(java.location()), refused, "format version 3");
    }
  }
}
