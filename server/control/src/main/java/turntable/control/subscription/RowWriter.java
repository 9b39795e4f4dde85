package turntable.control.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/**
 * Writes the source's rows to one table, many in a statement. Columns go by the source's numbers.
 */
final class RowWriter {
  /** The ids of PostgreSQL's own types are below this, and the same everywhere. */
  private static final long FIRST_USER_ID = 16_384;

  /** Lists are padded to one of few lengths, since each length is planned and checked anew. */
  private static final int[] LENGTHS = {1, 16, 256};

  private static final int MAX_PARAMETERS = 30_000;

  /**
   * Of a longer list, for a backlog. Each statement costs more the more its transaction has changed
   * already.
   */
  private static final int BACKLOG_PARAMETERS = 8_192;

  /** {@code found} has the key that the row has now. */
  record Row(Map<Integer, @Nullable String> found, Map<Integer, @Nullable String> values) {}

  final Table table;

  /** The columns that find a row. Empty if it takes all of them, and rows may repeat. */
  final List<Integer> key;

  private final Sql target;
  private final List<Table.Column> columns = new ArrayList<>();

  RowWriter(Sql target, Output.Relation relation) throws SQLException {
    this.target = target;
    table = Table.read(target, relation.name());
    for (Output.Field field : relation.fields()) {
      Table.Column column = table.column(field.name());
      if (Math.min(field.typeId(), FIRST_USER_ID) != Math.min(column.typeId(), FIRST_USER_ID)
          || field.modifier() != column.modifier()) {
        throw Sql.refusal(
            SqlState.DATATYPE_MISMATCH,
            "column \"%s\" of %s has another type on the source than %s",
            field.name(),
            table.name(),
            column.type());
      }
      columns.add(column);
    }
    List<String> names =
        relation.wholeRows()
            ? table.primaryKey(target)
            : relation.fields().stream()
                .filter(Output.Field::identifies)
                .map(Output.Field::name)
                .toList();
    List<Integer> sent = all().stream().filter(i -> names.contains(columns.get(i).name())).toList();
    key = sent.size() == names.size() ? sent : List.of();
  }

  private List<Integer> all() {
    return IntStream.range(0, columns.size()).boxed().toList();
  }

  void insert(List<Row> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    List<Integer> stored = all().stream().filter(i -> !columns.get(i).generated()).toList();
    StringBuilder lines = new StringBuilder();
    for (Row row : rows) {
      lines.append(each(stored, "\t", i -> asCopyText(row.values().get(i)))).append('\n');
    }
    byte[] bytes = lines.toString().getBytes(UTF_8);
    CopyIn copy =
        target
            .copy()
            .copyIn(
                "COPY %s (%s) FROM STDIN".formatted(table.name(), each(stored, ", ", this::name)));
    copy.writeToCopy(bytes, 0, bytes.length);
    copy.endCopy();
  }

  private static String asCopyText(@Nullable String value) {
    return value == null
        ? "\\N"
        : value
            .replace("\\", "\\\\")
            .replace("\t", "\\t")
            .replace("\n", "\\n")
            .replace("\r", "\\r");
  }

  void delete(List<Row> rows) throws SQLException {
    change("DELETE FROM " + table.name() + " t USING ", List.of(), "", rows);
  }

  /** All the rows have values for the same columns. */
  void update(List<Row> rows) throws SQLException {
    List<Integer> given =
        rows.getFirst().values().keySet().stream()
            .filter(i -> !columns.get(i).generated() && !key.contains(i))
            .toList();
    List<Integer> fixed = fixedAmong(given);
    List<Integer> set = given.stream().filter(i -> !fixed.contains(i)).toList();
    change(
        set.isEmpty()
            ? "SELECT 1 FROM " + table.name() + " t, "
            : "UPDATE %s t SET %s FROM "
                .formatted(table.name(), each(set, ", ", i -> name(i) + " = v.v" + i)),
        given,
        each(fixed, "", i -> " AND t." + name(i) + " = v.v" + i),
        rows);
  }

  private void change(String verb, List<Integer> given, String conditions, List<Row> rows)
      throws SQLException {
    int width = key.size() + given.size();
    for (int from = 0; from < rows.size(); ) {
      int left = rows.size() - from;
      int length = lengthFor(left, width);
      List<Row> part = rows.subList(from, from + Math.min(left, length));
      List<@Nullable String> parameters = new ArrayList<>();
      for (Row row : part) {
        key.forEach(i -> parameters.add(row.found().get(i)));
        given.forEach(i -> parameters.add(row.values().get(i)));
      }
      String tuple =
          "(" + each(key, ", ", this::parameter) + each(given, "", i -> ", " + parameter(i)) + ")";
      String statement =
          "%s(VALUES %s) v (%s%s) WHERE %s%s"
              .formatted(
                  verb,
                  String.join(", ", Collections.nCopies(length, tuple)),
                  each(key, ", ", i -> "k" + i),
                  each(given, "", i -> ", v" + i),
                  each(key, " AND ", i -> "t." + name(i) + " = v.k" + i),
                  conditions);
      @Nullable Object[] padded = parameters.toArray(new Object[length * width]);
      long found =
          verb.startsWith("SELECT")
              ? target.texts(statement, padded).size()
              : target.run(statement, padded);
      if (found != part.size()) {
        throw notFound(key, part.getFirst());
      }
      from += part.size();
    }
  }

