package turntable.sql.function;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction.Intrinsic;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.BitCodec;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Environment;
import turntable.sql.type.LocalClock;
import turntable.sql.type.NamedType;
import turntable.sql.type.Rising;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Which types convert to which, where, and at which type two others meet. */
public final class Casts {
  /** Where a conversion happens. Each context allows the casts of those before it. */
  public enum Context {
    IMPLICIT,
    ASSIGNMENT,
    EXPLICIT
  }

  /** Equal when the types are, so that two resolutions of one cast are equal. */
  private record Body(SqlType from, SqlType to, Conversions.Conversion conversion)
      implements ScalarFunction.LongBody {
    @Override
    public @Nullable LongUnaryOperator over(
        int varying, @Nullable Object[] arguments, Environment environment) {
      ZoneId zone = from.kind() == TypeKind.TIMESTAMPTZ ? environment.timeZone() : ZoneOffset.UTC;
      if (from.equals(SqlType.DATE)) {
        return to.equals(SqlType.TIMESTAMP) ? DateTimes::midnight : null;
      }
      boolean timestamp = from.kind() == TypeKind.TIMESTAMP || from.kind() == TypeKind.TIMESTAMPTZ;
      LocalClock clock = new LocalClock(zone);
      return timestamp && to.equals(SqlType.DATE)
          ? new Rising(moment -> DateTimes.date(clock.toLocal(moment)), clock::runsEvenly)
          : null;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, Environment environment) {
      return conversion.apply(requireNonNull(arguments[0]), environment);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Body body && from.equals(body.from) && to.equals(body.to);
    }

    @Override
    public int hashCode() {
      return Objects.hash(from, to);
    }
  }

  /** Each converts implicitly to those after it. */
  private static final List<TypeKind> NUMBERS =
      List.of(
          TypeKind.INT2,
          TypeKind.INT4,
          TypeKind.INT8,
          TypeKind.NUMERIC,
          TypeKind.FLOAT4,
          TypeKind.FLOAT8);

  private static final List<TypeKind> MOMENTS =
      List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
  private static final Pattern CLOCK_WORDS =
      Pattern.compile("now|today|tomorrow|yesterday", Pattern.CASE_INSENSITIVE);

  private Casts() {}

  /**
   * The conversion, which also applies the target's modifier, or null if the context allows none.
   * It is named {@code cast}, or {@code assignment_cast} where it refuses text that an explicit
   * cast would truncate.
   */
  public static @Nullable ScalarFunction find(SqlType from, SqlType to, Context context) {
    Context needed = neededContext(from, to);
    if (needed == null || needed.compareTo(context) > 0) {
      return null;
    }
    boolean truncate = context == Context.EXPLICIT;
    String name =
        !truncate && to.hasModifier() && (isString(to.kind()) || BitCodec.holds(to.kind()))
            ? "assignment_cast"
            : "cast";
    Intrinsic intrinsic =
        keepsValue(from.plain(), to.plain())
            ? Intrinsic.IDENTITY
            : isNumber(from) && isNumber(to) ? Intrinsic.CONVERT : Intrinsic.NONE;
    Conversions.Conversion conversion =
        intrinsic == Intrinsic.IDENTITY
            ? (value, _) -> value
            : Conversions.between(from.plain(), to.plain(), truncate);
    return new ScalarFunction(
        name,
        List.of(from),
        to,
        volatility(from, to),
        true,
        intrinsic,
        new Body(from.plain(), to.plain(), conversion));
  }

  /**
   * The type of a CASE, a UNION or the like, named by {@code construct} in errors. It keeps a
   * modifier that all share.
   */
  public static SqlType commonType(List<SqlType> types, String construct) {
    return CommonTypes.require(types, construct);
  }

  /** The type to which both operands of a comparison are cast. */
  public static SqlType comparisonType(String symbol, SqlType left, SqlType right) {
    SqlType common = CommonTypes.forComparison(left, right);
    if (common == null) {
      throw Functions.unresolvedOperator(symbol, List.of(left, right), false);
    }
    return common;
  }

  /** What the value of this literal depends on. */
  public static Volatility literalVolatility(String text, SqlType type) {
    Volatility worst = inputVolatility(type);
    if (type.kind() == TypeKind.TIMETZ) {
      // Without an offset it takes the zone's for today.
      return !type.array() && text.matches("(?s).*[-+zZuU].*") ? Volatility.IMMUTABLE : worst;
    }
    return worst == Volatility.STABLE && !CLOCK_WORDS.matcher(text).find()
        ? outputVolatility(type)
        : worst;
  }

  static boolean isImplicit(SqlType from, SqlType to) {
    return neededContext(from, to) == Context.IMPLICIT;
  }

  private static @Nullable Context neededContext(SqlType from, SqlType to) {
    if (from.kind() == TypeKind.UNKNOWN && !from.array()) {
      return Context.IMPLICIT;
    }
    if (from.kind() == TypeKind.ENUM
        && to.kind() == TypeKind.ENUM
        && !from.plain().equals(to.plain())) {
      return null;
    }
    if (from.named() instanceof NamedType.Row one
        && to.named() instanceof NamedType.Row other
        && one.entryId() != other.entryId()) {
      return null;
    }
    if (from.array() == to.array()) {
      Context direct = neededContext(from.kind(), to.kind());
      if (direct != null) {
        return direct;
      }
    }
    boolean arrays = from.array() && to.array();
    if (isString(to.kind()) && (arrays || !to.array())) {
      return Context.ASSIGNMENT;
    }
    return isString(from.kind()) && (arrays || !from.array()) ? Context.EXPLICIT : null;
  }

