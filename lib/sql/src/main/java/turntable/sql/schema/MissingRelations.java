package turntable.sql.schema;

import java.util.Objects;
import turntable.sql.NameList;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.QualifiedName;

/**
 * Tells a relation that does not exist from one that PostgreSQL has built in and Turntable lacks.
 */
public final class MissingRelations {

  private MissingRelations() {}

  /** Whether PostgreSQL's system relation has a column that this one lacks. */
  public static boolean lacks(Relation relation, String column) {
    return relation.definition() instanceof Definition.SystemView
        && NameList.contains(
            MissingRelations.class, "postgres-columns.txt", relation.name() + "." + column);
  }

  public static SqlException error(QualifiedName name) {
    String inFull = Objects.requireNonNullElse(name.schema(), "pg_catalog") + "." + name.name();
    return NameList.contains(MissingRelations.class, "postgres-relations.txt", inFull)
        ? SqlException.unsupported("the system relation " + inFull)
        : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }
}
