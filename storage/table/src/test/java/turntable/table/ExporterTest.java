package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.table.cache.FileStore;
import turntable.table.cache.SharedCache;
import turntable.table.export.Export;
import turntable.table.export.Exporter;
import turntable.table.export.Listing;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.upkeep.Upkeep;

/** DuckDB reads the exported files, knowing only Parquet. */
final class ExporterTest {
  private static final int ROWS = 140_000;

  @TempDir Path directory;

  private final Fixture fixture =
      new Fixture(Fixture.table(List.of(1), SqlType.INT8, SqlType.INT8));
  private final StoredTables node = fixture.node();
  private final Exporter exporter = new Exporter(fixture.catalog, fixture.blobs, 16 << 20);
  private final TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);

  @AfterEach
  void close() {
    fixture.close();
  }

  /**
   * A node that has not read the table starts no upkeep of its own, which would race with the
   * tests'.
   */
  private void write(long first, long count, long value) {
    fixture.commit(
        fixture.node(),
        fixture.write(
            node,
            LongStream.range(first, first + count)
                .mapToObj(key -> new Object[] {key, value, key, value})));
  }

  private Export export() {
    return exporter.export(Fixture.TABLE, fixture.now().position(), _ -> {});
  }

  /** Moves the log on, and then the horizon up to a position. */
  private void sweep(long position) {
    fixture.flip();
    cleanUp.sweep(position);
  }

  private static List<String> filesOf(Export export) {
    return export.files().stream().map(Export.File::name).toList();
  }

  /** Reads through a new exporter, as after a restart. */
  private long sum(Export export, String column) throws IOException, SQLException {
    Listing listing = Listing.read(fixture.blobs, Listing.store(fixture.blobs, export, Map.of()));
    Exporter restarted = new Exporter(fixture.catalog, fixture.blobs, 16 << 20);
    long sum = 0;
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      for (String name : filesOf(export)) {
        Listing.Entry entry = listing.find(name).orElseThrow();
        byte[] bytes =
            entry.recipe() == null ? fixture.blobs.getWhole(name) : restarted.copy(listing, entry);
        assertThat(bytes.length).isEqualTo(entry.bytes());
        Path file = Files.write(Files.createTempFile(directory, "", ".parquet"), bytes);
        ResultSet row =
            duck.createStatement()
                .executeQuery("SELECT sum(" + column + ") FROM read_parquet('" + file + "')");
        row.next();
        sum += row.getLong(1);
      }
    }
    return sum;
  }

  @Test
  void onlyFilesWithReplacedRowsAreCopiedAndNoCopyIsStored() throws Exception {
    write(0, ROWS, 1);
    write(70_000, 1_000, 2);
    List<String> stored = fixture.files();
    Export first = export();
    assertThat(filesOf(first)).filteredOn(name -> !stored.contains(name)).hasSize(1);
    assertThat(sum(first, "c2")).isEqualTo(ROWS + 1_000);

    write(5, 1, 11);
    long before = fixture.bytesPut.get();
    Export second = export();
    assertThat(fixture.bytesPut.get() - before).isLessThan(5_000);
    assertThat(filesOf(first)).filteredOn(name -> !filesOf(second).contains(name)).hasSize(1);
    assertThat(sum(second, "c2")).isEqualTo(ROWS + 1_010);
  }

  /** A reader may check a file's scale and precision against the schema, even for NULLs. */
  @ParameterizedTest
  @CsvSource({"38, 20", "38, 38", "19, 19", "38, 18", "9, 2"})
  void aDecimalWithoutAValueHasItsColumnsScale(int precision, int scale) throws Exception {
    SqlType type = SqlType.numeric(precision, scale);
    fixture.redefine(Fixture.table(List.of(1), SqlType.INT8, type));
    fixture.commit(
        fixture.node(),
        fixture.write(
            node, LongStream.range(0, 2_000).mapToObj(key -> new Object[] {key, null, key, 1L})));
    String fits =
        "(typeof(%s) SIMILAR TO 'DECIMAL.("
            + precision
            + "|18),"
            + scale
            + ".' AND %<s IS NULL)::int";
    assertThat(sum(export(), fits.formatted("c2"))).isEqualTo(2_000);

    fixture.redefine(
        new Definition.Table(
            Stream.concat(
                    fixture.definition.columns().stream(),
                    Stream.of(Fixture.column(3, type, null), Fixture.column(4, SqlType.INT8, 7L)))
                .toList(),
            fixture.definition.primaryKey(),
            List.of(),
            List.of(),
            5));
    assertThat(sum(export(), fits.formatted("c2") + " * " + fits.formatted("c3"))).isEqualTo(2_000);
  }

  /** Earlier releases stored such a column with a scale of 18, as one that is declared so. */
  @Test
  void aStoredFileWithAnotherScaleIsCopied() throws Exception {
    fixture.redefine(Fixture.table(List.of(1), SqlType.INT8, SqlType.numeric(38, 18)));
    fixture.commit(
        fixture.node(),
        fixture.write(
            node, LongStream.range(0, 2_000).mapToObj(key -> new Object[] {key, null, key, 1L})));
    fixture.redefine(Fixture.table(List.of(1), SqlType.INT8, SqlType.numeric(38, 20)));
    assertThat(sum(export(), "(typeof(c2) = 'DECIMAL(38,20)')::int")).isEqualTo(2_000);
  }

  /** Wide rows' pages are cut by their size in memory, which must not depend on the caches. */
  @Test
  void aCopyOfWideRowsIsMadeAgainByteForByte() throws Exception {
    fixture.redefine(Fixture.table(List.of(1), SqlType.INT8, SqlType.TEXT));
    for (int rows : List.of(3_000, 300)) {
      fixture.commit(
          fixture.node(),
          fixture.write(
              node,
              LongStream.range(0, rows)
                  .mapToObj(
                      key -> new Object[] {key, "é".repeat(rows) + key % 3, key, (long) rows})));
    }
    assertThat(sum(export(), "length(c2)")).isEqualTo(2_700 * 3_001 + 300 * 301);
  }

  /** One copy of a full file with all the newer columns would not fit in a small heap. */
  @Test
  void aFileThatLacksManyColumnsIsCopiedInSlices() throws Exception {
    write(0, 10_000, 1);
    write(2_000, 5_000, 2);
    fixture.redefine(
        new Definition.Table(
            Stream.concat(
                    fixture.definition.columns().stream(),
                    IntStream.range(3, 203).mapToObj(id -> Fixture.column(id, SqlType.INT8, 7L)))
                .toList(),
            fixture.definition.primaryKey(),
            List.of(),
            List.of(),
            203));
    Export export = export();
    assertThat(export.files()).extracting(Export.File::rows).allMatch(rows -> rows <= 3_000);
    assertThat(sum(export, "c1")).isEqualTo(LongStream.range(0, 10_000).sum());
    assertThat(sum(export, "c2 * c202")).isEqualTo(15_000 * 7);
  }

  @Test
  void aTableWithMoreFilesThanFitInMemoryIsRefused() {
    write(0, ROWS, 1);
    Exporter small = new Exporter(fixture.catalog, fixture.blobs, 5_000);
    assertThatThrownBy(() -> small.export(Fixture.TABLE, fixture.now().position(), _ -> {}))
        .hasMessageContaining("too many files");
  }

  @Test
  void filesOutliveCompactionUntilTheHorizonPassesTheExport() throws Exception {
    write(0, ROWS, 1);
    node.upkeep(Fixture.TABLE, true);
    write(10_000, ROWS, 2);
    new Upkeep(
            new TableHistory(
                fixture.catalog, new FileStore(fixture.blobs, new SharedCache(1 << 20))),
            new FileStore(fixture.blobs, new SharedCache(1 << 20)))
        .flush(fixture.catalog.tableLog(Fixture.TABLE, 0, 0, Fixture.soon()).join().orElseThrow());
    fixture.redefine(fixture.definition);
    Export export = export();
    node.upkeep(Fixture.TABLE, true);
    assertThat(fixture.checkpoint().runs()).hasSize(1);

    sweep(export.position());
    assertThat(sum(export, "c2")).isEqualTo(10_000 + 2 * ROWS);

    sweep(export.position() + 1);
    assertThat(fixture.files())
        .containsExactlyInAnyOrderElementsOf(
            new TableFiles(fixture.blobs)
                .of(
                    fixture
                        .catalog
                        .tableLog(Fixture.TABLE, 0, 0, Fixture.soon())
                        .join()
                        .orElseThrow()));
  }

  @Test
  void copiesThatHoldADefaultServeLaterExportsAndOutliveCleanUp() throws Exception {
    write(0, 1_000, 1);
    fixture.redefine(
        new Definition.Table(
            Stream.concat(
                    fixture.definition.columns().stream(),
                    Stream.of(Fixture.column(3, SqlType.INT8, 7L)))
                .toList(),
            fixture.definition.primaryKey(),
            List.of(),
            List.of(),
            4));
    Export first = export();
    fixture.flip();
    Export second = export();
    assertThat(filesOf(second)).isEqualTo(filesOf(first));

    sweep(second.position());
    assertThat(sum(second, "c3")).isEqualTo(7_000);

    sweep(second.position() + 1);
    assertThat(fixture.files()).doesNotContainAnyElementsOf(filesOf(first));
    assertThat(sum(export(), "c3")).isEqualTo(7_000);
  }
}
