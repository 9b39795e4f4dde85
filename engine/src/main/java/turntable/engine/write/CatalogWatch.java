package turntable.engine.write;

import java.time.Duration;
import turntable.catalog.api.Catalog;
import turntable.engine.run.Services;
import turntable.net.Deadline;

/**
 * Tells those who wait for locks whether the catalog answers. While it does not, each holder in a
 * queue would keep the lock until its own time ran out, and the waits would add up.
 */
final class CatalogWatch {
  private static final Duration ASK_EVERY = Duration.ofMillis(250);

  private final Catalog catalog;
  private Deadline nextQuestion = Deadline.after(Duration.ZERO);
  private Deadline downUntil = nextQuestion;
  private boolean asking;

  CatalogWatch(Catalog catalog) {
    this.catalog = catalog;
  }

  synchronized boolean catalogIsDown() {
    if (!asking && nextQuestion.passed()) {
      asking = true;
      var _ =
          catalog
              .readPoint(new long[0], Services.catalogDeadline())
              .whenComplete((_, failure) -> answered(failure == null));
    }
    return !downUntil.passed();
  }

  private synchronized void answered(boolean up) {
    asking = false;
    nextQuestion = Deadline.after(ASK_EVERY);
    downUntil = up ? Deadline.after(Duration.ZERO) : nextQuestion;
  }
}
