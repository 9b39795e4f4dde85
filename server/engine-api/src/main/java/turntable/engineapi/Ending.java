package turntable.engineapi;

import turntable.catalog.api.CommitId;

/** What a writer is to do with the change that it has made. */
public sealed interface Ending {
  Stage STAGE = new Stage();

  /** It keeps the locks, and returns the change for the proxy to commit. */
  record Stage() implements Ending {}

  /** The write is alone in its transaction, so the writer may commit it under this id. */
  record Commit(CommitId id) implements Ending {}
}
