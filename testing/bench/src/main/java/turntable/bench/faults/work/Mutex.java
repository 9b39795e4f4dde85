package turntable.bench.faults.work;

import java.util.List;

/**
 * The kinds of lock that programs use to guard something else. None leaves a changed row behind, so
 * a server that checks only rows at commit lets two holders through.
 */
public enum Mutex {
  TABLE("LOCK TABLE gate IN EXCLUSIVE MODE", ""),
  ROW("SELECT k FROM latches WHERE k = 1 FOR UPDATE", ""),
  FREE_ROW("SELECT k FROM latches WHERE k = 2 FOR UPDATE SKIP LOCKED", ""),
  UPSERT("INSERT INTO latches VALUES (3) ON CONFLICT (k) DO UPDATE SET u = 3 WHERE false", ""),
  KEY("INSERT INTO latches VALUES (4)", "DELETE FROM latches WHERE k = 4"),
  UNIQUE_VALUE(
      "INSERT INTO latches VALUES (nextval('latch_keys'), 5)", "DELETE FROM latches WHERE u = 5"),
  ADVISORY("SELECT pg_advisory_xact_lock(1)", ""),
  SESSION("SELECT 1 WHERE pg_try_advisory_lock(2)", "");

  /** To be sent once a transaction under {@link #SESSION} has ended, in whatever way. */
  public static final String END_SESSION_LOCKS = "SELECT pg_advisory_unlock_all()";

  public static final List<String> TABLES = List.of("gate", "latches");
  public static final List<String> SET_UP =
      List.of(
          "CREATE TABLE gate (k integer)",
          "CREATE SEQUENCE latch_keys START 100",
          "CREATE TABLE latches (k bigint PRIMARY KEY, u integer UNIQUE)",
          "INSERT INTO latches VALUES (1), (2), (3)");

  private final String enter;
  private final String leave;

  Mutex(String enter, String leave) {
    this.enter = enter;
    this.leave = leave;
  }

  public String enter() {
    return enter;
  }

  /** Whether {@link #enter} is a query, which gives a row once it has the lock. */
  public boolean givesRow() {
    return enter.startsWith("SELECT");
  }

  /** To be sent before the commit, if it is not empty. */
  public String leave() {
    return leave;
  }
}
