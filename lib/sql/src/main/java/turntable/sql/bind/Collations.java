package turntable.sql.bind;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Functions;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Every collation here sorts by bytes, but PostgreSQL still lets an operation name only one. A
 * COLLATE clause holds for each text that is computed from its operand. Without one, a text has the
 * collation of the columns that it is computed from, and none if theirs differ.
 */
public final class Collations {
  /** Stands for the collation of a result that is made of columns whose own differ. */
  private static final String UNKNOWN = "";

  private static final String HINT = "Use the COLLATE clause to set the collation explicitly.";
  private static final Set<String> MATCHING = Set.of("~", "!~", "~*", "!~*", "~~*", "!~~*");
  private static final Set<String> COMPARING =
      Set.of(
          "lower",
          "upper",
          "initcap",
          "position",
          "strpos",
          "replace",
          "split_part",
          "starts_with");

  /** The bound expressions for which a COLLATE clause holds. */
  private final IdentityHashMap<Expression, String> named = new IdentityHashMap<>(0);

  /** The bound values of those, and the results of aggregates and the like. */
  private final IdentityHashMap<Expr, Derivation> ofValues = new IdentityHashMap<>(0);

  /** By id, the columns that have another than the default. */
  private final Map<Integer, Derivation> ofColumns = new HashMap<>(0);

  /** The expressions that have been bound since such a column came. */
  private final IdentityHashMap<Expression, Derivation> bound = new IdentityHashMap<>(0);

  Collations() {}

  private boolean allDefault() {
    return ofColumns.isEmpty() && ofValues.isEmpty();
  }

  void declare(Column column, Derivation collation) {
    if (collation.equals(Derivation.DEFAULT)) {
      ofColumns.remove(column.id());
    } else {
      ofColumns.put(column.id(), collation);
    }
  }

  /** For the columns of a set-returning function. Only a lone one follows the arguments. */
  void declareResults(List<Column> columns, List<Expr> arguments) {
    for (Column column : columns) {
      if (isText(new Expr.Reference(column))) {
        declare(column, ofResult(column.type(), columns.size() == 1 ? arguments : List.of()));
      }
    }
  }

  /** For the rows of a FROM clause, whose columns are like a table's to the query above. */
  void leave(Plan rows) {
    if (!ofColumns.isEmpty()) {
      rows.output().forEach(column -> declare(column, of(column).outside()));
    }
  }

  /** As the query that computes the column has it. */
  Derivation of(Column column) {
    return ofColumns.getOrDefault(column.id(), Derivation.DEFAULT);
  }

  /** For the column that will hold a value. One that only passes another on is like it. */
  Derivation toHold(Expr value) {
    return value instanceof Expr.Reference(var source) && !ofValues.containsKey(value)
        ? of(source)
        : of(value);
  }

  Derivation of(Expr value) {
    if (allDefault() || !isText(value)) {
      return Derivation.DEFAULT;
    }
    Derivation stated = ofValues.get(value);
    if (stated != null) {
      return stated;
    }
    return switch (value) {
      case Expr.Reference reference -> of(reference.column()).outside();
      case Expr.ScalarSubquery subquery -> of(subquery.query().output().getFirst()).outside();
      default ->
          Exprs.children(value).stream().map(this::of).reduce(Derivation.DEFAULT, Derivation::meet);
    };
  }

  /** That of a function's result. Without a text among its arguments, it is that of its type. */
  private Derivation ofResult(SqlType type, List<Expr> arguments) {
    return arguments.stream()
        .filter(Collations::isText)
        .map(this::of)
        .reduce(Derivation::meet)
        .orElse(Derivation.implicit(type.kind() == TypeKind.NAME ? "C" : type.collation()));
  }

  private static boolean isText(Expr value) {
    return Coercions.isUntyped(value) || Types.category(value.type().element()) == 'S';
  }

  /** The value, with this collation from now on. */
  Expr with(Expr value, Derivation collation) {
    if (!isText(value) || of(value).equals(collation)) {
      return value;
    }
    // The column's other uses share its reference.
    Expr own = value instanceof Expr.Reference(var column) ? new Expr.Reference(column) : value;
    ofValues.put(own, collation);
    return own;
  }

  /** For a value that takes the place of another. */
  Expr like(Expr before, Expr after) {
    return allDefault() || !isText(before) ? after : with(after, of(before));
  }

