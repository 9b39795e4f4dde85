package turntable.engine.write.lock;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import turntable.catalog.api.Catalog;
import turntable.engine.run.Services;
import turntable.net.Deadline;

/**
 * Tells those who wait for locks whether the catalog is in trouble. While it is down or slow, each
 * holder in a queue keeps the lock for as long as its own commit takes, and the waits would add up
 * past the deadline.
 */
final class CatalogWatch {
  private static final Duration ASK_EVERY = Duration.ofMillis(250);

  /** A hundred times a healthy commit, as on a failing disk. */
  private static final Duration SLOW_COMMIT = Duration.ofMillis(200);

  /** A shorter wait is not worth a commit to find out. */
  private static final Duration LONG_WAIT = Duration.ofMillis(400);

  /** No sequence has this id. Adding nothing to it takes as long as any commit. */
  private static final long UNUSED_COUNTER = Long.MAX_VALUE;

  private final Probe reads;
  private final Probe commits;

  CatalogWatch(Catalog catalog) {
    reads = new Probe(() -> catalog.readPoint(new long[0], Services.catalogDeadline()));
    commits =
        new Probe(() ->
            catalog
                .reserve(UNUSED_COUNTER, 0, Services.catalogDeadline())
                .orTimeout(SLOW_COMMIT.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** Whether a wait of this length is one for a fault, whoever has the lock. */
  boolean blamesCatalog(long waitedNanos) {
    return reads.failed() || (waitedNanos > LONG_WAIT.toNanos() && commits.failed());
  }

  /** Asks only while someone wants to know, and never makes them wait for the answer. */
  private static final class Probe {
    private final Supplier<CompletableFuture<?>> question;
    private Deadline nextQuestion = Deadline.after(Duration.ZERO);
    private Deadline failedUntil = nextQuestion;
    private boolean asking;

    Probe(Supplier<CompletableFuture<?>> question) {
      this.question = question;
    }

    synchronized boolean failed() {
      if (!asking && nextQuestion.passed()) {
        asking = true;
        var _ = question.get().whenComplete((_, failure) -> answered(failure == null));
      }
      return !failedUntil.passed();
    }

    private synchronized void answered(boolean well) {
      asking = false;
      nextQuestion = Deadline.after(ASK_EVERY);
      // A failure stands while the next question is out.
      failedUntil = Deadline.after(well ? Duration.ZERO : ASK_EVERY.multipliedBy(2));
    }
  }
}
