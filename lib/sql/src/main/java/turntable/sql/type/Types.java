package turntable.sql.type;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/** The catalog of types: their object ids, names and codecs. */
public final class Types {
  /** The most characters that varchar(n) can declare. */
  private static final int MAX_DECLARED_LENGTH = 10_485_760;

  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_SECOND_DIGITS = 6;
  private static final int INT2VECTOR_OID = 22;
  private static final int OIDVECTOR_OID = 30;
  private static final int JSONPATH_OID = 4072;
  private static final int REFCURSOR_OID = 1790;

  private record Facts(int oid, int arrayOid, int length, char category, String displayName) {}

  private static final List<Facts> FACTS =
      Stream.of(TypeKind.values()).map(Types::describe).toList();
  private static final List<TypeCodec> PLAIN_CODECS =
      Stream.of(TypeKind.values()).map(kind -> newCodec(SqlType.of(kind))).toList();
  private static final List<SqlType> ALL = listAll();
  private static final Map<Integer, SqlType> BY_OID =
      ALL.stream().collect(Collectors.toUnmodifiableMap(Types::oid, type -> type));
  private static final Map<String, SqlType> BY_NAME = indexNames();
  private static final Set<String> KNOWN_BUT_MISSING =
      Set.of(
          "money",
          "cidr",
          "macaddr",
          "macaddr8",
          "xml",
          "point",
          "line",
          "lseg",
          "box",
          "path",
          "polygon",
          "circle",
          "tsvector",
          "tsquery",
          "jsonpath",
          "int4range",
          "int8range",
          "numrange",
          "daterange",
          "tsrange",
          "tstzrange",
          "pg_lsn",
          "tid",
          "xid",
          "regrole",
          "regoper",
          "regoperator",
          "regconfig",
          "cid",
          "pg_node_tree",
          "pg_ndistinct",
          "pg_dependencies",
          "pg_mcv_list",
          "xid8",
          "aclitem",
          "regcollation",
          "gtsvector",
          "regdictionary",
          "txid_snapshot",
          "pg_snapshot",
          "int4multirange",
          "int8multirange",
          "nummultirange",
          "tsmultirange",
          "tstzmultirange",
          "datemultirange",
          "cstring");

  private static final Pattern PSEUDO_TYPES =
      Pattern.compile(
          "(event_)?trigger|internal|pg_ddl_command|(language|fdw|index_am|table_am|tsm)_handler"
              + "|any(element|enum|compatible)?|any(compatible)?((non)?array|(multi)?range)");

  private Types() {}

  public static TypeCodec codec(SqlType type) {
    if (type.array()) {
      return new ArrayCodec(type, codec(type.element()), oid(type.element()));
    }
    if (type.equals(SqlType.JSONPATH)) {
      return new JsonPathCodec();
    }
    if (type.named() instanceof NamedType.Row row) {
      return new RecordCodec(row);
    }
    return type.hasModifier() || type.kind() == TypeKind.ENUM
        ? newCodec(type.plain())
        : PLAIN_CODECS.get(type.kind().ordinal());
  }

  /** Every type, without modifiers. */
  public static List<SqlType> all() {
    return ALL;
  }

  public static int oid(SqlType type) {
    if (type.named() != null) {
      return (int)
          (type.array() && !type.isDomain() ? type.named().arrayOid() : type.named().oid());
    }
    if (type.isVector()) {
      return type.kind() == TypeKind.INT2 ? INT2VECTOR_OID : OIDVECTOR_OID;
    }
    if (type.equals(SqlType.JSONPATH)) {
      return JSONPATH_OID;
    }
    if (type.equals(SqlType.REFCURSOR)) {
      return REFCURSOR_OID;
    }
    return type.array() ? facts(type).arrayOid() : facts(type).oid();
  }

  public static @Nullable SqlType ofOid(int oid) {
    return BY_OID.get(oid);
  }

  public static @Nullable SqlType ofParameterOid(int oid) {
    return oid == JSONPATH_OID ? SqlType.JSONPATH : ofOid(oid);
  }

