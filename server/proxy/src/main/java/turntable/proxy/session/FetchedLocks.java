package turntable.proxy.session;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.Invocation;
import turntable.proxy.dispatch.LockingCursor;
import turntable.proxy.dispatch.Result;
import turntable.proxy.dispatch.Result.Chunk;
import turntable.proxy.dispatch.Statement;
import turntable.proxy.dispatch.Transaction;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.Planning.Confirmed;
import turntable.sql.memory.Charge;
import turntable.sql.plan.JoinedRows;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;

/** The rows of a locking read that its client takes a few at a time. See {@link LockingCursor}. */
final class FetchedLocks implements RowSource {
  private final Session session;
  private final Queries queries;
  private final Confirmed confirmed;
  private final Invocation first;
  private final LockingCursor cursor;
  private final Charge memory;
  private final Deque<Chunk> locked = new ArrayDeque<>();

  FetchedLocks(
      Session session, Queries queries, Confirmed confirmed, Invocation first, long firstRows) {
    this.session = session;
    this.queries = queries;
    this.confirmed = confirmed;
    this.first = first;
    Program.Write<Plan> write = (Program.Write<Plan>) confirmed.plan().bound().program();
    this.cursor = new LockingCursor(hasLimit(write.changes()), firstRows);
    this.memory = session.services().memory().open("the rows of this cursor");
    lock(confirmed, first);
  }

  /** An offset, and the rows of further tables, are applied to the answer as a whole. */
  static boolean suits(Confirmed confirmed) {
    return confirmed.runner() instanceof Transaction
        && confirmed.plan().bound().program() instanceof Program.Write<Plan> write
        && write.command().locksOnly()
        && write.returning() != null
        && !hasLimit(write.returning())
        && JoinedRows.of(confirmed.plan().bound()).isEmpty();
  }

  private static boolean hasLimit(Plan plan) {
    return plan instanceof Plan.Limit
        || Plans.children(plan).stream().anyMatch(FetchedLocks::hasLimit);
  }

  private void lock(Confirmed now, Invocation invocation) {
    long given = 0;
    try (Result result =
        queries.dispatch(now, now.plan().statement(), invocation.fetching(cursor))) {
      for (Chunk chunk = result.next(); chunk != null; chunk = result.next()) {
        locked.add(chunk);
        given += chunk.rows();
      }
      cursor.advance(result.count(), given);
    }
    memory.add(Math.max(0, cursor.bytes() - memory.bytes()));
  }

  @Override
  public @Nullable Chunk next() {
    return next(Long.MAX_VALUE);
  }

  @Override
  public @Nullable Chunk next(long wanted) {
    while (locked.isEmpty() && cursor.hasMore()) {
      Transaction work = (Transaction) confirmed.runner();
      Statement statement = confirmed.plan().statement();
      work.prepareFor(statement, session.cancellation());
      cursor.want(wanted);
      lock(
          new Confirmed(
              confirmed.plan(), work, work.readPoint(statement.tableIds()), confirmed.entries()),
          queries.invocation(first.parameters(), first.binary(), null));
    }
    return locked.poll();
  }

  @Override
  public void close() {
    memory.close();
  }
}
