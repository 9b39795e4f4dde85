package turntable.engine.run;

import java.time.Duration;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.table.Tables;

/** What the parts of one engine node share. */
public record Services(
    Engine engine,
    Transport transport,
    Catalog catalog,
    Tables tables,
    IdSource ids,
    PlanCache plans,
    StagedViews staged) {
  /** An engine gives up on the catalog early enough for the proxy to try elsewhere. */
  static final Duration CATALOG_WAIT = Duration.ofSeconds(3);

  public static Deadline catalogDeadline() {
    return Deadline.after(CATALOG_WAIT);
  }
}