  /**
   * For a value that rows are sorted or grouped by. A column without a collation fails only once a
   * row is grouped.
   */
  void requireSortable(Expr value, boolean ordering) {
    Derivation collation = of(value);
    if (ordering && collation.equals(Derivation.NONE)) {
      throw new SqlException(
              SqlState.INDETERMINATE_COLLATION,
              "could not determine which collation to use for string comparison")
          .with('H', HINT);
    }
    requireNoConflict(collation);
  }

  static void requireNoConflict(Derivation collation) {
    if (collation.equals(Derivation.CONFLICT)) {
      throw new SqlException(
              SqlState.COLLATION_MISMATCH, "collation mismatch between implicit collations")
          .with('H', HINT);
    }
  }

  /** Null for the default. */
  @Nullable String ofResult(Column column) {
    return of(column).isKnown() ? of(column).name() : UNKNOWN;
  }

  /** The collation of a new table's or view's column; null if it is that of its type. */
  public static @Nullable String toStore(BoundStatement.ResultColumn column) {
    if (UNKNOWN.equals(column.collation())) {
      throw new SqlException(
              SqlState.INDETERMINATE_COLLATION,
              "no collation was derived for column \"" + column.name() + '"')
          .with('H', HINT);
    }
    return Objects.equals(column.collation(), column.type().collation())
        ? null
        : column.collation();
  }

  /**
   * Checks an expression whose operands have been bound. If it needs a collation and has none, the
   * value that is returned fails for each row that gets to it.
   *
   * @param older whether it is in a view from before columns had collations, which must go on
   *     working
   */
  Expr note(Expression written, Expr value, BooleanSupplier older) {
    noteClauses(written, value.type());
    String stated = named.get(written);
    String ofDomain = written instanceof Expression.Cast ? value.type().collation() : null;
    Expr result = value;
    if (stated != null && !older.getAsBoolean()) {
      result = with(value, Derivation.explicit(stated));
    } else if (ofDomain != null) {
      result = with(value, Derivation.implicit(ofDomain));
    } else if (value.type().kind() == TypeKind.NAME && !(value instanceof Expr.Reference)) {
      result = with(value, ofResult(value.type(), Exprs.children(value)));
    }
    if (allDefault()) {
      return result;
    }
    Derivation input = ofInputs(written);
    if (written instanceof Expression.FunctionCall || written instanceof Expression.SpecialForm) {
      // The value of an aggregate or a NULLIF does not show all its arguments.
      result = with(result, of(result).meet(input).meet(Derivation.DEFAULT));
    }
    // An operand that is not yet a text is cast to one, which has a collation.
    bound.put(
        written,
        result.type().equals(SqlType.TEXT) ? of(result) : of(result).meet(Derivation.DEFAULT));
    return input.isKnown() || !needsOne(written) ? result : failing(result);
  }

  /** For an operation whose operands have been bound. */
  private Derivation ofInputs(Expression operation) {
    return operandsOf(operation).stream()
        .map(operand -> bound.getOrDefault(operand, Derivation.DEFAULT))
        .reduce(Derivation::meet)
        .orElse(Derivation.DEFAULT);
  }

  /**
   * The function to call in place of one that picks the greatest or least of its values. Without a
   * collation that works as long as there is only one.
   */
  String picking(String function, Expression written) {
    return allDefault() || ofInputs(written).isKnown()
        ? function
        : switch (function) {
          case "greatest", "least" -> "pg_only_value";
          case "max", "min" -> "pg_only_row";
          default -> function;
        };
  }

  /** A value that is compared under this collation. Without one, it fails for each row. */
  static Expr comparedUnder(Derivation collation, Expr value) {
    return collation.isKnown() ? value : failing(value);
  }

  private static Expr failing(Expr value) {
    return new Expr.Call(
        Functions.scalar("pg_without_collation", List.of(value.type())), List.of(value));
  }

  private static List<Expression> operandsOf(Expression operation) {
    return switch (operation) {
      case Expression.Infix infix -> List.of(infix.left(), infix.right());
      case Expression.IsDistinct test -> List.of(test.left(), test.right());
      case Expression.Between test -> List.of(test.value(), test.low(), test.high());
      case Expression.In in ->
          Stream.concat(Stream.of(in.value()), in.candidates().stream()).toList();
      case Expression.QuantifiedArray test -> List.of(test.value(), test.array());
      case Expression.SpecialForm form -> form.arguments();
      case Expression.FunctionCall call when call.withinGroup() ->
          call.order().stream().map(Query.Ordering::value).toList();
      case Expression.FunctionCall call -> call.arguments();
      default -> List.of();
    };
  }

