package turntable.control.console;

import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;

/**
 * The query for the tables that have a text in their full name, or in a partition's. A star stands
 * for any text, and neither case nor quotation marks count.
 */
record TableSearch(String text) {
  TableSearch {
    text = text.replace("\"", "");
  }

  static final String SQL =
      """
      WITH RECURSIVE wanted (prefix, letters, folded, pattern) AS (SELECT CASE WHEN ? THEN current_database() || '.' ELSE '' END, ?, ?, ?),
      above (id) AS (
        SELECT inhparent FROM wanted, pg_inherits JOIN pg_class c ON c.oid = inhrelid JOIN pg_namespace n ON n.oid = relnamespace
        WHERE translate(prefix || nspname || '.' || relname, letters, folded) LIKE pattern
        UNION SELECT inhparent FROM pg_inherits JOIN above ON inhrelid = id)
      SELECT table_schema AS schema, table_name AS name, upper(engine) AS engine, epoch, estimated_rows AS "rows, about"
      FROM wanted, turntable.routes
      WHERE translate(prefix || table_schema || '.' || table_name, letters, folded) LIKE pattern
        OR table_schema || '.' || table_name IN (SELECT nspname || '.' || relname FROM above JOIN pg_class c ON c.oid = id JOIN pg_namespace n ON n.oid = relnamespace)
      ORDER BY length(table_name), 1, 2\
      """;

  /**
   * The server folds only ASCII, so it is told which letters to fold. The quotation mark has no
   * counterpart, and so is dropped.
   */
  Object[] parameters() {
    String lower = folded(Character::toLowerCase);
    String pattern = "%" + lower.replace("\\", "\\\\").replace("_", "\\_").replace('*', '%') + "%";
    boolean namesDatabase = text.contains(".");
    return new Object[] {
      namesDatabase, folded(Character::toUpperCase) + text + '"', lower + lower, pattern
    };
  }

  private String folded(IntUnaryOperator fold) {
    return text.codePoints().map(fold).mapToObj(Character::toString).collect(Collectors.joining());
  }
}
