package turntable.system.transactions.generated;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a session, numbered from 1, sends next. Its traits are read off the themes' few forms. */
record Statement(int session, String sql) implements Step {
  private static final Pattern TABLE =
      Pattern.compile("\\b(front|" + String.join("|", Script.TABLES.keySet()) + ")(?:_id_seq)?\\b");

  private static final Pattern GATE = Pattern.compile("\\(SELECT nextval\\('(gate\\d+)'");
  private static final Pattern KEY = Pattern.compile("WHERE id = (\\d+)");

  /** A foreign key joins these, so a write to one may lock rows of both. */
  static final List<String> FAMILY = List.of("owner", "pet");

  /** A view, and the table under it. */
  static final List<String> VIEW = List.of("front", "behind");

  /** A comment in it may ask for a routine around it, which changes none of its traits. */
  String sent() {
    if (contains("/* in a function */")) {
      return "SELECT * FROM fn_rows($$" + sql + "$$)";
    }
    return contains("/* in a block */")
        ? "DO $$BEGIN " + sql + "\n; EXCEPTION WHEN division_by_zero THEN NULL; END$$"
        : sql;
  }

  /** In the order named, so that the first is the one that a write changes. */
  List<String> tables() {
    return TABLE
        .matcher(sql)
        .results()
        .map(match -> match.group(1))
        .flatMap(Statement::withItsTable)
        .distinct()
        .toList();
  }

  private static Stream<String> withItsTable(String name) {
    return name.equals(VIEW.getFirst()) ? VIEW.stream() : Stream.of(name);
  }

  /** The tables on which it takes locks. */
  List<String> targets() {
    if (isPiece()) {
      return Stream.of(sql.split("; ", -1))
          .flatMap(part -> new Statement(session, part).targets().stream())
          .distinct()
          .toList();
    }
    if (!onlyReads()
        && (startsWith("SET CONSTRAINTS") || tables().stream().anyMatch(FAMILY::contains))) {
      return FAMILY;
    }
    if (startsWith("INSERT") && contains(" FOR UPDATE")) {
      return tables();
    }
    if (startsWith("WITH")) {
      return tables().stream()
          .filter(table ->
              contains(
                  "UPDATE " + table + " ",
                  "INSERT INTO " + table + " ",
                  "DELETE FROM " + table + " "))
          .toList();
    }
    return onlyReads()
        ? List.of()
        : tables().stream()
            .limit(1)
            .flatMap(name -> replacesView() ? Stream.of(name) : withItsTable(name))
            .toList();
  }

  /** The sequence of its {@link Gate}. */
  @Nullable String gate() {
    return GATE.matcher(sql).results().map(match -> match.group(1)).findAny().orElse(null);
  }

  /**
   * Whether the two may want one row or key. PostgreSQL keeps its queues for tables and advisory
   * locks in order, but not those for a row that changes.
   */
  boolean mayWantRowOf(Statement other) {
    return locksRows()
        && other.locksRows()
        && !Collections.disjoint(targets(), other.targets())
        && (onlyKey() == null || other.onlyKey() == null || onlyKey().equals(other.onlyKey()));
  }

  /** Whether it gives a name that both use to another table. Its waiters then queue anew there. */
  boolean sendsOn(Statement one, Statement other) {
    return contains("RENAME TO")
        && tables().stream()
            .anyMatch(name -> one.tables().contains(name) && other.tables().contains(name));
  }

  private boolean locksRows() {
    return !locksTable() && !contains("_advisory_");
  }

  /** The primary key of the one row that it locks, if that is plain to see. */
  private @Nullable String onlyKey() {
    return isPiece() || dependsOnOtherRows() || targets().equals(FAMILY)
        ? null
        : KEY.matcher(sql).results().map(match -> match.group(1)).findAny().orElse(null);
  }

  private boolean isPiece() {
    return changesRows() && contains("; ");
  }

  private boolean replacesView() {
    return startsWith("CREATE OR REPLACE VIEW");
  }

  /** The tables that it only reads. */
  List<String> sources() {
    return tables().stream().filter(table -> !targets().contains(table)).toList();
  }

  private boolean onlyReads() {
    return isPlainRead() || startsWith("DECLARE", "CREATE TABLE", "INSERT INTO c");
  }

  boolean isPlainRead() {
    return startsWith("SELECT") && !contains(" FOR ", "_seq", "_advisory_");
  }

  boolean takesSnapshot() {
    return !startsWith(
        "BEGIN", "LOCK", "SAVEPOINT", "RELEASE", "ROLLBACK", "COMMIT", "FETCH", "SET");
  }

  boolean takesSeveralLocks() {
    return sql.endsWith("-- several");
  }

  boolean locksTable() {
    return startsWith("LOCK") || redefines();
  }

  boolean mayLockBeyondRows() {
    return locksTable()
        || contains(" FOR ", "CONFLICT", "MERGE", "DELETE")
        || targets().equals(FAMILY);
  }

  boolean redefines() {
    return startsWith("ALTER TABLE", "TRUNCATE", "DROP", "CREATE INDEX") || replacesView();
  }

  /** As it does in PostgreSQL. */
  boolean keepsReadersOff() {
    return startsWith("LOCK")
        ? !contains(" MODE") || contains("ACCESS EXCLUSIVE")
        : redefines() && !startsWith("CREATE INDEX");
  }

  boolean changesRows() {
    return startsWith("INSERT", "UPDATE", "DELETE", "MERGE", "WITH");
  }

  boolean mayAddKey() {
    return contains("INSERT", "SET id", "SET u");
  }

  boolean mayRemoveKey() {
    return contains("DELETE", "SET id", "SET u");
  }

  /** Whether it reads rows beside the one with a given key. */
  boolean dependsOnOtherRows() {
    return takesSeveralLocks()
        || tables().size() > 1
        || contains("MERGE", "u = ")
        || GATE.matcher(sql).replaceAll("").contains("(SELECT");
  }

  boolean neverWaits() {
    return contains("NOWAIT", "SKIP LOCKED");
  }

  boolean undoes() {
    return startsWith("ROLLBACK");
  }

  boolean startsWith(String... prefixes) {
    return Stream.of(prefixes).anyMatch(sql::startsWith);
  }

  boolean contains(String... parts) {
    return Stream.of(parts).anyMatch(sql::contains);
  }

  @Override
  public String toString() {
    return session + ": " + sql;
  }
}
