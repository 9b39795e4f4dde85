package turntable.sql.schema;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.IndexShape;
import turntable.sql.type.SqlType;

/**
 * A key with NULLS NOT DISTINCT is enforced as one on expressions. Each puts a part into an array,
 * which is never NULL, and in which NULLs are equal.
 */
public final class EqualNulls {
  public static final String WRAPPER = "pg_key_part";

  private EqualNulls() {}

  public static IndexShape asEnforced(IndexShape shape) {
    return shape.nullsEqual()
        ? new IndexShape(
            shape.method(),
            shape.map(key -> Expression.FunctionCall.of(WRAPPER, List.of(key), 0)).keys(),
            List.of(),
            shape.storage(),
            shape.where(),
            false)
        : shape;
  }

  /** Whether it was declared on columns alone and for all rows, however it treats NULLs. */
  public static boolean isOnColumns(Definition.Key key) {
    return key.computed() == null
        || (holdFor(key)
            && key.index().where() == null
            && key.index().parts().stream()
                .allMatch(part -> asDeclared(part).expression() == null));
  }

  public static boolean holdFor(Definition.Key key) {
    return key.index().parts().stream().noneMatch(part -> asDeclared(part).equals(part));
  }

  public static Definition.IndexPart asDeclared(Definition.IndexPart part) {
    if (part.expression() != null
        && part.expression().olderText() == null
        && part.expression().expression() instanceof Expression.FunctionCall call
        && call.name().name().equals(WRAPPER)) {
      Expression value = call.arguments().getFirst();
      return value instanceof Expression.ColumnId id
          ? new Definition.IndexPart(id.column(), null, false, false)
          : new Definition.IndexPart(0, StoredTree.of(value), false, false);
    }
    return part;
  }

  public static void requireFit(IndexShape shape, SqlType part) {
    if (shape.nullsEqual() && part.array()) {
      throw SqlException.unsupported("NULLS NOT DISTINCT on an array");
    }
  }
}
