package turntable.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.Restriction;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Files that PyArrow and DuckDB write. DuckDB's reading of them is the oracle. */
final class FileScanTest {
  @TempDir static Path directory;

  private final Budget budget = new Budget();
  private MemoryFile bytes;
  private ParquetFile file;

  @BeforeAll
  static void write() throws Exception {
    Answers.python("write_layouts.py", directory);
  }

  private void open(String name) throws IOException {
    open(Files.readAllBytes(directory.resolve(name)));
  }

  private void open(byte[] contents) {
    bytes = new MemoryFile(contents);
    file = ParquetFile.open(bytes, new Budget());
    bytes.bytesRead = 0;
  }

  private void openQuery(String query, String options) throws SQLException, IOException {
    Path path = Files.createTempFile(directory, "query", "");
    try (Connection duck = Answers.duckDb()) {
      duck.createStatement()
          .execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, path, options));
    }
    open(Files.readAllBytes(path));
  }

  private List<Field> fields() {
    return IntStream.range(0, file.columnNames().size()).mapToObj(file::field).toList();
  }

  private static List<Output> stored(List<Field> fields) {
    return fields.stream().<Output>map(Output.Stored::new).toList();
  }

  private List<List<Object>> scan(List<Output> outputs, Selection selection) {
    return Answers.of(new FileScan(file, bytes, outputs, selection, budget));
  }

  private static void assertFails(Runnable work, SqlState state, String words) {
    assertThatThrownBy(work::run)
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state))
        .hasMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "usual",
        "indexed",
        "plain",
        "second",
        "deltas",
        "overflow",
        "unindexed",
        "blind",
        "duck-v1",
        "duck-v2"
      })
  void anyRowsAndColumnsAreAsDuckDbReadsThem(String layout) throws Exception {
    open(layout + ".parquet");
    List<Field> fields = fields();
    List<List<Object>> all =
        Answers.ofDuckDb(fields, "'" + directory.resolve("usual.parquet") + "'");
    assertThat(scan(stored(fields), Selection.all()).stream().map(Answers::text).toList())
        .isEqualTo(all.stream().map(Answers::text).toList());

    Random random = new Random(layout.hashCode());
    for (int round = 0; round < Integer.getInteger("parquet.rounds", 100); round++) {
      List<Integer> picked = random.ints(1 + random.nextInt(4), 0, fields.size()).boxed().toList();
      List<Output> outputs = new ArrayList<>(stored(picked.stream().map(fields::get).toList()));
      outputs.add(new Output.Position(1L << 40));
      List<List<Object>> rows = new ArrayList<>();
      for (List<Object> whole : all) {
        rows.add(
            Stream.concat(picked.stream().map(whole::get), Stream.of((1L << 40) + rows.size()))
                .toList());
      }
      Selection selection = randomSelection(random, outputs, rows);
      assertThat(scan(outputs, selection).stream().map(Answers::text).toList())
          .as("%s of %s", selection.restrictions(), outputs)
          .isEqualTo(
              IntStream.range(0, rows.size())
                  .filter(row -> isWanted(selection, outputs, row, rows.get(row)))
                  .mapToObj(row -> Answers.text(rows.get(row)))
                  .toList());
      assertThat(budget.reserved).isZero();
    }
  }

  private static Selection randomSelection(
      Random random, List<Output> outputs, List<List<Object>> rows) {
    BitSet deleted = new BitSet();
    for (int runs = random.nextInt(3) * random.nextInt(30); runs > 0; runs--) {
      int start = random.nextInt(rows.size());
      deleted.set(start, start + 1 + random.nextInt(2) * random.nextInt(300));
    }
    List<Restriction> restrictions = new ArrayList<>();
    for (int left = random.nextInt(3); left > 0; left--) {
      int field = random.nextInt(outputs.size());
      TreeSet<Object> values = new TreeSet<>(Types.codec(outputs.get(field).type())::compare);
      Stream.generate(() -> rows.get(random.nextInt(rows.size())).get(field))
          .filter(Objects::nonNull)
          .limit(1 + random.nextInt(3))
          .forEach(values::add);
      restrictions.add(
          random.nextInt(3) == 0
              ? new Restriction.OneOf(field, List.copyOf(values))
              : new Restriction.Range(
                  field,
                  random.nextInt(4) == 0 ? null : values.first(),
                  random.nextBoolean(),
                  random.nextInt(4) == 0 ? null : values.last(),
                  random.nextBoolean()));
    }
    int start = random.nextInt(rows.size());
    Span span = random.nextInt(3) == 0 ? new Span(start, start + random.nextInt(2_500)) : Span.ALL;
    return new Selection(span, deleted, restrictions);
  }

  private static boolean isWanted(
      Selection selection, List<Output> outputs, int position, List<Object> row) {
    return position >= selection.rows().start()
        && position < selection.rows().end()
        && !selection.deleted().get(position)
        && selection.restrictions().stream()
            .allMatch(each ->
                holds(each, row.get(each.field()), Types.codec(outputs.get(each.field()).type())));
  }

  private static boolean holds(Restriction restriction, Object value, TypeCodec codec) {
    return value != null
        && switch (restriction) {
          case Restriction.OneOf list ->
              list.values().stream().anyMatch(each -> codec.compare(each, value) == 0);
          case Restriction.Range range ->
              (range.low() == null
                      || codec.compare(value, range.low()) > (range.lowIncluded() ? -1 : 0))
                  && (range.high() == null
                      || codec.compare(value, range.high()) < (range.highIncluded() ? 1 : 0));
        };
  }

  @Test
  void onlyTheRowGroupsAndPagesThatMayMatchAreRead() throws IOException {
    open("plain.parquet");
    List<Output> flat = stored(fields().subList(0, 18));
    Selection oneRow = Selection.where(List.of(new Restriction.OneOf(0, List.of(2_500L))));
    scan(flat, Selection.all());
    long whole = bytes.bytesRead;
    open("plain.parquet");
    assertThat(scan(flat, oneRow)).hasSize(1);
    assertThat(bytes.bytesRead).isLessThan(whole / 15);

    open("unindexed.parquet");
    assertThat(scan(flat, Selection.where(List.of(new Restriction.OneOf(0, List.of(-1L))))))
        .isEmpty();
    assertThat(bytes.bytesRead).isZero();
    assertThat(file.bounds(file.field(0))).isEqualTo(new Bounds(0L, 4_999L));
  }

  private static Field field(int id, String name, SqlType type, String... storedNames) {
    return new Field(id, name, List.of(storedNames), new Field.Scalar(type));
  }

  @Test
  void idsFindRenamedAndWidenedFields() throws Exception {
    openQuery(
        "SELECT 1::int AS a, 0.5::float AS b, 1.25::decimal(5,2) AS c, s, s AS t FROM (VALUES ({x: 7, y: 'old'}), (NULL)) AS v(s)",
        ", FIELD_IDS {a: 1, b: 2, c: 3, s: {__duckdb_field_id: 4, x: 5, y: 6}, t: {__duckdb_field_id: 7, x: 8, y: 9}}");
    List<Output> outputs =
        new ArrayList<>(
            stored(
                List.of(
                    field(2, "a", SqlType.FLOAT8, "a"),
                    field(1, "b", SqlType.INT8, "b"),
                    field(3, "amount", SqlType.numeric(30, 2)),
                    field(10, "c", SqlType.TEXT, "c"),
                    new Field(
                        4,
                        "s",
                        List.of(),
                        new Field.Struct(
                            List.of(field(5, "y", SqlType.INT8), field(11, "x", SqlType.TEXT)))),
                    new Field(
                        7,
                        "t",
                        List.of(),
                        new Field.Struct(List.of(field(12, "z", SqlType.TEXT)))))));
    outputs.add(new Output.Constant(SqlType.DATE, 3L));
    BigDecimal amount = new BigDecimal("1.25");
    assertThat(scan(outputs, Selection.all()))
        .containsExactly(
            Arrays.asList(0.5, 1L, amount, null, "{\"x\": null, \"y\": 7}", "{\"z\": null}", 3L),
            Arrays.asList(0.5, 1L, amount, null, null, null, 3L));
    for (Restriction none :
        List.of(new Restriction.OneOf(3, List.of("x")), new Restriction.OneOf(6, List.of(4L)))) {
      assertThat(scan(outputs, Selection.where(List.of(none)))).isEmpty();
    }
    for (Field unfit :
        List.of(
            field(1, "a", SqlType.TEXT),
            field(3, "c", SqlType.numeric(9, 3)),
            field(4, "s", SqlType.INT4))) {
      assertFails(
          () -> scan(stored(List.of(unfit)), Selection.all()),
          SqlState.DATATYPE_MISMATCH,
          "\"" + unfit.name() + "\"");
    }
  }

  @Test
  void withoutIdsTheStoredNamesDecide() throws Exception {
    openQuery("SELECT 1 AS a, 2 AS b", "");
    List<Field> fields =
        List.of(field(1, "a", SqlType.INT4, "x", "b"), field(2, "b", SqlType.INT4));
    assertThat(scan(stored(fields), Selection.all())).containsExactly(Arrays.asList(2L, null));
  }

  @Test
  void aValueThatCannotBeReadMattersOnlyIfItsRowIsWanted() throws Exception {
    openQuery(
        "SELECT i, make_timestamp_ns(CASE i WHEN 2500 THEN 1 ELSE 1000 END) AS t, [t] AS ts FROM range(3000) AS r(i)",
        "");
    BitSet bad = new BitSet();
    bad.set(2_500);
    for (int column : List.of(1, 2)) {
      List<Output> outputs = stored(List.of(file.field(0), file.field(column)));
      assertThat(scan(outputs, new Selection(Span.ALL, bad, List.of()))).hasSize(2_999);
      Selection late = Selection.where(List.of(new Restriction.Range(0, 2_400L, true, null, true)));
      try (FileScan scan = new FileScan(file, bytes, outputs, late, budget)) {
        assertFails(scan::next, SqlState.DATETIME_FIELD_OVERFLOW, "nanoseconds");
        assertThat(scan.failedAt()).isEqualTo(new FileScan.FailedAt(2_500, 1));
      }
    }
  }

  @Test
  void largeValuesComeInSmallBatchesAndAGiantIsRefused() throws Exception {
    openQuery(
        "SELECT range(i, i + 2000) AS a FROM range(2000) AS r(i)",
        ", ROW_GROUP_SIZE 100, PARQUET_VERSION v2");
    try (FileScan scan = new FileScan(file, bytes, stored(fields()), Selection.all(), budget)) {
      assertThat(
              Stream.generate(scan::next)
                  .takeWhile(Objects::nonNull)
                  .mapToInt(batch -> batch.size())
                  .sum())
          .isEqualTo(2_000);
    }
    openQuery("SELECT list(1) AS a FROM range(2000000)", "");
    assertFails(() -> scan(stored(fields()), Selection.all()), SqlState.OUT_OF_MEMORY, "no memory");
    assertThat(budget.reserved).isZero();
  }

  /** Each would fit, if only its values were counted. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "list(repeat(chr(1), 10000)) FROM range(600)",
        "list(repeat('a', 10000)::blob) FROM range(600)",
        "list(1e308::double) FROM range(100000)"
      })
  void valuesThatGrowAsJsonAreCountedSo(String list) throws Exception {
    openQuery("SELECT " + list, "");
    assertThat(scan(stored(fields()), Selection.all())).hasSize(1);
    List<Output> asJson = List.of(new Output.Stored(file.field(0), true));
    assertFails(() -> scan(asJson, Selection.all()), SqlState.OUT_OF_MEMORY, "no memory");
  }

  @Test
  void aScanThatFindsNothingCanBeCancelled() throws IOException {
    open("blind.parquet");
    budget.cancelled = true;
    Selection none = Selection.where(List.of(new Restriction.OneOf(0, List.of(-1L))));
    assertFails(() -> scan(stored(fields()), none), SqlState.QUERY_CANCELED, "cancelled");
  }

  /** Going through them for each leaf would take hours for a large footer. */
  @Test
  void theFootersMarksAreReadOnlyAsItIsOpened() throws Exception {
    openQuery("SELECT {day: date '2020-01-01'} AS s", "");
    file.footer().setKey_value_metadata(Collections.singletonList(null));
    assertThat(scan(stored(fields()), Selection.all()))
        .containsExactly(List.of("{\"day\": \"2020-01-01\"}"));
  }

  /** Each field is sought among all the others. */
  @Test
  void aCancelIsHeardWhileAStructsFieldsAreFound() throws Exception {
    openQuery("SELECT {a: 1, b: 2} AS s", "");
    Field.Shape number = new Field.Scalar(SqlType.INT4);
    Field struct = Field.named("s", new Field.Struct(List.of(Field.named("a", number))));
    budget.cancelled = true;
    assertFails(
        () ->
            new NestedReader(
                file,
                file.columns().getFirst(),
                new Output.Stored(struct),
                1,
                (_, _) -> {
                  throw new AssertionError("it went on");
                },
                budget),
        SqlState.QUERY_CANCELED,
        "cancelled");
  }

  /** Any other exception, a read outside the file, or running out of heap fails the test. */
  @ParameterizedTest
  @ValueSource(strings = {"usual", "plain", "deltas", "second", "overflow"})
  void aDamagedFileGivesAnErrorOrRows(String layout) throws IOException {
    byte[] sound = Files.readAllBytes(directory.resolve(layout + ".short"));
    Random random = new Random(2);
    List<Boolean> refused = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("parquet.rounds", 600); round++) {
      byte[] damaged = sound.clone();
      for (int hits = 1 + random.nextInt(3); hits > 0; hits--) {
        damaged[random.nextInt(damaged.length)] =
            (byte) (random.nextInt(4) == 0 ? -1 : random.nextInt(1 << (1 + random.nextInt(8))));
      }
      Selection selection =
          round % 2 == 0
              ? Selection.all()
              : Selection.where(List.of(new Restriction.Range(0, 110L, true, null, true)));
      try {
        open(damaged);
        List<Output> outputs = new ArrayList<>(stored(fields()));
        outputs.addFirst(new Output.Stored(Field.named("id", new Field.Scalar(SqlType.INT8))));
        int rows = scan(outputs, selection).size();
        assertThat(round % 2 != 0 || rows == 130).isTrue();
        refused.add(false);
      } catch (SqlException _) {
        refused.add(true);
      }
      assertThat(budget.reserved).isZero();
    }
    assertThat(Collections.frequency(refused, true)).isGreaterThan(refused.size() / 10);
  }
}