  /** The size in bytes that RowDescription reports; negative when it varies. */
  public static int length(SqlType type) {
    return type.array() ? -1 : facts(type).length();
  }

  /** PostgreSQL's typcategory, which steers implicit conversion. */
  public static char category(SqlType type) {
    return type.array()
        ? 'A'
        : type.named() instanceof NamedType.Row ? 'C' : facts(type).category();
  }

  /** Whether ambiguous calls lean toward this type within its category. */
  public static boolean isPreferred(SqlType type) {
    return !type.array()
        && switch (type.kind()) {
          case BOOL, FLOAT8, OID, TEXT, TIMESTAMPTZ, INTERVAL, INET, VARBIT -> true;
          default -> false;
        };
  }

  /** The name in pg_type, such as {@code int4} or {@code _text}. */
  public static String catalogName(SqlType type) {
    String name = type.kind().name().toLowerCase(Locale.ROOT);
    if (type.isVector()) {
      return name + "vector";
    }
    if (type.equals(SqlType.REFCURSOR)) {
      return "refcursor";
    }
    return type.array() ? "_" + name : name;
  }

  /** The type at which a string is read for a place of this type. An interval's fields count. */
  public static SqlType ofLiteral(SqlType place) {
    return place.kind() == TypeKind.INTERVAL && !place.array() ? place.plain() : place.unmodified();
  }

  /** The name as format_type gives it, such as {@code character varying(20)[]}. */
  public static String displayName(SqlType type) {
    if (type.isVector() || type.equals(SqlType.REFCURSOR)) {
      return catalogName(type);
    }
    if (type.array() && !type.isDomain()) {
      return displayName(type.element()) + "[]";
    }
    if (type.named() != null) {
      return Identifiers.quote(type.named().name());
    }
    String name = facts(type).displayName();
    if (!type.hasModifier()) {
      return name;
    }
    return switch (type.kind()) {
      case NUMERIC -> name + "(" + type.precision() + "," + type.scale() + ")";
      case VARCHAR, BPCHAR -> name + "(" + type.length() + ")";
      case TIME, TIMESTAMP, TIMESTAMPTZ -> name.replaceFirst(" ", "(" + type.typmod() + ") ");
      case BIT, VARBIT -> name + "(" + type.typmod() + ")";
      case INTERVAL -> name + IntervalModifier.of(type.typmod());
      default -> name;
    };
  }

  /** A name that means this type in every session. */
  public static String sqlName(SqlType type) {
    return type.named() instanceof NamedType.Declared declared
        ? Identifiers.quote(declared.schema()) + "." + displayName(type)
        : displayName(type);
  }

  /** As {@link #sqlName}, without a modifier. A bare "character" would have a length of one. */
  public static String sqlNameOfAnyLength(SqlType type) {
    return type.named() == null ? exactName(type.unmodified()) : sqlName(type.unmodified());
  }

  /** As {@link #displayName}, but for the names that would imply a length which the type lacks. */
  public static String exactName(SqlType type) {
    String suffix = type.array() ? "[]" : "";
    return type.element().equals(SqlType.of(TypeKind.BPCHAR))
        ? "bpchar" + suffix
        : type.element().equals(SqlType.of(TypeKind.BIT)) ? "\"bit\"" + suffix : displayName(type);
  }

  /** The modifier as the catalogs show it. That of a domain's base belongs to the domain. */
  public static int modifier(SqlType type) {
    return type.named() == null ? Math.max(-1, type.typmod()) : -1;
  }

  /** Whether PostgreSQL has a built-in type of this name. */
  public static boolean isBuiltIn(String name) {
    return exists(name) || KNOWN_BUT_MISSING.contains(name);
  }

