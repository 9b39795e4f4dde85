package turntable.sql.bind;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.SqlType;

/** The parameters and variables that a statement inside a routine can name. */
public interface Variables {
  /** The record whose fields are a trigger's transition tables, as arrays. No text can name it. */
  String TABLES = "\0tables";

  /** What a name means if it is both a column's and a variable's. */
  enum Conflict {
    ERROR,
    USE_VARIABLE,
    USE_COLUMN
  }

  /** {@code fields} is null unless it is a record whose fields are known. */
  record Found(SqlType type, @Nullable List<String> fields) {}

  /** A variable or a field of one, by its dotted name. A parameter is also called {@code $1}. */
  @Nullable Found find(List<String> name);

  /** Whether two names that it has found mean one and the same. */
  boolean areSame(List<String> one, List<String> other);

  Conflict conflict();
}
