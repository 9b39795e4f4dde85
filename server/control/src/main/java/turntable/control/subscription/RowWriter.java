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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/**
 * Writes the source's rows to one table, many in a statement. Columns go by the source's numbers.
 */
final class RowWriter {
  /** Lists are padded to one of few lengths, since each length is planned and checked anew. */
  private static final int[] LENGTHS = {1, 16, 256};

  private static final int MAX_PARAMETERS = 30_000;

  /** Of one row, which may be repeated 255 times. */
  private static final int MAX_PADDING_CHARACTERS = 2_000;

  /** {@code found} has the key that the row has now. */
  record Row(Map<Integer, @Nullable String> found, Map<Integer, @Nullable String> values) {}

  final Layout layout;
  final List<Integer> key;
  private final Table table;
  private final Sql target;

  RowWriter(Sql target, Layout layout) {
    this.target = target;
    this.layout = layout;
    table = layout.table();
    key = layout.key();
  }

  private List<Integer> all() {
    return List.copyOf(layout.columns().keySet());
  }

  private Table.Column column(int field) {
    return requireNonNull(layout.columns().get(field));
  }

  private List<Integer> storedAmong(Collection<Integer> fields) {
    return all().stream().filter(i -> fields.contains(i) && !column(i).generated()).toList();
  }

  void insert(List<Row> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    List<Integer> stored = storedAmong(all());
    List<String> names = new ArrayList<>(stored.stream().map(i -> column(i).name()).toList());
    StringBuilder later = new StringBuilder();
    layout
        .later()
        .forEach((name, value) -> {
          later.append(names.isEmpty() ? "" : "\t").append(asCopyText(value));
          names.add(name);
        });
    StringBuilder lines = new StringBuilder();
    for (Row row : rows) {
      lines
          .append(each(stored, "\t", i -> asCopyText(row.values().get(i))))
          .append(later)
          .append('\n');
    }
    byte[] bytes = lines.toString().getBytes(UTF_8);
    CopyIn copy = target.copyIn(table.name(), names);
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
        storedAmong(rows.getFirst().values().keySet()).stream()
            .filter(i -> !key.contains(i))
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
    int width = 1 + key.size() + given.size();
    for (int from = 0; from < rows.size(); ) {
      int left = rows.size() - from;
      int fitting =
          IntStream.of(LENGTHS).filter(n -> n >= left).min().orElse(LENGTHS[LENGTHS.length - 1]);
      if (left < fitting && isCostlyToRepeat(rows.getLast())) {
        fitting = IntStream.of(LENGTHS).filter(n -> n <= left).max().orElseThrow();
      }
      int length = Math.min(fitting, MAX_PARAMETERS / width);
      List<Row> part = rows.subList(from, from + Math.min(left, length));
      List<@Nullable String> parameters = new ArrayList<>();
      // A domain may refuse a null, so the padding repeats a row and marks it as not wanted.
      for (int n = 0; n < length; n++) {
        Row row = part.get(Math.min(n, part.size() - 1));
        boolean wanted = n < part.size();
        parameters.add(String.valueOf(wanted));
        key.forEach(i -> parameters.add(wanted || isOfUser(i) ? row.found().get(i) : null));
        given.forEach(i -> parameters.add(wanted || isOfUser(i) ? row.values().get(i) : null));
      }
      String tuple =
          "(?::bool, "
              + each(key, ", ", this::parameter)
              + each(given, "", i -> ", " + parameter(i))
              + ")";
      String statement =
          "%s(VALUES %s) v (wanted, %s%s) WHERE v.wanted AND %s%s"
              .formatted(
                  verb,
                  String.join(", ", Collections.nCopies(length, tuple)),
                  each(key, ", ", i -> "k" + i),
                  each(given, "", i -> ", v" + i),
                  each(key, " AND ", i -> "t." + name(i) + " = v.k" + i),
                  conditions);
      @Nullable Object[] padded = parameters.toArray();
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

  private boolean isCostlyToRepeat(Row row) {
    return Stream.of(row.found(), row.values())
            .flatMap(fields -> fields.entrySet().stream())
            .filter(
                field -> layout.columns().containsKey(field.getKey()) && isOfUser(field.getKey()))
            .mapToLong(field -> String.valueOf(field.getValue()).length())
            .sum()
        > MAX_PADDING_CHARACTERS;
  }

  /** Makes one change by a statement of the same kind, as triggers must see it. */
  void write(Output.Change change) throws SQLException {
    Map<Integer, @Nullable String> before = change.before();
    Map<Integer, @Nullable String> after = change.after();
    if (before == null) {
      insert(List.of(new Row(requireNonNull(after), after)));
      return;
    }
    if (key.isEmpty() && !layout.wholeRows()) {
      throw Sql.refusal(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the source sends no column of the key of %s, which needs REPLICA IDENTITY FULL",
          table.name());
    }
    changeOne(new Row(before, after == null ? Map.of() : after), after == null, false);
  }

  /** An update sets a column that is GENERATED ALWAYS AS IDENTITY only if {@code overriding}. */
  private void changeOne(Row row, boolean deletes, boolean overriding) throws SQLException {
    List<Integer> given = storedAmong(row.values().keySet());
    List<Integer> fixed = overriding ? List.of() : fixedAmong(given);
    List<Integer> set = given.stream().filter(i -> !fixed.contains(i)).toList();
    // A partition's rows have a ctid only in their root, where their values keep them apart.
    String written = key.isEmpty() ? layout.root() : table.name();
    List<Integer> by = key.isEmpty() ? all() : key;
    String where = " WHERE " + oneRow() + each(fixed, "", i -> " AND " + equation(i));
    List<@Nullable String> parameters = new ArrayList<>();
    set.forEach(i -> parameters.add(row.values().get(i)));
    by.forEach(i -> parameters.add(row.found().get(i)));
    fixed.forEach(i -> parameters.add(row.values().get(i)));
    long changed = 0;
    if (deletes) {
      changed = target.run("DELETE FROM " + written + where, parameters.toArray());
    } else if (!set.isEmpty()) {
      changed =
          target.run(
              "UPDATE " + written + " SET " + each(set, ", ", this::assignment) + where,
              parameters.toArray());
    }
    // A trigger may have skipped a row that is there.
    if (changed == 0) {
      changed =
          target
              .texts(
                  "SELECT 1 FROM " + written + where,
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
  private String oneRow() {
    if (!key.isEmpty()) {
      return each(key, " AND ", this::equation);
    }
    return "ctid IN (SELECT ctid FROM %s WHERE %s LIMIT 1)"
        .formatted(
            layout.root(),
            each(
                all(),
                " AND ",
                i -> name(i) + "::text IS NOT DISTINCT FROM " + parameter(i) + "::text"));
  }

  /** An ordinary update may not set these, so a row in which one has changed is not found. */
  private List<Integer> fixedAmong(List<Integer> given) {
    return given.stream().filter(i -> column(i).alwaysIdentity()).toList();
  }

  private boolean isOfUser(int column) {
    return column(column).typeId() >= Source.FIRST_USER_ID;
  }

  private String assignment(int column) {
    return column(column).alwaysIdentity()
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
    return Identifiers.quote(column(column).name());
  }

  private String parameter(int column) {
    return "?::" + column(column).bareType();
  }

  private static String each(Collection<Integer> chosen, String between, IntFunction<String> text) {
    return chosen.stream().map(text::apply).collect(joining(between));
  }
}
