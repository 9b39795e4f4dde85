package turntable.proxy.transaction;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The refusals of a transaction that a change of definitions has overtaken. */
public final class Conflicts {
  private Conflicts() {}

  public static SqlException readOvertaken() {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to a concurrent schema change or exclusive lock")
        .with(
            'D',
            "After a failure, another transaction was let into a relation that this one had locked.");
  }

  public static SqlException definitionChanged() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change");
  }
}
