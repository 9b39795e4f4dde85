package turntable.proxy.session;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.RoutineCall;
import turntable.sql.type.Environment;

/** What a session's statements and the routines inside them must know of each other. */
public final class Nesting implements RoutineCall.Runner {
  private record OpenWrite(long tableId, Consumer<Boolean> flush) {}

  private final List<OpenWrite> writes = new ArrayList<>(0);
  private final List<long[]> used = new ArrayList<>(0);
  private RoutineCall.@Nullable Runner runner;
  private BooleanSupplier inside = () -> false;
  private long calls;
  private long statements;

  public void runRoutinesWith(RoutineCall.Runner routines, BooleanSupplier running) {
    runner = routines;
    inside = running;
  }

  /** A routine's statement may do what otherwise takes a transaction block. */
  public boolean isInside() {
    return inside.getAsBoolean();
  }

  @Override
  public @Nullable Object call(RoutineCall call, @Nullable Object[] arguments, Environment caller) {
    calls++;
    return requireNonNull(runner).call(call, arguments, caller);
  }

  /** Counts the calls of routines. A statement that has made one cannot start again. */
  public long calls() {
    return calls;
  }

  /** Counts the statements that routines have run on tables. */
  public long statements() {
    return statements;
  }

  /**
   * {@code flush} stages the rows that the write has computed, but not yet sent. It is told whether
   * the statement that comes next writes.
   */
  public void whileWriting(long tableId, Consumer<Boolean> flush, Runnable work) {
    writes.add(new OpenWrite(tableId, flush));
    try {
      work.run();
    } finally {
      writes.removeLast();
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
  public void beforeStatementOn(LongPredicate tables, boolean writing) {
    statements++;
    for (OpenWrite write : List.copyOf(writes)) {
      if (tables.test(write.tableId())) {
        write.flush().accept(writing);
      }
    }
  }

  /** What the statements around a routine have written so far must outlast its rollback. */
  public void beforeSavepoint() {
    List.copyOf(writes).forEach(write -> write.flush().accept(false));
  }
}
