package turntable.proxy.drift;

import static turntable.proxy.drift.Calls.call;
import static turntable.proxy.drift.Calls.cast;
import static turntable.proxy.drift.Calls.integer;
import static turntable.proxy.drift.Calls.operator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.kernel.eval.Compiler;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * Replaces each volatile call by a hash of its place in the statement and of its row. The values
 * then differ as real ones do, and are the same on both engines, in whatever order those ask.
 */
final class MadeUpDraws {
  /** Equal values of these types have equal text, so the engines cannot rightly differ in it. */
  private static final Set<TypeKind> EXACT =
      Set.of(
          TypeKind.BOOL,
          TypeKind.INT2,
          TypeKind.INT4,
          TypeKind.INT8,
          TypeKind.TEXT,
          TypeKind.VARCHAR,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.UUID);

  /** Enough to tell rows apart, and far below a function's most arguments. */
  private static final int MAX_COLUMNS = 16;

  /** Few enough to fit any integer column. */
  private static final long SEQUENCE_VALUES = 1 << 10;

  private static final long FRACTIONS = 1 << 20;

  private final Map<Expr, Integer> firstPlaces = new HashMap<>();
  private final Map<Expr, Integer> draws = new HashMap<>();
  private int places;

  private MadeUpDraws() {}

  static Plan in(Plan query) {
    return new MadeUpDraws().replace(query);
  }

  private Plan replace(Plan node) {
    List<Column> row =
        node instanceof Plan.Limit || node instanceof Plan.Window
            ? List.of()
            : Plans.children(node).stream()
                .flatMap(input -> input.output().stream())
                .filter(column -> !column.type().array() && EXACT.contains(column.type().kind()))
                .limit(MAX_COLUMNS)
                .toList();
    return Plans.mapExpressions(Plans.mapChildren(node, this::replace), expr -> replace(expr, row));
  }

  private Expr replace(Expr written, List<Column> row) {
    Expr expr =
        Exprs.mapSubquery(Exprs.mapChildren(written, child -> replace(child, row)), this::replace);
    if (!Compiler.isVolatile(expr)) {
      return expr;
    }
    Expr seed = seed(++places, row);
    return switch (expr.type().kind()) {
      case FLOAT8 -> fraction(seed);
      // A row's draws from one sequence follow each other.
      case INT8 ->
          cast(
              operator(
                  "+",
                  below(SEQUENCE_VALUES, seed(firstPlaces.computeIfAbsent(expr, _ -> places), row)),
                  integer(draws.merge(expr, 1, Integer::sum))),
              SqlType.INT8);
      case UUID -> cast(call("md5", List.of(seed)), expr.type());
      case TIMESTAMPTZ ->
          call(
              "to_timestamp",
              List.of(
                  operator(
                      "+",
                      fraction(seed),
                      new Expr.Constant(Witnesses.TIME / 1e6, SqlType.FLOAT8))));
      default -> expr;
    };
  }

  private static Expr seed(int place, List<Column> row) {
    List<Expr> parts = new ArrayList<>(Exprs.references(row));
    parts.addFirst(new Expr.Constant(place + ":", SqlType.TEXT));
    return call("concat", parts);
  }

  private static Expr fraction(Expr seed) {
    return operator(
        "/",
        cast(below(FRACTIONS, seed), SqlType.FLOAT8),
        new Expr.Constant((double) FRACTIONS, SqlType.FLOAT8));
  }

  private static Expr below(long powerOfTwo, Expr seed) {
    return operator("&", call("hashtext", List.of(seed)), integer(powerOfTwo - 1));
  }
}
