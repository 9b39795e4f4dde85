package turntable.engine.write.chain;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import turntable.catalog.api.Outcome;
import turntable.engine.run.AgainException;
import turntable.engine.write.rows.RowKey;
import turntable.table.Change;

/** One commit of a writer's chain. {@code part} is this table's place among the commit's parts. */
record Link(
    long chain,
    long number,
    int part,
    LongPredicate stamps,
    Change change,
    Set<RowKey> keys,
    CompletableFuture<Outcome> outcome) {
  boolean committed() {
    return outcome.getNow(null) instanceof Outcome.Committed;
  }

  /**
   * Waits for the outcome. What was derived from a link that did not commit must be computed again.
   */
  void awaitCommit() {
    if (!(outcome.join() instanceof Outcome.Committed)) {
      throw AgainException.spoilt();
    }
  }
}
