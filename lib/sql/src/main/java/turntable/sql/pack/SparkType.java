package turntable.sql.pack;

import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** A Spark SQL type, and the mapping onto it from PostgreSQL's types. */
public sealed interface SparkType {

  /** The type as Spark SQL spells it. */
  String sql();

  /** The type that describes these values to the kernel. */
  SqlType inMemory();

  /** The carrier of a stored column. */
  static SparkType stored(SqlType type) {
    Decimal decimal = Decimal.holding(type);
    return decimal != null ? decimal : computed(type);
  }

  /** The carrier of a parameter or a pack function's result, where a numeric may be NaN. */
  static SparkType computed(SqlType type) {
    if (type.array()) {
      return new Packed(type.plain().unmodified());
    }
    return switch (type.kind()) {
      case BOOL -> Simple.BOOLEAN;
      case INT2 -> Simple.SMALLINT;
      case INT4 -> Simple.INT;
      case INT8 -> Simple.BIGINT;
      case FLOAT4 -> Simple.FLOAT;
      case FLOAT8 -> Simple.DOUBLE;
      case TEXT, VARCHAR, NAME, UNKNOWN -> Simple.STRING;
      case BYTEA -> Simple.BINARY;
      case DATE -> Simple.DATE;
      case TIMESTAMP -> Simple.TIMESTAMP_NTZ;
      case TIMESTAMPTZ -> Simple.TIMESTAMP;
      default -> new Packed(type.plain().unmodified());
    };
  }

  /** A type without parameters. VOID is that of a bare NULL. */
  enum Simple implements SparkType {
    VOID(TypeKind.UNKNOWN),
    BOOLEAN(TypeKind.BOOL),
    SMALLINT(TypeKind.INT2),
    INT(TypeKind.INT4),
    BIGINT(TypeKind.INT8),
    FLOAT(TypeKind.FLOAT4),
    DOUBLE(TypeKind.FLOAT8),
    STRING(TypeKind.TEXT),
    BINARY(TypeKind.BYTEA),
    DATE(TypeKind.DATE),
    TIMESTAMP_NTZ(TypeKind.TIMESTAMP),
    TIMESTAMP(TypeKind.TIMESTAMPTZ);

    private final TypeKind kind;

    Simple(TypeKind kind) {
      this.kind = kind;
    }

    @Override
    public String sql() {
      return name();
    }

    @Override
    public SqlType inMemory() {
      return SqlType.of(kind);
    }
  }

  default boolean isInteger() {
    return this == Simple.SMALLINT || this == Simple.INT || this == Simple.BIGINT;
  }

  record Decimal(int precision, int scale) implements SparkType {
    public static final int MAX_PRECISION = 38;

    /** The decimal with the same finite values as a numeric(p,s), or null if there is none. */
    public static @Nullable Decimal holding(SqlType type) {
      boolean bounded = type.kind() == TypeKind.NUMERIC && !type.array() && type.hasModifier();
      return bounded ? ofDigits(type.precision() - type.scale(), type.scale()) : null;
    }

    /** The decimal with this many digits before and after the point, or null if there is none. */
    public static @Nullable Decimal ofDigits(int whole, int scale) {
      boolean exists = whole >= 0 && scale >= 0 && whole <= MAX_PRECISION - scale;
      return exists ? new Decimal(Math.max(1, whole + scale), scale) : null;
    }

    public int wholeDigits() {
      return precision - scale;
    }

    @Override
    public String sql() {
      return "DECIMAL(" + precision + "," + scale + ")";
    }

    @Override
    public SqlType inMemory() {
      return SqlType.numeric(precision, scale);
    }
  }

  /**
   * A PostgreSQL type that Spark lacks. Spark can compare, sort, group and join its values with
   * each other, and only the pack can look inside them.
   */
  record Packed(SqlType inMemory) implements SparkType {
    public static final Packed NUMERIC = new Packed(SqlType.NUMERIC);

    @Override
    public String sql() {
      return "STRING COLLATE UTF8_LCASE";
    }
  }
}
