package turntable.sql.syntax;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * A scalar expression. The standard's special call forms, such as EXTRACT and TRIM, arrive as plain
 * calls.
 */
public sealed interface Expression {
  int position();

  enum LiteralKind {
    NULL,
    BOOLEAN,
    NUMBER,
    STRING
  }

  /**
   * A constant. A number's text may start with a minus sign; a string's text has its escapes
   * resolved.
   */
  record Literal(LiteralKind kind, String text, int position) implements Expression {
    /** The type of a number: the first of integer, bigint and numeric that holds it. */
    public static SqlType numberType(String text) {
      if (text.indexOf('.') >= 0 || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
        return SqlType.NUMERIC;
      }
      try {
        long value = Long.parseLong(text);
        return value == (int) value ? SqlType.INT4 : SqlType.INT8;
      } catch (NumberFormatException _) {
        return SqlType.NUMERIC;
      }
    }
  }

  /** {@code $number}, counted from one. */
  record Placeholder(int number, int position) implements Expression {}

  /** A column, or a whole row, after up to two qualifiers. */
  record ColumnName(List<String> parts, int position) implements Expression {}

  /**
   * In a stored tree, a column or a whole row.
   *
   * @param range the {@link Outline#number} of an item of FROM, or {@link #OWN_ROW}
   * @param column a stored relation's column by its id, any other by its place from one, or {@link
   *     #WHOLE}
   * @param part which of the values of the functions in FROM it is, or is a field of
   */
  record ColumnId(int range, int column, int part) implements Stored {
    /** The row of the table that a check, an index or a generated column belongs to. */
    public static final int OWN_ROW = 0;

    /** The rows of VALUES, to its ORDER BY. */
    public static final int VALUES = -1;

    public static final int WHOLE = 0;

    /** The {@code tableoid} of a system view. */
    public static final int TABLE_OID = -1;

    public static ColumnId own(int column) {
      return new ColumnId(OWN_ROW, column, 0);
    }
  }

  /**
   * In a stored tree, a field of a record.
   *
   * @param column its id in {@code relation}; or if that is 0, its place from one
   * @param name what it was called when the tree was stored
   */
  record FieldId(Expression row, int column, String name, long relation) implements Stored {}

  /**
   * In a stored tree, a constant whose text could be read otherwise by another session or at
   * another time.
   *
   * @param type the oid of a built-in type, of an enum, or of an array of those
   * @param value its text in UTC, with ranks for an enum's labels and ids for the names of objects
   */
  record Constant(long type, String value) implements Stored {
    public static Constant ofRelation(long oid) {
      return new Constant(Types.oid(SqlType.of(TypeKind.REGCLASS)), Long.toString(oid));
    }

    /** The oid that it holds, if it is one regclass or regtype as asked; else 0. */
    public long names(TypeKind kind) {
      return type == Types.oid(SqlType.of(kind)) ? Long.parseLong(value) : 0;
    }
  }

  /** A node that no text gives, and that so has no position. */
  sealed interface Stored extends Expression {
    @Override
    default int position() {
      return 0;
    }
  }

  /** {@code *} or {@code qualifier.*}. */
  record Star(List<String> qualifier, int position) implements Expression {}

  /** The keyword DEFAULT in place of a value. */
  record Default(int position) implements Expression {}

  /** An infix operator. LIKE and its relatives arrive as their operators, such as {@code ~~}. */
  record Infix(String operator, Expression left, Expression right, int position)
      implements Expression {}

  record Prefix(String operator, Expression operand, int position) implements Expression {}

  /** A whole run of ANDs or of ORs. */
  record Junction(boolean and, List<Expression> terms, int position) implements Expression {}

  /** In an index, a call of a stored function with the expression that storage computes for it. */
  record Inlined(FunctionCall call, Expression body, int position) implements Expression {}

  record Negation(Expression operand, int position) implements Expression {}

  enum Tested {
    NULL,
    TRUE,
    FALSE,
    UNKNOWN
  }

  record Is(Expression operand, Tested tested, boolean negated, int position)
      implements Expression {}

  record IsDistinct(Expression left, Expression right, boolean negated, int position)
      implements Expression {}

