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

/** What follows the table's name in CREATE INDEX. */
public record IndexShape(
    String method,
    List<Key> keys,
    List<String> included,
    List<Statement.Option> storage,
    @Nullable Sourced<Expression> where) {

  public static final String BTREE = "btree";

  /** A column or an expression, and how it is sorted. */
  public record Key(
      Sourced<Expression> value,
      @Nullable String collation,
      @Nullable String operatorClass,
      boolean descending,
      boolean nullsFirst) {

    /** Null for an expression. */
    public @Nullable String column() {
      return value.tree() instanceof Expression.ColumnName name ? name.parts().getLast() : null;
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
    return where != null || keys.stream().anyMatch(key -> key.column() == null);
  }

  /** That of a primary key or a unique constraint. */
  public static IndexShape ofColumns(List<String> columns) {
    return new IndexShape(
        BTREE,
        columns.stream()
            .map(name ->
                new Key(
                    new Sourced<>(
                        new Expression.ColumnName(List.of(name), 0), Identifiers.quote(name)),
                    null,
                    null,
                    false,
                    false))
            .toList(),
        List.of(),
        List.of(),
        null);
  }

  /** What it is besides its storage parameters, which change nothing. */
  public IndexShape withoutStorage() {
    return new IndexShape(method, keys, included, List.of(), where);
  }

  /** Of each key and each included column; an expression goes by its function's name. */
  public List<String> labels() {
    Set<String> labels = new LinkedHashSet<>();
    for (String label :
        Stream.concat(keys.stream().map(key -> label(key.value().tree())), included.stream())
            .toList()) {
      int repeats = 0;
      while (!labels.add(repeats == 0 ? label : label + repeats)) {
        repeats++;
      }
    }
    return List.copyOf(labels);
  }

  private static String label(Expression key) {
    return switch (key) {
      case Expression.ColumnName name -> name.parts().getLast();
      case Expression.FunctionCall call -> call.name().name();
      case Expression.SpecialForm form -> form.form().name().toLowerCase(Locale.ROOT);
      case Expression.Cast cast ->
          label(cast.operand()).equals("expr") ? cast.type().name().name() : label(cast.operand());
      default -> "expr";
    };
  }

  public String text() {
    return text(Sourced::text, Sourced::text, UnaryOperator.identity());
  }

  /** The functions give the text of each key, that of the condition, and each included name. */
  public String text(
      Function<Sourced<Expression>, String> key,
      Function<Sourced<Expression>, String> condition,
      UnaryOperator<String> name) {
    return keys.stream()
            .map(each -> key.apply(each.value()) + sorting(each))
            .collect(Collectors.joining(", ", "USING " + method + " (", ")"))
        + includeClause(name)
        + storageClause()
        + (where == null ? "" : " WHERE " + condition.apply(where));
  }

  /** Empty if it has none. */
  public String includeClause(UnaryOperator<String> name) {
    return included.isEmpty()
        ? ""
        : included.stream()
            .map(name)
            .map(Identifiers::quote)
            .collect(Collectors.joining(", ", " INCLUDE (", ")"));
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

  private static String sorting(Key key) {
    return (key.collation() == null ? "" : " COLLATE " + Identifiers.quote(key.collation()))
        + (key.operatorClass() == null ? "" : " " + Identifiers.quote(key.operatorClass()))
        + (key.descending() ? " DESC" : "")
        + (key.descending() == key.nullsFirst()
            ? ""
            : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }
}
