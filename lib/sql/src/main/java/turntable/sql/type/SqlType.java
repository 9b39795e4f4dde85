package turntable.sql.type;

import org.jspecify.annotations.Nullable;
import turntable.net.Since;

/**
 * A type with PostgreSQL's type modifier, which is -1 when there is none.
 *
 * @param named the type of a schema that this is, or is an array of.
 */
public record SqlType(
    TypeKind kind, int typmod, boolean array, @Since(3) @Nullable NamedType named) {
  private static final int HEADER = 4;

  /**
   * Stands in for the modifier of the catalogs' vectors, which are arrays in all but their text.
   */
  private static final int VECTOR = -2;

  public static final SqlType BOOL = of(TypeKind.BOOL);
  public static final SqlType INT2 = of(TypeKind.INT2);
  public static final SqlType INT4 = of(TypeKind.INT4);
  public static final SqlType INT8 = of(TypeKind.INT8);
  public static final SqlType FLOAT8 = of(TypeKind.FLOAT8);
  public static final SqlType NUMERIC = of(TypeKind.NUMERIC);
  public static final SqlType TEXT = of(TypeKind.TEXT);
  public static final SqlType DATE = of(TypeKind.DATE);
  public static final SqlType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final SqlType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final SqlType INTERVAL = of(TypeKind.INTERVAL);
  public static final SqlType UNKNOWN = of(TypeKind.UNKNOWN);

  public static final SqlType OID = of(TypeKind.OID);
  public static final SqlType INT2VECTOR = new SqlType(TypeKind.INT2, VECTOR, true);
  public static final SqlType OIDVECTOR = new SqlType(TypeKind.OID, VECTOR, true);

  public SqlType(TypeKind kind, int typmod, boolean array) {
    this(kind, typmod, array, null);
  }

  public static SqlType of(TypeKind kind) {
    return new SqlType(kind, -1, false);
  }

  public static SqlType numeric(int precision, int scale) {
    return new SqlType(TypeKind.NUMERIC, ((precision << 16) | scale) + HEADER, false);
  }

  /** A varchar(n) or a char(n). */
  public static SqlType ofLength(TypeKind kind, int length) {
    return new SqlType(kind, length + HEADER, false);
  }

  public boolean hasModifier() {
    return typmod >= 0;
  }

  public int precision() {
    return (typmod - HEADER) >> 16;
  }

  public int scale() {
    return (typmod - HEADER) & 0xffff;
  }

  public int length() {
    return typmod - HEADER;
  }

  public SqlType unmodified() {
    return new SqlType(kind, -1, array, named);
  }

  public SqlType element() {
    return new SqlType(kind, isVector() ? -1 : typmod, false, named);
  }

  public boolean isVector() {
    return typmod == VECTOR;
  }

  public SqlType asArray() {
    return new SqlType(kind, typmod, true, named);
  }

  public SqlType withModifier(int modifier) {
    return new SqlType(kind, modifier, array, named);
  }

  public SqlType as(@Nullable NamedType other) {
    return new SqlType(kind, typmod, array, other);
  }

  /** Without a name that changes only what clients are told, and not how values behave. */
  public SqlType plain() {
    return named == null ? this : as(null);
  }
}
