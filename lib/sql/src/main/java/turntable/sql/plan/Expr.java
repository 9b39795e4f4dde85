package turntable.sql.plan;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A typed scalar expression. Values that are compared or merged have the same form in memory and
 * the same order.
 */
public sealed interface Expr {
  SqlType type();

  /** A node whose type is boolean. */
  sealed interface Condition extends Expr {
    @Override
    default SqlType type() {
      return SqlType.BOOL;
    }
  }

  enum Comparison {
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    DISTINCT,
    NOT_DISTINCT;

    /** The comparison that holds with the operands exchanged. */
    public Comparison mirrored() {
      return switch (this) {
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> this;
      };
    }

    /** The comparison that is true where this one is false. */
    public Comparison negated() {
      return switch (this) {
        case EQUAL -> NOT_EQUAL;
        case NOT_EQUAL -> EQUAL;
        case LESS -> GREATER_OR_EQUAL;
        case LESS_OR_EQUAL -> GREATER;
        case GREATER -> LESS_OR_EQUAL;
        case GREATER_OR_EQUAL -> LESS;
        case DISTINCT -> NOT_DISTINCT;
        case NOT_DISTINCT -> DISTINCT;
      };
    }

    /** Whether it is true of two values, given the sign of their order. */
    public boolean holds(int order) {
      return switch (this) {
        case EQUAL, NOT_DISTINCT -> order == 0;
        case NOT_EQUAL, DISTINCT -> order != 0;
        case LESS -> order < 0;
        case LESS_OR_EQUAL -> order <= 0;
        case GREATER -> order > 0;
        case GREATER_OR_EQUAL -> order >= 0;
      };
    }
  }

  /**
   * A column of the node's input, or else of an enclosing query or the left side of a lateral join.
   */
  record Reference(Column column) implements Expr {
    @Override
    public SqlType type() {
      return column.type();
    }
  }

  record Constant(@Nullable Object value, SqlType type) implements Expr {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Constant that
          && type.equals(that.type)
          && Objects.equals(content(), that.content());
    }

    @Override
    public int hashCode() {
      return 31 * Objects.hashCode(content()) + type.hashCode();
    }

    /** An array of bytes equals only itself. */
    private @Nullable Object content() {
      return type.kind() == TypeKind.BYTEA && value instanceof List<?> elements
          ? elements.stream().map(Constant::wrapped).toList()
          : wrapped(value);
    }

    private static @Nullable Object wrapped(@Nullable Object part) {
      return part instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : part;
    }
  }

  /** A statement parameter, counted from zero. */
  record Parameter(int index, SqlType type) implements Expr {}

  record Call(ScalarFunction function, List<Expr> arguments) implements Expr {
    @Override
    public SqlType type() {
      return function.result();
    }
  }

  record Compare(Comparison comparison, Expr left, Expr right) implements Condition {
    /** The same test with its operands exchanged. */
    public Compare mirrored() {
      return new Compare(comparison.mirrored(), /* left= */ right, /* right= */ left);
    }
  }

  record And(List<Expr> terms) implements Condition {}

  record Or(List<Expr> terms) implements Condition {}

  record Not(Expr operand) implements Condition {}

  record IsNull(Expr operand) implements Condition {}

  record InList(Expr value, List<Expr> candidates) implements Condition {}

  /** {@code value op ANY (array)}, or ALL. */
  record CompareArray(Comparison comparison, boolean all, Expr value, Expr array)
      implements Condition {}

  /** A searched CASE. A branch is evaluated only for the rows that reach it. */
  record Case(List<When> branches, Expr otherwise, SqlType type) implements Expr {}

  record When(Expr condition, Expr result) {}

  record Coalesce(List<Expr> operands, SqlType type) implements Expr {}

  /** The single column of the single row; NULL for no row, an error for several. */
  record ScalarSubquery(Plan query, SqlType type) implements Expr {}

  record Exists(Plan query) implements Condition {}

  /** {@code (values) op ANY (query)}, or ALL. Several values come only with = ANY, which is IN. */
  record CompareSubquery(Comparison comparison, boolean all, List<Expr> values, Plan query)
      implements Condition {}
}