  /** Finds a type by its name in pg_type or in SQL, and applies the numbers written after it. */
  public static SqlType named(String name, List<Integer> modifiers) {
    SqlType type = BY_NAME.get(name);
    if (type == null) {
      throw KNOWN_BUT_MISSING.contains(name.startsWith("_") ? name.substring(1) : name)
              || PSEUDO_TYPES.matcher(name).matches()
          ? SqlException.unsupported("type " + name)
          : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
    }
    if (modifiers.isEmpty()) {
      return name.equals("character") ? SqlType.ofLength(TypeKind.BPCHAR, 1) : type;
    }
    SqlType modified = modify(type.element(), modifiers);
    return type.array() ? modified.asArray() : modified;
  }

  public static boolean exists(String name) {
    return BY_NAME.containsKey(name);
  }

  private static SqlType modify(SqlType type, List<Integer> modifiers) {
    int first = modifiers.getFirst();
    if (modifiers.size() > (type.kind() == TypeKind.NUMERIC ? 2 : 1)) {
      throw invalidModifier("invalid type modifier");
    }
    return switch (type.kind()) {
      case NUMERIC -> numeric(first, modifiers.size() > 1 ? modifiers.get(1) : 0);
      case TIMETZ -> throw SqlException.unsupported("a precision for time with time zone");
      case VARCHAR, BPCHAR, BIT, VARBIT -> {
        String subject =
            "length for type " + (type.kind() == TypeKind.BPCHAR ? "char" : catalogName(type));
        if (first < 1) {
          throw invalidModifier(subject + " must be at least 1");
        }
        if (first > MAX_DECLARED_LENGTH) {
          throw invalidModifier(subject + " cannot exceed " + MAX_DECLARED_LENGTH);
        }
        yield BitCodec.holds(type.kind())
            ? new SqlType(type.kind(), first, false)
            : SqlType.ofLength(type.kind(), first);
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> {
        if (first < 0) {
          throw invalidModifier("precision must not be negative");
        }
        int digits = Math.min(first, MAX_SECOND_DIGITS);
        yield type.kind() == TypeKind.INTERVAL
            ? IntervalModifier.type("", digits)
            : new SqlType(type.kind(), digits, false);
      }
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "type modifier is not allowed for type \"" + catalogName(type) + "\"");
    };
  }

  private static SqlType numeric(int precision, int scale) {
    if (precision < 1 || precision > MAX_NUMERIC_PRECISION) {
      throw invalidModifier("NUMERIC precision " + precision + " must be between 1 and 1000");
    }
    if (Math.abs(scale) > MAX_NUMERIC_PRECISION) {
      throw invalidModifier("NUMERIC scale " + scale + " must be between -1000 and 1000");
    }
    if (scale < 0) {
      throw SqlException.unsupported("a negative numeric scale");
    }
    return SqlType.numeric(precision, scale);
  }

