package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.blob.ForeignStore;
import turntable.blob.SharedFolder;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batches;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Field;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;
import turntable.table.format.ForeignTable;
import turntable.table.layer.Run;

/** An adopted file gives the same rows from its decoded columns as from its bytes. */
final class DecodedColumnsTest {
  private static final int ROWS = 21_001;
  private static final SqlType[] TYPES =
      Stream.of("uuid", "numeric", "float8", "bool", "text", "text", "date", "int8", "timestamp")
          .map(name -> Types.named(name, name.equals("numeric") ? List.of(9, 2) : List.of()))
          .toArray(SqlType[]::new);

  /** The timestamps have nanoseconds in one row, which cannot be read. */
  private static final int[] SOUND = {0, 1, 2, 3, 4, 5, 6, 7};

  @TempDir private Path directory;
  @AutoClose private final Fixture fixture = new Fixture(Fixture.table(List.of(), TYPES));
  private Path file;

  @BeforeEach
  void adopt() throws SQLException {
    file = directory.resolve("rows.parquet");
    Properties offline = new Properties();
    offline.setProperty("autoinstall_known_extensions", "false");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:", offline)) {
      duck.createStatement()
          .execute(
              """
              COPY (SELECT if(i % 7 > 0, md5(i::text)::uuid, NULL) c1, if(i > 5000, i / 100, NULL)::decimal(9, 2) c2,
                  if(i % 5 > 0, i / 3, NULL) c3, if(i % 3 > 0, i % 2 = 0, NULL) c4, if(i % 4 > 0, 'v' || i % 9, NULL) c5,
                  'w' || i c6, date '2026-01-01' + (i // 3000)::int c7, i * (1 - i % 2 * 2) c8,
                  make_timestamp_ns(if(i = 900, 1, 1000 * i)) c9
                FROM range(21001) r(i)) TO '@' (ROW_GROUP_SIZE 10000)
              """
                  .replace("@", file.toString()));
    }
    List<LakeColumn> columns =
        IntStream.range(0, TYPES.length)
            .mapToObj(i ->
                new LakeColumn(i, Field.named("c" + (i + 1), new Field.Scalar(TYPES[i])), false))
            .toList();
    ForeignStore.Entry entry = new SharedFolder(directory).stat(file.toString());
    long first = ForeignTable.FIRST_ROW_ID;
    long position = fixture.now().position();
    Run run =
        new AdoptedTables(fixture.blobs)
            .writer(Fixture.TABLE, position)
            .write(
                new ForeignTable.Origin("file", directory.toString(), 0, 0, 0),
                new LakeSnapshot(
                    0,
                    columns,
                    List.of(new LakeFile(entry, ROWS, first, Map.of(), List.of())),
                    first + ROWS),
                IntStream.rangeClosed(1, TYPES.length).boxed().toList(),
                TYPES.length + 1,
                List.of());
    StoredTables node = node();
    fixture.commit(
        node, node.decode(AdoptedTables.replacingBy(run, position).change(), fixture.definition));
  }

  private StoredTables node() {
    return fixture.node((_, root) -> SharedFolder.at(root));
  }

  private List<List<Object>> scan(StoredTables node, int[] fields, Restriction... restrictions) {
    return fixture.latest(node).scan(fields, List.of(restrictions), 1).stream()
        .flatMap(stream -> Batches.rows(stream).stream())
        .map(Arrays::asList)
        .toList();
  }

  @Test
  void aThirdScanNeedsNoFile() throws IOException {
    StoredTables node = node();
    List<List<Object>> all = scan(node, SOUND);
    assertThat(scan(node, SOUND).equals(all)).isTrue();
    Files.delete(file);
    assertThat(scan(node, SOUND).equals(all)).isTrue();
    for (int field : SOUND) {
      Object value = all.get(12_347).get(field);
      Predicate<List<Object>> equal = row -> value.equals(row.get(field));
      assertThat(
              scan(node, SOUND, new Restriction.OneOf(field, List.of(value))).stream()
                  .filter(equal)
                  .toList())
          .isEqualTo(all.stream().filter(equal).toList());
    }
    assertThat(scan(node, SOUND, new Restriction.OneOf(0, List.of(new UUID(1, 1))))).isEmpty();
  }

  @Test
  void aBadValueFailsOnlyTheScansThatWantIt() {
    StoredTables node = node();
    int[] fields = {4, 8};
    for (int i = 0; i < 3; i++) {
      assertThat(scan(node, fields, new Restriction.OneOf(4, List.of("v1")))).hasSize(1751);
      assertThatThrownBy(() -> scan(node, fields)).hasMessageContaining("rows.parquet");
    }
  }
}