  private static int lengthFor(int rows, int width) {
    int fitting =
        IntStream.of(LENGTHS).filter(n -> n >= rows).min().orElse(LENGTHS[LENGTHS.length - 1]);
    int backlog = BACKLOG_PARAMETERS / width;
    return rows > Math.max(fitting, backlog / 2) && backlog > fitting
        ? backlog
        : Math.min(fitting, MAX_PARAMETERS / width);
  }

  /** Makes one change by a statement of the same kind, as triggers must see it. */
  void write(Output.Change change) throws SQLException {
    Map<Integer, @Nullable String> before = change.before();
    Map<Integer, @Nullable String> after = change.after();
    if (before == null) {
      insert(List.of(new Row(requireNonNull(after), after)));
      return;
    }
    changeOne(new Row(before, after == null ? Map.of() : after), after == null, false);
  }

  /**
   * An update sets the columns that are GENERATED ALWAYS AS IDENTITY only if {@code overriding}.
   */
  private void changeOne(Row row, boolean deletes, boolean overriding) throws SQLException {
    List<Integer> given =
        row.values().keySet().stream().filter(i -> !columns.get(i).generated()).toList();
    List<Integer> fixed = overriding ? List.of() : fixedAmong(given);
    List<Integer> set = given.stream().filter(i -> !fixed.contains(i)).toList();
    List<Integer> by = key.isEmpty() ? all() : key;
    String where = " WHERE " + oneRow() + each(fixed, "", i -> " AND " + equation(i));
    List<@Nullable String> parameters = new ArrayList<>();
    set.forEach(i -> parameters.add(row.values().get(i)));
    by.forEach(i -> parameters.add(row.found().get(i)));
    fixed.forEach(i -> parameters.add(row.values().get(i)));
    long changed = 0;
    if (deletes) {
      changed = target.run("DELETE FROM " + table.name() + where, parameters.toArray());
    } else if (!set.isEmpty()) {
      changed =
          target.run(
              "UPDATE " + table.name() + " SET " + each(set, ", ", this::assignment) + where,
              parameters.toArray());
    }
    // A trigger may have skipped a row that is there.
    if (changed == 0) {
      changed =
          target
              .texts(
                  "SELECT 1 FROM " + table.name() + where,
                  parameters.subList(set.size(), parameters.size()).toArray())
              .size();
    }
    if (!fixed.isEmpty() && (changed == 0 || set.isEmpty())) {
      changeOne(row, false, true);
    } else if (changed != 1) {
      throw notFound(by, row);
    }
  }

  /** A condition that finds a row by its key, or else one of several equal rows. */
  private String oneRow() throws SQLException {
    if (!key.isEmpty()) {
      return each(key, " AND ", this::equation);
    }
    if (!columns.stream().map(Table.Column::name).toList().containsAll(table.storedColumns())) {
      throw Sql.refusal(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s has more columns than on the source, and so needs a primary key",
          table.name());
    }
    return "ctid IN (SELECT ctid FROM %s WHERE %s LIMIT 1)"
        .formatted(
            table.name(),
            each(
                all(),
                " AND ",
                i -> name(i) + "::text IS NOT DISTINCT FROM " + parameter(i) + "::text"));
  }

  /** An ordinary update may not set these, so a row in which one has changed is not found. */
  private List<Integer> fixedAmong(List<Integer> given) {
    return given.stream().filter(i -> columns.get(i).alwaysIdentity()).toList();
  }

  private String assignment(int column) {
    return columns.get(column).alwaysIdentity()
        ? "%s = turntable.replicated(%s)".formatted(name(column), parameter(column))
        : equation(column);
  }

  private String equation(int column) {
    return name(column) + " = " + parameter(column);
  }

  private SQLException notFound(List<Integer> by, Row row) {
    return Sql.refusal(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s does not have exactly one row with (%s) = (%.200s), which the source has changed",
        table.name(),
        each(by, ", ", this::name),
        each(by, ", ", i -> String.valueOf(row.found().get(i))));
  }

  private String name(int column) {
    return Identifiers.quote(columns.get(column).name());
  }

  private String parameter(int column) {
    return "?::" + columns.get(column).bareType();
  }

  private static String each(Collection<Integer> chosen, String between, IntFunction<String> text) {
    return chosen.stream().map(text::apply).collect(joining(between));
  }
}
