package turntable.sql.bind;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Namespace;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;
import turntable.sql.syntax.TypeName;
import turntable.sql.type.SqlType;

/**
 * The entry points of the binder. A statement that PostgreSQL would reject throws SqlException with
 * the same SQLSTATE.
 */
public final class Binder {
  private Binder() {}

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <T> T refuse() {
    throw SqlException.unsupported("binding");
  }

  /**
   * Binds a query or a write.
   *
   * @param declared the types of the first parameters; those that are UNKNOWN or missing are
   *     inferred
   */
  public static BoundStatement bind(
      Statement.Plannable statement, Namespace namespace, List<SqlType> declared) {
    return refuse();
  }

  /**
   * Binds an insert of the rows in the SUPPLIED slot, which has the named columns in order, or all
   * columns if none is named.
   */
  public static BoundStatement bindCopy(Relation table, List<String> columns, Namespace namespace) {
    return refuse();
  }

  /**
   * Binds an insert of a query's rows into all columns of a table that need not be in the
   * namespace. Identity columns take the query's values.
   */
  public static BoundStatement bindInsertInto(
      Relation table, Query query, Namespace namespace, List<SqlType> declared) {
    return refuse();
  }

  /**
   * Checks a column's default, and returns a query of one row that computes it in the column's
   * type.
   */
  public static BoundStatement bindDefault(
      Expression value, String column, SqlType type, Namespace namespace) {
    return refuse();
  }

  /** Checks a CHECK constraint, and returns the columns that it reads. */
  public static List<Definition.TableColumn> checkConstraint(
      Expression condition, Relation table, Namespace namespace) {
    return refuse();
  }

  public static SqlType resolveType(TypeName name) {
    return refuse();
  }
}
