package turntable.sql.type;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;
import turntable.sql.SqlException;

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

  /** A text that clients know as a jsonpath. Only a parameter has it. */
  public static final SqlType JSONPATH = new SqlType(TypeKind.TEXT, -3, false);

  /** A text that clients know as the name of a cursor. */
  public static final SqlType REFCURSOR = new SqlType(TypeKind.TEXT, -4, false);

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

  /** The type that functions and operators take it for, which is no domain. */
  public SqlType unmodified() {
    return isDomain() ? plain().unmodified() : ownUnmodified();
  }

  /** As {@link #unmodified}, but a domain stays one, and so keeps the modifier of its base. */
  public SqlType ownUnmodified() {
    return named instanceof NamedType.Domain ? this : new SqlType(kind, -1, array, named);
  }

  public SqlType element() {
    return named instanceof NamedType.Domain domain && domain.base().array()
        ? domain.base().element()
        : new SqlType(kind, isVector() ? -1 : typmod, false, named);
  }

  /** False for an array of a domain. */
  public boolean isDomain() {
    return named instanceof NamedType.Domain domain && domain.base().array() == array;
  }

  /**
   * The enum, and the domains over it or over a built-in type, that this is made of; outermost
   * first.
   */
  public List<NamedType.Declared> declared() {
    List<NamedType.Declared> chain = new ArrayList<>();
    for (NamedType each = named;
        each instanceof NamedType.Declared declared;
        each = each instanceof NamedType.Domain domain ? domain.base().named : null) {
      chain.add(declared);
    }
    return chain;
  }

  /** The same type, made of the newer form of a declared one. */
  public SqlType with(NamedType.Declared newer) {
    if (named != null && named.entryId() == newer.entryId()) {
      return as(newer);
    }
    return named instanceof NamedType.Domain domain
        ? as(domain.withBase(domain.base().with(newer)))
        : this;
  }

  /** The collation that its domain states, if any. */
  public @Nullable String collation() {
    return named instanceof NamedType.Domain domain ? domain.collation() : null;
  }

  public boolean isVector() {
    return typmod == VECTOR;
  }

  public SqlType asArray() {
    if (array && isDomain()) {
      throw SqlException.unsupported("an array of a domain over an array");
    }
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
    return switch (named) {
      case null -> this;
      case NamedType.Enumeration _ -> this;
      case NamedType.Row _ -> as(null);
      case NamedType.Domain domain -> as(domain.base().plain().named);
    };
  }
}
