package turntable.sql.syntax;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Identifiers;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression.ColumnId;

/** What follows the table's name in CREATE INDEX. {@code nullsEqual} is NULLS NOT DISTINCT. */
public record IndexShape(
    String method,
    List<Key> keys,
    List<Expression> included,
    List<Statement.Option> storage,
    @Nullable Expression where,
    boolean nullsEqual) {

  public static final String BTREE = "btree";

  /** Ends the names of the operator classes of pg_trgm. */
  public static final String TRIGRAMS = "_trgm_ops";

  /** A column or an expression, and how it is sorted. */
  public record Key(
      Expression value,
      @Nullable String collation,
      @Nullable String operatorClass,
      boolean descending,
      boolean nullsFirst) {

    public boolean isColumn() {
      return value instanceof Expression.ColumnName || value instanceof ColumnId;
    }

    public boolean sortsByDefault() {
      return collation == null && operatorClass == null && !descending && !nullsFirst;
    }
  }

  /** Whether storage keeps such an index. A sorted one serves for a hash index too. */
  public boolean isBuilt() {
    return method.equals(BTREE) || method.equals("hash");
  }

  /** Whether it has a condition or an expression. */
  public boolean computes() {
    return where != null || keys.stream().anyMatch(key -> !key.isColumn());
  }

  /** That of a primary key or a unique constraint. */
  public static IndexShape ofColumns(List<String> columns) {
    return new IndexShape(
        BTREE,
        named(columns).stream().map(name -> new Key(name, null, null, false, false)).toList(),
        List.of(),
        List.of(),
        null,
        false);
  }

  public static List<Expression> named(List<String> columns) {
    return columns.stream()
        .<Expression>map(name -> new Expression.ColumnName(List.of(name), 0))
        .toList();
  }

  public IndexShape where(@Nullable Expression condition) {
    return new IndexShape(method, keys, included, storage, condition, nullsEqual);
  }

  public IndexShape withNullsEqual(boolean equal) {
    return new IndexShape(method, keys, included, storage, where, equal);
  }

  /** The same, for just the rows that also meet a condition. */
  public IndexShape within(Expression rows) {
    return where(where == null ? rows : new Expression.Junction(true, List.of(rows, where), 0));
  }

  /** Changes each key, each included column and the condition. */
  public IndexShape map(UnaryOperator<Expression> change) {
    return new IndexShape(
        method,
        keys.stream()
            .map(key ->
                new Key(
                    change.apply(key.value),
                    key.collation,
                    key.operatorClass,
                    key.descending,
                    key.nullsFirst))
            .toList(),
        included.stream().map(change).toList(),
        storage,
        where == null ? null : change.apply(where),
        nullsEqual);
  }

  /** Those of a stored index's keys, with 0 for an expression. */
  public List<Integer> columnIds() {
    return keys.stream().map(key -> key.value instanceof ColumnId id ? id.column() : 0).toList();
  }

  /** What it is besides its storage parameters, which change nothing. */
  public IndexShape withoutStorage() {
    return new IndexShape(method, keys, included, List.of(), where, nullsEqual);
  }

  /** Of each key and each included column; an expression goes by its function's name. */
  public List<String> labels(Definition.Table table) {
    Set<String> labels = new LinkedHashSet<>();
    for (String label :
        Stream.concat(keys.stream().map(Key::value), included.stream())
            .map(part -> label(part, table))
            .toList()) {
      int repeats = 0;
      while (!labels.add(repeats == 0 ? label : label + repeats)) {
        repeats++;
      }
    }
    return List.copyOf(labels);
  }

  private static String label(Expression key, Definition.Table table) {
    return switch (key) {
      case Expression.ColumnName name -> name.parts().getLast();
      case ColumnId id -> table.column(id.column()).name();
      case Expression.FunctionCall call -> call.name().name();
      case Expression.Inlined inlined -> label(inlined.call(), table);
      case Expression.SpecialForm form -> form.form().name().toLowerCase(Locale.ROOT);
      case Expression.Cast cast -> {
        String inner = label(cast.operand(), table);
        Relation declared = Namespace.ofTypes(table.columns()).find(cast.type().name().id());
        yield !inner.equals("expr")
            ? inner
            : declared == null ? cast.type().name().name() : declared.name();
      }
      default -> "expr";
    };
  }

  /** The functions give the text of a key or an included column, and that of the condition. */
  public String text(Function<Expression, String> key, Function<Expression, String> condition) {
    return text(key, condition, Identifiers::quote);
  }

  public String text(
      Function<Expression, String> key,
      Function<Expression, String> condition,
      UnaryOperator<String> operatorClass) {
    return keys.stream()
            .map(each -> key.apply(each.value()) + sorting(each, operatorClass))
            .collect(Collectors.joining(", ", "USING " + method + " (", ")"))
        + includeClause(key)
        + (nullsEqual ? " NULLS NOT DISTINCT" : "")
        + storageClause()
        + (where == null ? "" : " WHERE " + condition.apply(where));
  }

  /** Empty if it has none. */
  public String includeClause(Function<Expression, String> name) {
    return included.isEmpty()
        ? ""
        : included.stream().map(name).collect(Collectors.joining(", ", " INCLUDE (", ")"));
  }

  private String storageClause() {
    return storage.isEmpty()
        ? ""
        : storage.stream()
            .map(option -> {
              String value = option.valueOrTrue();
              return Identifiers.quote(option.name())
                  + "="
                  + (Identifiers.quote(value).equals(value) ? value : Identifiers.literal(value));
            })
            .collect(Collectors.joining(", ", " WITH (", ")"));
  }

  private static String sorting(Key key, UnaryOperator<String> operatorClass) {
    return (key.collation() == null ? "" : " COLLATE " + Identifiers.quote(key.collation()))
        + (key.operatorClass() == null ? "" : " " + operatorClass.apply(key.operatorClass()))
        + (key.descending() ? " DESC" : "")
        + (key.descending() == key.nullsFirst()
            ? ""
            : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }
}