  private static boolean needsOne(Expression operation) {
    return switch (operation) {
      case Expression.Infix infix ->
          ComparisonBinder.comparison(infix.operator()) != null
              || MATCHING.contains(infix.operator());
      case Expression.SpecialForm form -> form.form() == Expression.Form.NULLIF;
      case Expression.FunctionCall call ->
          COMPARING.contains(call.name().name()) || call.name().name().startsWith("regexp_");
      default -> true;
    };
  }

  private void noteClauses(Expression written, SqlType type) {
    if (written instanceof Expression.Collate collate) {
      named.put(collate, collate.collation());
    } else if (!named.isEmpty()) {
      String collation = ofOperands(written);
      if (collation != null && Types.category(type.element()) == 'S') {
        named.put(written, collation);
      }
    }
  }

  /** Checks the columns of rows that are compared, or put one above another. */
  void requireOneInEachColumn(List<List<Expression>> rows) {
    if (!named.isEmpty() && rows.stream().map(List::size).distinct().count() == 1) {
      for (int i = 0; i < rows.getFirst().size(); i++) {
        int column = i;
        common(rows.stream().map(row -> row.get(column)).toList());
      }
    }
  }

  private @Nullable String ofOperands(Expression operation) {
    return switch (operation) {
      case Expression.Infix infix -> compared(infix.left(), List.of(infix.right()));
      case Expression.IsDistinct test -> compared(test.left(), List.of(test.right()));
      case Expression.Between test -> compared(test.value(), List.of(test.low(), test.high()));
      case Expression.In in -> {
        // Those that read no column are made into one array.
        common(
            in.candidates().stream()
                .filter(each ->
                    Spelling.parts(each).stream()
                        .noneMatch(Expression.ColumnName.class::isInstance))
                .toList());
        yield compared(in.value(), in.candidates());
      }
      case Expression.QuantifiedArray test -> compared(test.value(), List.of(test.array()));
      case Expression.SpecialForm form when form.form() != Expression.Form.GROUPING ->
          common(form.arguments());
      case Expression.ArrayOf array -> common(array.elements());
      // A constructor under a cast is not bound by itself.
      case Expression.Cast(Expression.ArrayOf array, var _, var _) -> common(array.elements());
      case Expression.Cast cast -> named.get(cast.operand());
      case Expression.Subscript subscript -> named.get(subscript.container());
      case Expression.CaseWhen choice ->
          common(
              Stream.concat(
                      choice.branches().stream().map(Expression.Branch::then),
                      Stream.ofNullable(choice.otherwise()))
                  .toList());
      case Expression.FunctionCall call when call.withinGroup() && call.order().size() == 1 ->
          common(
              Stream.concat(call.arguments().stream(), Stream.of(call.order().getFirst().value()))
                  .toList());
      case Expression.FunctionCall call when !call.withinGroup() -> common(call.arguments());
      default -> null;
    };
  }

  private @Nullable String compared(Expression value, List<Expression> others) {
    String collation = null;
    for (Expression other : others) {
      if (value instanceof Expression.RowOf left && other instanceof Expression.RowOf right) {
        requireOneInEachColumn(List.of(left.fields(), right.fields()));
      }
      collation = common(List.of(value, other));
    }
    return collation;
  }

  private @Nullable String common(List<Expression> operands) {
    String first = null;
    for (Expression operand : operands) {
      String collation =
          named.get(operand instanceof Expression.NamedArgument it ? it.value() : operand);
      if (first == null) {
        first = collation;
      } else if (collation != null && !first.equals(collation)) {
        throw new SqlException(
            SqlState.COLLATION_MISMATCH,
            "collation mismatch between explicit collations \""
                + first
                + "\" and \""
                + collation
                + '"');
      }
    }
    return first;
  }

  /** The type of a column or a domain, which may have a COLLATE clause. */
  public static SqlType checked(SqlType type, @Nullable String collation) {
    if (collation != null) {
      requireText(type);
    }
    return type;
  }

  static void requireText(SqlType type) {
    if (Types.category(type.element()) != 'S') {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + Coercions.name(type));
    }
  }
}
