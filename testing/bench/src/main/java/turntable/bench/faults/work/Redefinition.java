package turntable.bench.faults.work;

import java.util.List;

/** Transactions that replace or rewrite the table {@code rebuilt}, and must keep its rows. */
public enum Redefinition {
  SWAP(
      "LOCK TABLE rebuilt",
      "CREATE TABLE spare (LIKE rebuilt INCLUDING ALL)",
      "INSERT INTO spare SELECT * FROM rebuilt",
      "DROP TABLE rebuilt",
      "ALTER TABLE spare RENAME TO rebuilt"),
  REFILL(
      "LOCK TABLE rebuilt",
      "CREATE TABLE spare AS SELECT * FROM rebuilt",
      "TRUNCATE rebuilt",
      "INSERT INTO rebuilt SELECT * FROM spare",
      "DROP TABLE spare"),
  TO_NUMERIC("ALTER TABLE rebuilt ALTER total TYPE numeric(20, 2)"),
  TO_BIGINT("ALTER TABLE rebuilt ALTER total TYPE bigint");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> statements;

  Redefinition(String... statements) {
    this.statements = List.of(statements);
  }

  public List<String> statements() {
    return statements;
  }
}
