package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Casts.Context;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanningTime;
import turntable.sql.plan.Plans;
import turntable.sql.type.Environment;
import turntable.sql.type.NamedType;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Converts values between types, and gives literals and parameters of unknown type the type that
 * their place calls for.
 */
final class Coercions {
  /**
   * Enough to read a literal whose value depends on no session, and to check one whose value does.
   */
  private static final Environment NO_SESSION =
      new Environment() {
        @Override
        public ZoneId timeZone() {
          return ZoneOffset.UTC;
        }

        @Override
        public long transactionTime() {
          return 0;
        }

        @Override
        public long statementTime() {
          return 0;
        }
      };

  private Coercions() {}

  static String name(SqlType type) {
    return Types.displayName(type.ownUnmodified());
  }

  static boolean isUntyped(Expr value) {
    return value.type().kind() == TypeKind.UNKNOWN;
  }

  static List<SqlType> types(List<Expr> values) {
    List<SqlType> types = new ArrayList<>(values.size());
    values.forEach(value -> types.add(value.type()));
    return types;
  }

  static Expr nullOf(SqlType type) {
    return new Expr.Constant(null, type);
  }

  static Expr int4(long value) {
    return new Expr.Constant(value, SqlType.INT4);
  }

  static Expr typed(Binding binding, Expr value) {
    return isUntyped(value) ? exact(binding, value, SqlType.TEXT) : value;
  }

  /** Converts implicitly to this very type, modifier included. */
  static Expr exact(Binding binding, Expr value, SqlType type) {
    return convert(binding, value, type, Context.IMPLICIT);
  }

  /** Converts an argument, which may keep its own modifier. */
  static Expr argument(Binding binding, Expr value, SqlType type) {
    return (value.type().isVector() ? value.type() : value.type().unmodified())
                .plain()
                .equals(type.plain())
            && !(type.named() instanceof NamedType.Row)
        ? value
        : exact(binding, value, type);
  }

  static List<Expr> arguments(Binding binding, List<Expr> values, List<SqlType> types) {
    List<Expr> converted = new ArrayList<>(values.size());
    for (int i = 0; i < values.size(); i++) {
      converted.add(argument(binding, values.get(i), types.get(i)));
    }
    return converted;
  }

  /** Converts the branches of a CASE or the like to their common type. */
  static List<Expr> unify(Binding binding, List<Expr> values, String construct) {
    SqlType type = Casts.commonType(types(values), construct);
    return Exprs.map(values, value -> exact(binding, value, type));
  }

  static Expr convert(Binding binding, Expr value, SqlType type, Context context) {
    Expr converted = attempt(binding, value, type, context);
    if (converted != null) {
      return converted;
    }
    throw new SqlException(
        SqlState.CANNOT_COERCE, "cannot cast type " + name(value.type()) + " to " + name(type));
  }

