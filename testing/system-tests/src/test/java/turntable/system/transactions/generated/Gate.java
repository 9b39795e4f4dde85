package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one statement still on both servers while it computes: it has its snapshot, and has locked
 * no row. The statement draws from a sequence of its own, which the keeper is altering.
 */
final class Gate {
  /** How the names of the sequences begin. */
  static final String NAME = "gate";

  final Session keeper;
  private @Nullable Session held;
  private @Nullable Statement statement;

  Gate(Session keeper) {
    this.keeper = keeper;
  }

  void closeFor(Session session, Statement next) {
    held = session;
    statement = next;
    run("BEGIN; ALTER SEQUENCE " + requireNonNull(next.gate()) + " INCREMENT 1");
  }

  /** The session for which it is closed. Its statement may have ended before it got here. */
  @Nullable Session held() {
    return held;
  }

  boolean holds(Session session) {
    return session == held && session.isBusy() && session.statement().equals(statement);
  }

  void open() {
    held = null;
    run("ROLLBACK");
  }

  private void run(String sql) {
    Stream.of(keeper.tested, keeper.oracle).forEach(link -> link.must(sql));
  }
}
