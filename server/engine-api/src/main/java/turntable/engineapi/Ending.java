package turntable.engineapi;

import java.util.List;
import turntable.catalog.api.CommitId;

/** What a writer is to do with the change that it has made. */
public sealed interface Ending {
  Stage STAGE = new Stage();

  /** The change is the rows themselves, and not an amount to add. */
  sealed interface WithRows extends Ending {}

  /** It keeps the locks, and returns the change for the proxy to commit. */
  record Stage() implements WithRows {}

  /** The write is alone in its transaction, so the writer may commit it under this id. */
  record Commit(CommitId id) implements WithRows {}

  /**
   * Lets a keyed write that only adds to one row be staged as an increment.
   *
   * @param columns the indexes of those that it adds to
   * @param orNothing whether the transaction has other increments waiting in the table, after which
   *     no rows may be staged
   */
  record Increment(List<Integer> columns, boolean orNothing, Sharing sharing) implements Ending {}

  enum Sharing {
    /** It takes the row's lock in turn, and may pass that on before its commit is durable. */
    IN_TURN,
    /** The same if the row is locked, and otherwise it is an ordinary write. */
    IN_TURN_IF_BUSY
  }
}
