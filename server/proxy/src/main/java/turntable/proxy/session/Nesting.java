package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.LockMode;
import turntable.metadata.Item;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.transaction.TriggerEvent;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.RoutineCall;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.type.Environment;

/** What a session's statements and the routines inside them must know of each other. */
public final class Nesting implements RoutineCall.Runner {
  /** Runs routines. */
  public interface Routines extends RoutineCall.Runner {
    boolean isInside();

    /**
     * Calls a trigger's function, and returns the row that it does. A stable one reads {@code
     * rows}, or else the newest.
     */
    @Nullable Object @Nullable [] fire(
        TriggerEvent event, Item relation, @Nullable Supplier<QueryView> rows);

    /** Whether it surely uses no table, sequence or routine, and raises nothing. */
    boolean keepsToItsRow(Trigger trigger, Item relation);
  }

  private record OpenWrite(long tableId, Runnable lock, Runnable flush, Runnable onChange) {}

  private final List<OpenWrite> writes = new ArrayList<>(0);
  private final List<long[]> used = new ArrayList<>(0);
  private @Nullable Routines runner;
  private int triggerDepth;
  private boolean inTrial;

  private long calls;
  private long statements;
  private long effects;
  private long lastingEffects;

  public void runRoutinesWith(Routines routines) {
    runner = routines;
  }

  /** A routine's statement may do what otherwise takes a transaction block. */
  public boolean isInside() {
    return runner != null && runner.isInside();
  }

  @Override
  public @Nullable Object call(RoutineCall call, @Nullable Object[] arguments, Environment caller) {
    countCall();
    return requireNonNull(runner).call(call, arguments, caller);
  }

  @Override
  public Runnable takeOver(String cursor) {
    return requireNonNull(runner).takeOver(cursor);
  }

  public @Nullable Object @Nullable [] fire(
      TriggerEvent event, Item relation, long tableId, @Nullable Supplier<QueryView> rows) {
    calls++;

    triggerDepth++;
    used.add(new long[] {tableId});
    try {
      return requireNonNull(runner).fire(event, relation, rows);
    } finally {
      used.removeLast();
      triggerDepth--;
    }
  }

  public boolean keepsToItsRow(Trigger trigger, Item relation) {
    return requireNonNull(runner).keepsToItsRow(trigger, relation);
  }

  /** Looks at what another role may have written, which must not run with this session's rights. */
  public <T> T asTrial(Supplier<T> look) {
    boolean outer = inTrial;
    inTrial = true;
    try {
      return look.get();
    } finally {
      inTrial = outer;
    }
  }

  public void requireNoTrial() {
    if (inTrial) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a check cannot work out a value that needs a stored function or the session");
    }
  }

  public int triggerDepth() {
    return triggerDepth;
  }

  public void atTriggerDepth(int depth, Runnable work) {
    int present = triggerDepth;
    triggerDepth = depth;
    try {
      work.run();
    } finally {
      triggerDepth = present;
    }
  }

  void countCall() {
    calls++;
  }

  /**
   * Counts the calls of routines and of pg_notify. A statement that has made one cannot start
   * again.
   */
  public long calls() {
    return calls;
  }

  public void noteEffect() {
    effects++;
  }

  /** Counts what stable functions have done that a second call would do again, or otherwise. */
  public long effects() {
    return effects;
  }

  public void noteLastingEffect() {
    lastingEffects++;
  }

  /** Counts the draws in this proxy, which no rollback takes back. */
  public long lastingEffects() {
    return lastingEffects;
  }

  /** Counts the statements that routines have run on tables. */
  public long statements() {
    return statements;
  }

  /**
   * {@code lock} locks the rows that the write has computed, and {@code flush} also stages them.
   * {@code onChange} is run whenever another write may change rows of the table.
   */
  public void whileWriting(
      long tableId, Runnable lock, Runnable flush, Runnable onChange, Runnable work) {
    writes.add(new OpenWrite(tableId, lock, flush, onChange));
    try {
      work.run();
    } finally {
      writes.removeLast();
    }
  }

  /** Tells the open writes of a statement that may change their rows. */
  public void noteInner(Statement statement) {
    Relation target = writes.isEmpty() ? null : statement.target();
    if (target != null && statement.tableMode() == LockMode.ROW_EXCLUSIVE) {
      writes.stream()
          .filter(write -> write.tableId() == target.id())
          .forEach(write -> write.onChange().run());
    }
  }

  /** Meanwhile no routine may empty, alter or drop these tables. */
  public <T> T whileUsing(long[] tableIds, Supplier<T> work) {
    used.add(tableIds);
    try {
      return work.get();
    } finally {
      used.removeLast();
    }
  }

  public boolean isUsing(long tableId) {
    return used.stream().flatMapToLong(LongStream::of).anyMatch(id -> id == tableId);
  }

  /** A volatile routine sees the rows that the statements around it have written so far. */
  public void beforeStatementOn(LongPredicate tables) {
    statements++;
    for (OpenWrite write : List.copyOf(writes)) {
      if (tables.test(write.tableId())) {
        write.flush().run();
      }
    }
  }

  /** For before a statement that may wait. Others must find the rows so far locked meanwhile. */
  public void lockComputedRows() {
    List.copyOf(writes).forEach(write -> write.lock().run());
  }

  /** For before a savepoint, which the rows so far must outlast, and before a deliberate wait. */
  public void flushWrites() {
    List.copyOf(writes).forEach(write -> write.flush().run());
  }
}
