package turntable.engine.run;

import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.kernel.Resources;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.table.Tables;

/**
 * What the parts of one engine node share.
 *
 * @param batchAnswers where rows from the Spark cluster wait; null if there is no such cluster
 */
public record Services(
    Engine engine,
    Transport transport,
    Catalog catalog,
    Tables tables,
    IdSource ids,
    PlanCache plans,
    StagedViews staged,
    @Nullable Resources batchAnswers,
    Profiles profiles,
    BatchStart batchStart,
    RecentRuns recentRuns) {
  public Services(
      Engine engine,
      Transport transport,
      Catalog catalog,
      Tables tables,
      IdSource ids,
      PlanCache plans,
      StagedViews staged,
      @Nullable Resources batchAnswers) {
    this(
        engine,
        transport,
        catalog,
        tables,
        ids,
        plans,
        staged,
        batchAnswers,
        new Profiles(),
        new BatchStart(),
        new RecentRuns());
  }

  /** The one in which this engine computes, for a session that has the other. */
  ZoneId zoneOfQueries(ZoneId ofSession) {
    return engine == Engine.A ? ofSession : ZoneOffset.UTC;
  }

  public static Deadline catalogDeadline() {
    return Deadline.after(TimeLimits.ENGINE_TO_CATALOG);
  }
}
