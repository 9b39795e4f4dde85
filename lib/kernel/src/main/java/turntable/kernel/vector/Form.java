package turntable.kernel.vector;

import turntable.sql.type.SqlType;

/** The kind of vector that holds a type's values. */
public enum Form {
  BOOLEANS,
  LONGS,
  DOUBLES,
  /** Decimals when the values allow it, and Boxed otherwise. */
  DECIMALS,
  BOXED;

  public static Form of(SqlType type) {
    if (type.array()) {
      return BOXED;
    }
    return switch (type.kind()) {
      case BOOL -> BOOLEANS;
      case INT2,
          INT4,
          INT8,
          DATE,
          TIME,
          TIMESTAMP,
          TIMESTAMPTZ,
          OID,
          REGCLASS,
          REGTYPE,
          REGPROC,
          REGPROCEDURE,
          REGNAMESPACE,
          ENUM,
          TIMETZ ->
          LONGS;
      case FLOAT4, FLOAT8 -> DOUBLES;
      case NUMERIC -> DECIMALS;
      default -> BOXED;
    };
  }

  public static Form of(Vector vector) {
    return switch (vector) {
      case Vector.Booleans _ -> BOOLEANS;
      case Vector.Longs _ -> LONGS;
      case Vector.Doubles _ -> DOUBLES;
      case Vector.Decimals _ -> DECIMALS;
      case Vector.Boxed _ -> BOXED;
    };
  }
}