  static Expr assign(Binding binding, Expr value, String column, SqlType type) {
    Expr converted = attempt(binding, value, type, Context.ASSIGNMENT);
    if (converted != null) {
      return converted;
    }
    throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "column \""
                + column
                + "\" is of type "
                + name(type)
                + " but expression is of type "
                + name(value.type()))
        .with('H', "You will need to rewrite or cast the expression.")
        // postgres.js prepares the statement again when it sees this routine's name.
        .with('R', "transformAssignedExpr");
  }

  /** Null if the context allows no such conversion. */
  static @Nullable Expr attempt(Binding binding, Expr value, SqlType type, Context context) {
    if (type.named() instanceof NamedType.Domain && !value.type().equals(type)) {
      Expr base =
          isUntyped(value) && value instanceof Expr.Parameter parameter
              ? binding.parameters().infer(parameter.index(), type)
              : attempt(
                  binding,
                  isUntyped(value) && type.array() ? readByFields(binding, value, type) : value,
                  type.plain(),
                  context);
      return base == null ? null : binding.call(DomainCast.to(type), List.of(base));
    }
    if (type.named() instanceof NamedType.Row && !value.type().equals(type)) {
      return value.type().named() instanceof NamedType.Row row
              && row.entryId() == type.named().entryId()
              && value.type().array() == type.array()
          ? RowCasts.relabelled(binding, value, type)
          : RowCasts.attempt(binding, value, type, context);
    }
    Literals.noteConversion(value, type);
    Expr source =
        isUntyped(value) && type.kind() != TypeKind.UNKNOWN
            ? binding.collations().like(value, resolve(binding, value, type))
            : value;
    if (source.type().equals(type)) {
      return source;
    }
    ScalarFunction cast = Casts.find(source.type(), type, context);
    if (cast == null) {
      return null;
    }
    Expr folded =
        source instanceof Expr.Constant(var constant, _) && constant == null
            ? nullOf(cast.result())
            : fold(cast, List.of(source));
    if (folded != null) {
      return binding.collations().like(source, folded);
    }
    Expr call = binding.call(cast, List.of(source));
    boolean onlyDropsModifier =
        !source.type().isDomain() && source.type().unmodified().equals(type);
    return context == Context.IMPLICIT && onlyDropsModifier ? binding.forms().own(call) : call;
  }

  /**
   * Reads a text as COPY would, if the type is an interval with fields, in which a bare number
   * counts the last. Any other text is returned as it is.
   */
  static Expr readByFields(Binding binding, Expr text, SqlType type) {
    return type.kind() == TypeKind.INTERVAL && type.hasModifier()
        ? binding.call(
            requireNonNull(Casts.find(SqlType.UNKNOWN, type.plain(), Context.IMPLICIT)),
            List.of(text))
        : text;
  }

  /**
   * Null unless the arguments are constants other than NULL, and PostgreSQL's planner would call.
   */
  static @Nullable Expr fold(ScalarFunction function, List<Expr> arguments) {
    Object[] values = new Object[arguments.size()];
    for (int i = 0; i < values.length; i++) {
      if (!(arguments.get(i) instanceof Expr.Constant(var value, _)) || value == null) {
        return null;
      }
      values[i] = value;
    }
    if (!PlanningTime.computes(function)) {
      return null;
    }
    try {
      return new Expr.Constant(function.body().apply(values, NO_SESSION), function.result());
    } catch (SqlException _) {
      // The call may sit in a branch that no row takes, so it fails only if it is run.
      return null;
    }
  }

  private static Expr resolve(Binding binding, Expr value, SqlType type) {
    if (value instanceof Expr.Parameter parameter) {
      return binding.parameters().infer(parameter.index(), type.unmodified());
    }
    if (!(value instanceof Expr.Constant constant)) {
      return value;
    }
    if (!(constant.value() instanceof String text)) {
      return nullOf(type);
    }
    // Only an interval's modifier changes how its text is read, and not through an array.
    SqlType input =
        (type.kind() == TypeKind.INTERVAL && !type.array()) || type.isVector()
            ? type
            : type.unmodified();
    ScalarFunction.Volatility volatility = Casts.literalVolatility(text, input);
    Object parsed =
        volatility == ScalarFunction.Volatility.SESSION
            ? null
            : Types.codec(input).fromText(text, NO_SESSION);

    return volatility == ScalarFunction.Volatility.IMMUTABLE
        ? new Expr.Constant(parsed, input)
        : binding.call(
            requireNonNull(Casts.find(SqlType.UNKNOWN, input, Context.IMPLICIT)), List.of(value));
  }

  /**
   * Changes a query's columns, in its last projection if it ends with one, which is the only place
   * where a column can be untyped.
   */
  static Plan mapColumns(Binding binding, Plan query, BiFunction<Integer, Expr, Expr> change) {
    if (query instanceof Plan.With with) {
      return new Plan.With(with.id(), with.definition(), mapColumns(binding, with.input(), change));
    }
    Plan.Project last =
        query instanceof Plan.Project project
            ? project
            : new Plan.Project(query, Plans.passOn(query.output()));
    List<Plan.Assignment> assignments = new ArrayList<>(last.assignments());
    boolean changed = false;
    for (int i = 0; i < assignments.size(); i++) {
      Plan.Assignment old = assignments.get(i);
      Expr value = change.apply(i, old.value());
      if (!value.equals(old.value())) {
        assignments.set(i, binding.assignment(old.column().name(), value));
        changed = true;
      }
    }
    return changed ? new Plan.Project(last.input(), assignments) : query;
  }

  /** Checks that rows can be sorted and grouped by this value. */
  static Expr comparable(Binding binding, Expr value, boolean ordering) {
    requireComparable(value.type(), ordering);
    binding.collations().requireSortable(value, ordering);
    return typed(binding, value);
  }

  static void requireComparable(SqlType type, boolean ordering) {
    TypeKind kind = type.kind();
    if (kind == TypeKind.JSON || kind == TypeKind.VOID) {
      throw new SqlException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an "
              + (ordering ? "ordering" : "equality")
              + " operator for type "
              + name(type));
    }
  }
}