  record Between(
      Expression value,
      Expression low,
      Expression high,
      boolean symmetric,
      boolean negated,
      int position)
      implements Expression {}

  record In(Expression value, List<Expression> candidates, boolean negated, int position)
      implements Expression {}

  /** {@code value operator ANY (array)}, or ALL. */
  record QuantifiedArray(
      String operator, boolean all, Expression value, Expression array, int position)
      implements Expression {}

  /** {@code value operator ANY (query)}, or ALL. IN is {@code = ANY}. */
  record QuantifiedQuery(String operator, boolean all, Expression value, Query query, int position)
      implements Expression {}

  record Subquery(Query query, int position) implements Expression {}

  record ExistsQuery(Query query, int position) implements Expression {}

  record ArrayQuery(Query query, int position) implements Expression {}

  record ArrayOf(List<Expression> elements, int position) implements Expression {}

  record RowOf(List<Expression> fields, int position) implements Expression {}

  /** {@code container[a][b:c]}, with one dimension for each pair of brackets. */
  record Subscript(Expression container, List<Dimension> dimensions, int position)
      implements Expression {}

  /** A plain index is an upper end that is no slice. An end of a slice may be left out. */
  record Dimension(@Nullable Expression lower, @Nullable Expression upper, boolean slice) {}

  /** {@code (row).field}, or {@code (row).*} when the field is null. */
  record FieldOf(Expression row, @Nullable String field, int position) implements Expression {}

  record Cast(Expression operand, TypeName type, int position) implements Expression {}

  record Collate(Expression operand, String collation, int position) implements Expression {
    private static final Set<String> BYTE_ORDER = Set.of("default", "C", "POSIX", "ucs_basic");

    /** Refuses a collation that does not order by bytes, as ours does. */
    public static void requireByteOrder(String collation, int position) {
      if (!BYTE_ORDER.contains(collation)) {
        throw SqlException.unsupported("collation \"" + collation + '"').at(position);
      }
    }
  }

  record CaseWhen(
      @Nullable Expression operand,
      List<Branch> branches,
      @Nullable Expression otherwise,
      int position)
      implements Expression {}

  record Branch(Expression when, Expression then) {}

  enum Form {
    COALESCE,
    NULLIF,
    GREATEST,
    LEAST,
    GROUPING
  }

  /** Something that looks like a call but has typing rules of its own. */
  record SpecialForm(Form form, List<Expression> arguments, int position) implements Expression {}

  /**
   * An argument written as {@code name => value}, or with an empty name as {@code VARIADIC value}.
   */
  record NamedArgument(String name, Expression value, int position) implements Expression {
    /** Any argument, without its name. */
    public static Expression valueOf(Expression argument) {
      return argument instanceof NamedArgument named ? valueOf(named.value) : argument;
    }

    /** Casts any argument, under its name. */
    public static Expression cast(Expression argument, TypeName type) {
      return argument instanceof NamedArgument named
          ? new NamedArgument(named.name, cast(named.value, type), 0)
          : new Cast(argument, type, 0);
    }

    public boolean isVariadic() {
      return name.isEmpty();
    }
  }

  /**
   * A call of a plain, aggregate, window or set-returning function.
   *
   * @param withinGroup whether {@code order} was written as WITHIN GROUP
   */
  record FunctionCall(
      QualifiedName name,
      List<Expression> arguments,
      boolean star,
      boolean distinct,
      List<Query.Ordering> order,
      boolean withinGroup,
      @Nullable Expression filter,
      @Nullable WindowSpec over)
      implements Expression {
    /** A call of a built-in function with no clauses. */
    public static FunctionCall of(String name, List<Expression> arguments, int position) {
      return new FunctionCall(
          new QualifiedName("pg_catalog", name, position),
          arguments,
          false,
          false,
          List.of(),
          false,
          null,
          null);
    }

    public FunctionCall with(QualifiedName other, List<Expression> given) {
      return new FunctionCall(other, given, star, distinct, order, withinGroup, filter, over);
    }

    @Override
    public int position() {
      return name.position();
    }
  }
}
