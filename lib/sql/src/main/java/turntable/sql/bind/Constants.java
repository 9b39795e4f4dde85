package turntable.sql.bind;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.Casts;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Expression;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Turns the literals that sessions could read differently into {@link Expression.Constant}s, and
 * back.
 */
public final class Constants {
  /** Gives the value of a string of some type, or null if it is to be read anew at each use. */
  public interface Reader {
    @Nullable Object read(String text, SqlType type);
  }

  private static final Set<TypeKind> NAMING =
      Set.of(
          TypeKind.REGCLASS,
          TypeKind.REGTYPE,
          TypeKind.REGNAMESPACE,
          TypeKind.REGPROC,
          TypeKind.REGPROCEDURE);

  private Constants() {}

  /** Whether its value rests on the zone, the clock, or names that can change. */
  static boolean isNeededFor(String text, SqlType type) {
    return type.kind() == TypeKind.ENUM
        || Casts.literalVolatility(text, type) != ScalarFunction.Volatility.IMMUTABLE;
  }

  static Expression.Constant of(Object value, SqlType type) {
    SqlType held = NAMING.contains(type.kind()) ? shapedAs(type, SqlType.OID) : ranked(type);
    return new Expression.Constant(
        Integer.toUnsignedLong(Types.oid(type)), Types.codec(held).toText(value, FixedZone.UTC));
  }

  private static SqlType ranked(SqlType type) {
    return type.kind() == TypeKind.ENUM ? shapedAs(type, SqlType.INT8) : type;
  }

  private static SqlType shapedAs(SqlType type, SqlType element) {
    return type.array() ? element.asArray() : element;
  }

  public static SqlType typeOf(Expression.Constant constant, Namespace namespace) {
    return RoutineTypes.resolve(constant.type(), namespace);
  }

  /** A string that any session reads as it, given its type. */
  public static String textOf(Expression.Constant constant, SqlType type) {
    return type.kind() == TypeKind.ENUM
        ? Types.codec(type).toText(ranks(constant, type), FixedZone.UTC)
        : constant.value();
  }

  private static Object ranks(Expression.Constant constant, SqlType type) {
    return Types.codec(ranked(type)).fromText(constant.value(), FixedZone.UTC);
  }

  static Expr bind(Expression.Constant constant, Binding binding) {
    SqlType type = typeOf(constant, binding.slots().namespace());
    TypeNames.dependOn(type, binding, true);
    return type.kind() == TypeKind.ENUM
        ? new Expr.Constant(ranks(constant, type), type)
        : Coercions.exact(binding, new Expr.Constant(constant.value(), SqlType.UNKNOWN), type);
  }
}