  private static SqlException invalidModifier(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  private static Facts facts(SqlType type) {
    return FACTS.get(type.kind().ordinal());
  }

  private static Facts describe(TypeKind kind) {
    return switch (kind) {
      case BOOL -> new Facts(16, 1000, 1, 'B', "boolean");
      case INT2 -> new Facts(21, 1005, 2, 'N', "smallint");
      case INT4 -> new Facts(23, 1007, 4, 'N', "integer");
      case INT8 -> new Facts(20, 1016, 8, 'N', "bigint");
      case FLOAT4 -> new Facts(700, 1021, 4, 'N', "real");
      case FLOAT8 -> new Facts(701, 1022, 8, 'N', "double precision");
      case NUMERIC -> new Facts(1700, 1231, -1, 'N', "numeric");
      case TEXT -> new Facts(25, 1009, -1, 'S', "text");
      case VARCHAR -> new Facts(1043, 1015, -1, 'S', "character varying");
      case BPCHAR -> new Facts(1042, 1014, -1, 'S', "character");
      case NAME -> new Facts(19, 1003, 64, 'S', "name");
      case CHAR -> new Facts(18, 1002, 1, 'Z', "\"char\"");
      case BYTEA -> new Facts(17, 1001, -1, 'U', "bytea");
      case DATE -> new Facts(1082, 1182, 4, 'D', "date");
      case TIME -> new Facts(1083, 1183, 8, 'D', "time without time zone");
      case TIMESTAMP -> new Facts(1114, 1115, 8, 'D', "timestamp without time zone");
      case TIMESTAMPTZ -> new Facts(1184, 1185, 8, 'D', "timestamp with time zone");
      case INTERVAL -> new Facts(1186, 1187, 16, 'T', "interval");
      case UUID -> new Facts(2950, 2951, 16, 'U', "uuid");
      case JSON -> new Facts(114, 199, -1, 'U', "json");
      case JSONB -> new Facts(3802, 3807, -1, 'U', "jsonb");
      case OID -> new Facts(26, 1028, 4, 'N', "oid");
      case REGCLASS -> new Facts(2205, 2210, 4, 'N', "regclass");
      case REGTYPE -> new Facts(2206, 2211, 4, 'N', "regtype");
      case REGPROC -> new Facts(24, 1008, 4, 'N', "regproc");
      case REGPROCEDURE -> new Facts(2202, 2207, 4, 'N', "regprocedure");
      case REGNAMESPACE -> new Facts(4089, 4090, 4, 'N', "regnamespace");
      case VOID -> new Facts(2278, 0, 4, 'P', "void");
      case RECORD -> new Facts(2249, 2287, -1, 'P', "record");
      case UNKNOWN -> new Facts(705, 0, -2, 'X', "unknown");
      case TIMETZ -> new Facts(1266, 1270, 12, 'D', "time with time zone");
      case INET -> new Facts(869, 1041, -1, 'I', "inet");
      case BIT -> new Facts(1560, 1561, -1, 'V', "bit");
      case VARBIT -> new Facts(1562, 1563, -1, 'V', "bit varying");
      case ENUM -> new Facts(3500, 0, 4, 'E', "anyenum");
    };
  }

  private static TypeCodec newCodec(SqlType type) {
    return switch (type.kind()) {
      case BOOL -> new BooleanCodec();
      case INT2, INT4, INT8 -> new IntegerCodec(type.kind());
      case FLOAT4, FLOAT8 -> new FloatCodec(type.kind());
      case NUMERIC -> new NumericCodec(type);
      case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN, VOID -> new TextCodec(type);
      case CHAR -> new CharCodec();
      case BYTEA -> new ByteaCodec();
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> new DateTimeCodec(type);
      case INTERVAL -> new IntervalCodec(type);
      case UUID -> new UuidCodec();
      case JSON, JSONB -> new JsonCodec(type.kind());
      case OID, REGCLASS, REGTYPE, REGPROC, REGPROCEDURE, REGNAMESPACE ->
          new ObjectIdCodec(type.kind());
      case RECORD -> new RecordCodec(null);
      case TIMETZ -> new ZonedTimeCodec();
      case INET -> new InetCodec();
      case BIT, VARBIT -> new BitCodec(type);
      case ENUM ->
          new EnumCodec(
              type.named() instanceof NamedType.Enumeration labels
                  ? labels
                  : new NamedType.Enumeration(0, "", "", List.of()));
    };
  }

  private static List<SqlType> listAll() {
    List<SqlType> types =
        new ArrayList<>(List.of(SqlType.INT2VECTOR, SqlType.OIDVECTOR, SqlType.REFCURSOR));
    for (TypeKind kind : EnumSet.complementOf(EnumSet.of(TypeKind.ENUM))) {
      SqlType type = SqlType.of(kind);
      types.add(type);
      if (facts(type).arrayOid() != 0) {
        types.add(type.asArray());
      }
    }
    return List.copyOf(types);
  }

  private static Map<String, SqlType> indexNames() {
    Map<String, SqlType> names = new HashMap<>();
    for (SqlType type : ALL) {
      names.put(catalogName(type), type);
      names.put(displayName(type), type);
    }
    names.putAll(
        Map.of(
            "int",
            SqlType.INT4,
            "decimal",
            SqlType.NUMERIC,
            "dec",
            SqlType.NUMERIC,
            "float",
            SqlType.FLOAT8));
    return Map.copyOf(names);
  }
}
