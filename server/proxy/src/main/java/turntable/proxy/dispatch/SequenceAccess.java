package turntable.proxy.dispatch;

import java.time.Duration;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.SequenceRequest;
import turntable.engineapi.SequenceClient;

/** A proxy's way to sequences. */
public final class SequenceAccess {
  private final Links links;

  SequenceAccess(Links links) {
    this.links = links;
  }

  public SequenceClient client(Duration catalogWait, SequenceClient.Waiter waiter) {
    return new SequenceClient(links.transport(), links.catalog(), catalogWait, waiter);
  }

  public CommitId newCommitId() {
    try (RetryBudget budget = RetryBudget.resume()) {
      return new CommitId(links.readPoint(new long[0], budget).position(), links.newId());
    }
  }

  /** Names a new alteration, which others wait for until it is ended. */
  public SequenceRequest.Holder beginAlteration() {
    long alteration = links.newId();
    links.open().open(alteration, Long.MAX_VALUE);
    return new SequenceRequest.Holder(alteration, links.self());
  }

  /** Unless it was committed, the next to use the sequence releases it. */
  public void endAlteration(long alteration) {
    links.open().close(alteration);
  }
}
