package turntable.proxy.session;

import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import turntable.catalog.api.Catalog;
import turntable.controlapi.RecordWriter;
import turntable.kernel.Resources;
import turntable.metadata.Mirror;
import turntable.metadata.Numbers;
import turntable.proxy.admin.SubscriptionCommands;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.plan.PlanCache;
import turntable.proxy.plan.ResultCache;
import turntable.proxy.settings.ProxySettings;
import turntable.proxy.spi.Procedure;
import turntable.proxy.spi.SystemCatalog;
import turntable.proxy.statistics.Statistics;
import turntable.proxy.transaction.ClusterAccess;
import turntable.proxy.transaction.StoppedSources;
import turntable.sql.memory.MemoryAccount;

/** What all the sessions of one proxy share. */
public record Services(
    ProxySettings settings,
    Catalog catalog,
    Mirror mirror,
    Dispatcher dispatcher,
    DriftGuard drift,
    RecordWriter records,
    PlanCache plans,
    ResultCache results,
    SystemCatalog system,
    Resources kernel,
    MemoryAccount memory,
    Sessions sessions,
    Statistics statistics,
    DatabaseUsers databases,
    Numbers entryIds,
    Map<String, Procedure> procedures,
    SubscriptionCommands subscriptions,
    StoppedSources sources,
    ScheduledExecutorService timer) {
  /** For the sessions of one database. */
  public Services in(long database) {
    return new Services(
        settings,
        catalog,
        mirror.in(database),
        dispatcher,
        drift,
        records,
        plans,
        results,
        system,
        kernel,
        memory,
        sessions,
        statistics,
        databases,
        entryIds,
        procedures,
        subscriptions,
        sources,
        timer);
  }

  ClusterAccess cluster() {
    return new ClusterAccess(mirror, dispatcher, entryIds, sources);
  }
}
