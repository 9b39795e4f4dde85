package turntable.rewrite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;

/**
 * A SELECT that is still being put together. Plan nodes join it for as long as SQL's order of
 * clauses allows. Then it becomes the FROM clause of a new one.
 */
final class Select {
  /** The last clause in use, in the order of evaluation. */
  private enum Stage {
    FROM,
    WHERE,
    COMPUTE,
    ORDER,
    LIMIT
  }

  record Key(Sql value, String direction) {
    String text() {
      return value.text() + direction;
    }
  }

  private final Context context;
  private final String from;
  private final List<Sql> conditions = new ArrayList<>();
  private Map<Integer, Sql> columns;
  private Stage stage;
  private boolean computed;
  private String grouping = "";
  private List<Key> order = List.of();
  private String limit = "";
  private String marks = "";

  /** The FROM clause may be empty. */
  Select(Context context, String from, Map<Integer, Sql> columns) {
    this.context = context;
    this.from = from;
    this.columns = columns;
    this.stage = from.isEmpty() ? Stage.WHERE : Stage.FROM;
  }

  /** Selects from a relation whose columns are c0, c1 and so on, and stand for these ids. */
  static Select from(
      Context context,
      String relation,
      List<Integer> ids,
      List<SparkType> types,
      boolean nameColumns) {
    String alias = context.newAlias();
    Map<Integer, Sql> columns = new LinkedHashMap<>();
    StringJoiner names = new StringJoiner(", ", "(", ")");
    for (int i = 0; i < ids.size(); i++) {
      columns.put(ids.get(i), Sql.atom(alias + ".c" + i, types.get(i)));
      names.add("c" + i);
    }
    return new Select(context, relation + " " + alias + (nameColumns ? names : ""), columns);
  }

  static Select from(Context context, Query query, List<Column> output) {
    return from(context, "(" + query.text() + ")", ids(output), query.types(), false);
  }

  static List<Integer> ids(List<Column> columns) {
    return columns.stream().map(Column::id).toList();
  }

  Map<Integer, Sql> columns() {
    return columns;
  }

  Sql column(Column column) {
    return requireNonNull(columns.get(column.id()));
  }

  String fromClause() {
    return from + marks;
  }

  /** Makes this a subquery. */
  Select nest() {
    Query query = query(List.copyOf(columns.values()));
    return from(
        context, "(" + query.text() + ")", List.copyOf(columns.keySet()), query.types(), false);
  }

  /** The same rows as a bare FROM clause. */
  Select bare() {
    return stage == Stage.FROM ? this : nest();
  }

  /** The same rows, ready for a filter, a grouping or a computed column. */
  Select open() {
    return stage.compareTo(Stage.WHERE) <= 0 ? this : nest();
  }

  /** The same rows, ready for sort keys, which may be expressions unless they only name columns. */
  Select sortable(boolean byColumns) {
    return byColumns && stage == Stage.COMPUTE ? this : open();
  }

  Select limitable() {
    return stage == Stage.LIMIT ? nest() : this;
  }

  /**
   * The same rows, with columns that can be dropped, repeated and renamed. In a subquery, Spark
   * ties a LIMIT to its order only if the keys are in the select list.
   */
  Select renamable(boolean inSubquery) {
    return computed || (inSubquery && stage == Stage.LIMIT) ? nest() : this;
  }

  /** Has the text carry a mark of {@link Repeats}. */
  Select marked(String mark) {
    marks += mark;
    return this;
  }

  Select where(Sql condition) {
    conditions.add(condition);
    stage = Stage.WHERE;
    return this;
  }

  Select rename(Map<Integer, Sql> renamed) {
    columns = renamed;
    return this;
  }

  /** Drops the columns that were added only for the sake of a clause. */
  Select keep(List<Column> output) {
    Map<Integer, Sql> kept = new LinkedHashMap<>();
    output.stream()
        .filter(context::isInUse)
        .forEach(column -> kept.put(column.id(), column(column)));
    return rename(kept);
  }

  /** Sets the select list, and the GROUP BY clause if there is one. */
  Select compute(Map<Integer, Sql> values, String groupBy) {
    columns = values;
    grouping = groupBy;
    computed = true;
    stage = Stage.COMPUTE;
    return this;
  }

  Select orderBy(List<Key> keys) {
    order = keys;
    stage = Stage.ORDER;
    return this;
  }

  Select limit(String clause) {
    limit = clause;
    stage = Stage.LIMIT;
    return this;
  }

  /** Two calls of random() have the same text, and are different columns. */
  @SuppressWarnings("ReferenceEquality")
  private static int positionOf(Sql column, List<Sql> items) {
    return IntStream.range(0, items.size())
        .filter(i -> items.get(i) == column)
        .findFirst()
        .orElse(-1);
  }

  Query query(List<Sql> items) {
    return new Query(render(items), items.stream().map(Sql::type).toList());
  }

  String render(List<Sql> items) {
    StringBuilder text = new StringBuilder("SELECT ").append(items.isEmpty() ? "1" : "");
    for (int i = 0; i < items.size(); i++) {
      text.append(i == 0 ? "" : ", ").append(items.get(i).text()).append(" c").append(i);
    }
    text.append(from.isEmpty() ? "" : " FROM ").append(from);
    text.append(conditions.isEmpty() ? "" : " WHERE " + Sql.and(conditions).text())
        .append(grouping);
    for (int i = 0; i < order.size(); i++) {
      Key key = order.get(i);
      int position = computed ? positionOf(key.value(), items) : -1;
      text.append(i == 0 ? " ORDER BY " : ", ")
          .append(position < 0 ? key.text() : (position + 1) + key.direction());
    }
    return text.append(limit).append(marks).toString();
  }
}
