package turntable.sql.bind;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.PlanningTime;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Routine;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * What is known of an expression in a table's definition.
 *
 * @param columns those that it reads
 * @param immutable whether PostgreSQL takes the row alone to decide its value
 * @param canFail whether some row may make it raise an error
 * @param collated false for a text that is made of columns whose collations differ
 */
public record RowExpression(
    Expr value,
    List<Definition.TableColumn> columns,
    boolean immutable,
    boolean canFail,
    boolean collated) {

  /** Binds a value, or with {@code condition} a boolean. */
  public static RowExpression of(
      Expression written, boolean condition, Relation table, Namespace namespace) {
    Scope scope = Scope.root(new Binding(namespace, List.of())).overRowOf(table).in(Clause.CHECK);
    return of(condition ? scope.condition(written) : scope.typed(written), table, scope);
  }

  /** Binds a stored tree. Each column that it reads has its place in the table as its id. */
  public static Expr overPlaces(StoredTree tree, boolean condition, Definition.Table table) {
    return overPlaces(tree.expression(), condition, new Relation(0, "", "", table));
  }

  /** Whether one stored condition on a table's row provably implies another. */
  public static boolean implies(Expression given, StoredTree wanted, Definition.Table table) {
    return wanted.routines().findAny().isEmpty()
        && wanted.rowTypes().findAny().isEmpty()
        && Implication.holds(
            overPlaces(StoredTree.of(given), true, table), overPlaces(wanted, true, table));
  }

  /** Why a stored index's expressions cannot be bound, or null if they can. */
  public static @Nullable SqlException refusalOf(Definition.Index index, Definition.Table table) {
    try {
      index.parts().stream()
          .flatMap(part -> Stream.ofNullable(part.expression()))
          .forEach(tree -> overPlaces(tree, false, table));
      Stream.ofNullable(index.where()).forEach(tree -> overPlaces(tree, true, table));
      return null;
    } catch (SqlException refusal) {
      if (!refusal.state().code().matches("(0A|42).*")) {
        // It may bind at the next try.
        throw refusal;
      }
      return refusal;
    }
  }

  static Expr overPlaces(Expression written, boolean condition, Relation table) {
    Scope scope =
        Scope.root(
                new Binding(Namespace.ofTypes(WriteTarget.definition(table).columns()), List.of()))
            .overRowOf(table)
            .in(Clause.CHECK);
    List<Expr> row = Field.values(scope.ranges().getFirst().fields());
    return Exprs.rewrite(
        condition ? scope.condition(written) : scope.typed(written),
        node ->
            node instanceof Expr.Reference
                ? new Expr.Reference(new Column(row.indexOf(node), "", node.type()))
                : node);
  }

  /** {@code scope} is {@linkplain Scope#overRowOf over the table's row}. */
  static RowExpression of(Expr value, Relation table, Scope scope) {
    List<Expr> row = Field.values(scope.ranges().getFirst().fields());
    List<Definition.TableColumn> columns = WriteTarget.definition(table).columns();
    return new RowExpression(
        value,
        Exprs.freeColumns(value).stream()
            .map(column -> columns.get(row.indexOf(new Expr.Reference(column))))
            .toList(),
        !anyCall(value, function -> !isImmutable(function) && !isAgeOfInstants(function)),
        anyCall(value, function -> !function.isTotal()),
        scope.binding().collations().of(value).isKnown());
  }

  private static boolean isImmutable(ScalarFunction function) {
    if (function.body() instanceof RoutineCall call) {
      return call.routine().traits().volatility() == Routine.Volatility.IMMUTABLE;
    }
    return PlanningTime.computes(function) || function.name().equals(DomainCast.NAME);
  }

  /** PostgreSQL marks it immutable, although the time zone can change its value. */
  private static boolean isAgeOfInstants(ScalarFunction function) {
    return function.name().equals("age") && function.parameters().size() == 2;
  }

  /**
   * Whether a stored expression has the same value for a row in every session, and at any time.
   * Earlier releases stored indexes that do not.
   */
  public static boolean isFixed(Expr value) {
    return !anyCall(value, function -> !isImmutable(function))
        && !Exprs.any(value, RowExpression::isOpenLiteral);
  }

  private static boolean isOpenLiteral(Expr node) {
    return node instanceof Expr.Call(var function, var arguments)
        && function.parameters().equals(List.of(SqlType.UNKNOWN))
        && arguments.getFirst() instanceof Expr.Constant literal
        && readsSession(
            session -> function.body().apply(new @Nullable Object[] {literal.value()}, session));
  }

  /** Whether the reading of a literal depends on the zone, the clock or the catalogs. */
  public static boolean readsSession(Function<Environment, @Nullable Object> read) {
    try {
      return !Objects.equals(
          read.apply(FixedZone.UTC),
          read.apply(new FixedZone(FixedZone.UTC, ZoneOffset.ofHours(1))));
    } catch (SqlException _) {
      // It asked for the clock or the catalogs.
      return true;
    }
  }

  /** The reading of a literal is no call, since {@link Resolver} fixes its value. */
  private static boolean anyCall(Expr value, Predicate<ScalarFunction> test) {
    return Exprs.any(
        value,
        node ->
            node instanceof Expr.Call(var function, var _)
                && !function.parameters().equals(List.of(SqlType.UNKNOWN))
                && test.test(function));
  }
}
