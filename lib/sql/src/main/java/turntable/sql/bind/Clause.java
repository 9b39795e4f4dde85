package turntable.sql.bind;

import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The place of an expression, which decides what it may contain. */
enum Clause {
  SELECT("SELECT"),
  HAVING("HAVING"),
  WINDOW("window definitions"),
  WHERE("WHERE"),
  JOIN("JOIN conditions"),
  GROUP_BY("GROUP BY"),
  FILTER("FILTER"),
  FROM("FROM clause of their own query level"),
  FROM_FUNCTION("functions in FROM"),
  FRAME("window frames"),
  LIMIT("LIMIT"),
  OFFSET("OFFSET"),
  VALUES("VALUES"),
  CALL("CALL arguments"),
  UPDATE("UPDATE"),
  RETURNING("RETURNING"),
  MERGE_WHEN("MERGE WHEN conditions"),
  CHECK("check constraints"),
  GENERATED("column generation expressions"),
  TRIGGER("trigger WHEN conditions"),
  DEFAULT("DEFAULT expressions");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  boolean allowsAggregates() {
    return this == SELECT || this == HAVING || this == WINDOW;
  }

  /**
   * Whether the expression is kept in a table's definition, where it can have neither subqueries
   * nor parameters.
   */
  boolean isStored() {
    return this == CHECK || this == GENERATED || this == DEFAULT || this == TRIGGER;
  }

  SqlException forbids(String things, SqlState state, int position) {
    return new SqlException(state, things + " are not allowed in " + description).at(position);
  }

  @Override
  public String toString() {
    return this == JOIN
        ? "JOIN/ON"
        : this == CHECK ? "CHECK" : this == TRIGGER ? "WHEN" : description;
  }
}