  private static @Nullable Context neededContext(TypeKind from, TypeKind to) {
    if (from == to) {
      return Context.IMPLICIT;
    }
    for (List<TypeKind> ladder : List.of(NUMBERS, MOMENTS)) {
      if (ladder.contains(from) && ladder.contains(to)) {
        return implicitIf(ladder.indexOf(from) < ladder.indexOf(to));
      }
    }
    if (isString(from) && isString(to)) {
      return implicitIf(from != TypeKind.NAME || to == TypeKind.TEXT);
    }
    if (BitCodec.holds(to)) {
      boolean number = to == TypeKind.BIT && (from == TypeKind.INT4 || from == TypeKind.INT8);
      return BitCodec.holds(from) ? Context.IMPLICIT : number ? Context.EXPLICIT : null;
    }
    if (isObjectId(to)) {
      boolean byName =
          to == TypeKind.REGCLASS && (from == TypeKind.TEXT || from == TypeKind.VARCHAR);
      return byName
              || isInteger(from)
              || from == TypeKind.OID
              || (isObjectId(from) && to == TypeKind.OID)
          ? Context.IMPLICIT
          : null;
    }
    return switch (from) {
      case OID, REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE ->
          to == TypeKind.INT4 || to == TypeKind.INT8 ? Context.ASSIGNMENT : null;
      case CHAR ->
          to == TypeKind.TEXT ? Context.IMPLICIT : to == TypeKind.INT4 ? Context.EXPLICIT : null;
      case TEXT, VARCHAR, BPCHAR -> to == TypeKind.CHAR ? Context.ASSIGNMENT : null;
      case BIT -> to == TypeKind.INT4 || to == TypeKind.INT8 ? Context.EXPLICIT : null;
      case BOOL -> to == TypeKind.INT4 ? Context.EXPLICIT : null;
      case INT4 -> to == TypeKind.BOOL || to == TypeKind.CHAR ? Context.EXPLICIT : null;
      case TIME -> to == TypeKind.INTERVAL || to == TypeKind.TIMETZ ? Context.IMPLICIT : null;
      case TIMESTAMPTZ -> to == TypeKind.TIME || to == TypeKind.TIMETZ ? Context.ASSIGNMENT : null;
      case TIMESTAMP, TIMETZ, INTERVAL -> to == TypeKind.TIME ? Context.ASSIGNMENT : null;
      case JSON -> to == TypeKind.JSONB ? Context.ASSIGNMENT : null;
      case JSONB ->
          to == TypeKind.JSON
              ? Context.ASSIGNMENT
              : to == TypeKind.BOOL || NUMBERS.contains(to) ? Context.EXPLICIT : null;
      default -> null;
    };
  }

  private static Context implicitIf(boolean widens) {
    return widens ? Context.IMPLICIT : Context.ASSIGNMENT;
  }

  private static boolean keepsValue(SqlType from, SqlType to) {
    if (from.array() != to.array()
        || from.isVector() != to.isVector()
        || (to.hasModifier() && !from.equals(to))) {
      return false;
    }
    TypeKind source = from.kind();
    return source == to.kind()
        || switch (to.kind()) {
          case INT4 -> source == TypeKind.INT2;
          case INT8 -> isInteger(source) || isObjectId(source);
          case FLOAT8 -> source == TypeKind.FLOAT4;
          case TEXT, VARCHAR, BPCHAR -> isTextual(source) && source != TypeKind.BPCHAR;
          default -> isObjectId(source) && isObjectId(to.kind());
        };
  }

  private static Volatility volatility(SqlType from, SqlType to) {
    if (isTextual(from.kind()) || isTextual(to.kind())) {
      return max(outputVolatility(from), inputVolatility(to));
    }
    if (from.kind() == TypeKind.TIME && to.kind() == TypeKind.TIMETZ) {
      return Volatility.STABLE;
    }
    return (from.kind() == TypeKind.TIMESTAMPTZ) != (to.kind() == TypeKind.TIMESTAMPTZ)
        ? Volatility.ZONED
        : Volatility.IMMUTABLE;
  }

  /** What the text of a value depends on. A record may hold a timestamptz. */
  static Volatility outputVolatility(SqlType type) {
    return switch (type.kind()) {
      case TIMESTAMPTZ, INTERVAL, RECORD -> Volatility.ZONED;
      case REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE -> Volatility.SESSION;
      default -> Volatility.IMMUTABLE;
    };
  }

  /** Dates and times read the clock for words such as "now". */
  private static Volatility inputVolatility(SqlType type) {
    if (type.kind() == TypeKind.INTERVAL) {
      return Volatility.IMMUTABLE;
    }
    return Types.category(type.element()) == 'D' ? Volatility.STABLE : outputVolatility(type);
  }

  static Volatility max(Volatility left, Volatility right) {
    return left.compareTo(right) > 0 ? left : right;
  }

  private static boolean isNumber(SqlType type) {
    return !type.array() && NUMBERS.contains(type.kind());
  }

  static boolean isNumber(TypeKind kind) {
    return NUMBERS.contains(kind);
  }

  static boolean isInteger(TypeKind kind) {
    return kind == TypeKind.INT2 || kind == TypeKind.INT4 || kind == TypeKind.INT8;
  }

  static boolean isString(TypeKind kind) {
    return Types.category(SqlType.of(kind)) == 'S';
  }

  static boolean isTextual(TypeKind kind) {
    return isString(kind) || kind == TypeKind.UNKNOWN || kind == TypeKind.CHAR;
  }

  static boolean isObjectId(TypeKind kind) {
    return Types.category(SqlType.of(kind)) == 'N' && !isNumber(kind);
  }
}
