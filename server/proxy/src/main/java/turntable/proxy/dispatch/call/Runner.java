package turntable.proxy.dispatch.call;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.witness.Sample;
import turntable.metadata.Premises;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.statement.Statement;

/** Runs statements: each on its own, or within one transaction. */
public interface Runner {
  /** A newly confirmed read point for these tables. Those that are not committed are left out. */
  ReadPoint readPoint(long[] tableIds);

  /** As {@link #readPoint}, but any that was confirmed after its last write will do. */
  default ReadPoint readPointSinceWrite(long[] tableIds) {
    return readPoint(tableIds);
  }

  /** Whether it holds locks, which each read point then confirms. */
  default boolean holdsLocks() {
    return false;
  }

  /**
   * A way to run a write that was planned on these premises without waiting for a read point, or
   * null.
   */
  default @Nullable EarlyWrite early(Statement statement, Premises premises) {
    return null;
  }

  /** Runs a statement whose names agree with {@code point}, which is from {@link #readPoint}. */
  Result run(Statement statement, Invocation invocation, ReadPoint point);

  /**
   * For drift checks: all that {@link #run} would answer and change on the forced engine. Nothing
   * is locked or committed.
   */
  Sample sample(Statement statement, Invocation invocation, ReadPoint point);

  /** For a later sample. Call it just before {@link #run}, and what it returns just after. */
  default Supplier<RowsRead> rowsRead(Statement statement, ReadPoint point) {
    return () -> RowsRead.AT_ITS_POINT;
  }
}
