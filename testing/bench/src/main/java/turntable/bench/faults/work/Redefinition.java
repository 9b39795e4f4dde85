package turntable.bench.faults.work;

import java.util.List;
import java.util.random.RandomGenerator;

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

  /**
   * Sends the sequence of {@code orders} forward or back, to a million values that belong to this
   * id alone. So none may repeat, in whatever order restarts come.
   */
  public static String restartOfSequence(long id, RandomGenerator random) {
    long first = (random.nextBoolean() ? id : Integer.MAX_VALUE - id) * 1_000_000;
    return random.nextBoolean()
        ? "ALTER SEQUENCE orders_number_seq RESTART WITH " + first
        : "SELECT setval('orders_number_seq', " + first + ")";
  }

  public List<String> statements() {
    return statements;
  }
}
