package turntable.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engine.run.Services;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.table.UsedTable;

/**
 * Keeps this node's busy tables loaded on their {@link Fleet#deputy deputies}. After a zone's loss
 * those tables have a backlog, which would grow while their rows were fetched one by one.
 */
final class Deputies implements AutoCloseable {
  private static final Method<TablesToLoad, Method.Nothing> STAND_BY =
      Method.of("engine.standBy", TablesToLoad.class, Method.Nothing.class);

  private static final Duration EVERY = Duration.ofSeconds(5);
  private static final Duration LONGEST_LOAD = Duration.ofMinutes(1);

  private final Services services;
  private final Member self;
  private final Set<Member> loading = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());

  Deputies(Services services, Member self) {
    this.services = services;
    this.self = self;
    services.transport().serveBlocking(STAND_BY, this::load);
    var _ =
        timer.scheduleWithFixedDelay(
            this::advise, EVERY.toMillis(), EVERY.toMillis(), TimeUnit.MILLISECONDS);
  }

  void advise() {
    Fleet fleet = services.catalog().fleet();
    Map<Member, List<UsedTable>> byDeputy = new LinkedHashMap<>();
    for (UsedTable table : services.tables().takeBusy()) {
      Member deputy = fleet.deputy(services.engine(), table.id());
      if (deputy != null && self.equals(fleet.writer(services.engine(), table.id()))) {
        byDeputy.computeIfAbsent(deputy, _ -> new ArrayList<>()).add(table);
      }
    }
    byDeputy.forEach(this::advise);
  }

  private void advise(Member deputy, List<UsedTable> tables) {
    if (loading.add(deputy)) {
      var _ =
          services
              .transport()
              .call(
                  deputy.address(),
                  STAND_BY,
                  TablesToLoad.firstOf(tables),
                  Deadline.after(LONGEST_LOAD))
              .whenComplete((_, _) -> loading.remove(deputy));
    }
  }

  private Method.Nothing load(TablesToLoad advice) {
    advice.tables().forEach(table -> TablesToLoad.load(table, services.tables()));
    return Method.NOTHING;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
