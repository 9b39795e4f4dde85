package turntable.control;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import turntable.blob.BlobStore;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.IdSource;
import turntable.control.entries.EntryCache;
import turntable.control.migration.WarmUpPhase;
import turntable.control.shapes.Findings;
import turntable.control.shapes.Reused;
import turntable.control.shapes.RollCall;
import turntable.control.shapes.ShapeBook;
import turntable.control.shapes.ShapeChecks;
import turntable.control.shapes.SlowShapes;
import turntable.control.traffic.TrafficHistory;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.TrafficWindow;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.memory.Futures;

/** The part of a controller that hears the proxies' reports, and answers questions about them. */
final class Adviser {
  static final Duration SAVE_EVERY = Duration.ofSeconds(30);

  final EntryCache entries;
  final RecordWriter records;
  final ShapeBook shapes;
  final SlowShapes slow;
  final TrafficWindow traffic = new TrafficWindow();
  final WarmUpPhase stage = new WarmUpPhase(traffic);
  final RollCall rollCall;

  private final TrafficHistory history = new TrafficHistory();
  private final ShapeChecks checks;
  private final Findings findings;
  private final Reused<Needs> recentNeeds;
  private final Reused<Progress> recentProgress;

  Adviser(Transport transport, Catalog catalog, BlobStore store, String firstDatabase) {
    entries = new EntryCache(catalog, firstDatabase);
    rollCall = new RollCall(transport, catalog);
    checks = new ShapeChecks(transport, catalog);
    records = new RecordWriter(catalog, new IdSource(catalog));
    shapes = new ShapeBook(store, entries, checks, records);
    slow = new SlowShapes(shapes, entries);
    findings = new Findings(entries, shapes, rollCall, checks, records);
    recentNeeds = new Reused<>(findings::needs, System::nanoTime);
    recentProgress = new Reused<>(findings::progress, System::nanoTime);
  }

  /** Reports go to the adviser that {@code told} gives, and questions to that of {@code asked}. */
  static void serve(Transport transport, Supplier<Adviser> told, Supplier<Adviser> asked) {
    transport.serveBlocking(ControlProtocol.OBSERVE, seen -> told.get().observe(seen));
    transport.serveBlocking(ControlProtocol.REMEMBER, logged -> told.get().shapes.remember(logged));
    transport.serveBlocking(ControlProtocol.CHECKING, _ -> told.get().checks.progress());
    transport.serveBlocking(ControlProtocol.SLOWDOWNS, tables -> asked.get().slow.matching(tables));
    transport.serveBlocking(ControlProtocol.TRAFFIC, _ -> asked.get().traffic.recent());
    transport.serveBlocking(ControlProtocol.HISTORY, _ -> asked.get().history.all());
    transport.serveBlocking(
        ControlProtocol.READINESS, tables -> asked.get().findings.readiness(tables));
    transport.serveBlocking(
        ControlProtocol.READINESS_BY_ID, ids -> asked.get().findings.readiness(ids));
    transport.serveBlocking(ControlProtocol.DRY_RUN, tables -> asked.get().findings.dryRun(tables));
    transport.serveBlocking(ControlProtocol.NEEDS, _ -> asked.get().findings.needs());
    transport.serveBlocking(ControlProtocol.RECENT_NEEDS, _ -> asked.get().recentNeeds.get());
    transport.serveBlocking(ControlProtocol.RECENT_PROGRESS, _ -> asked.get().recentProgress.get());
    transport.serveBlocking(ControlProtocol.DISMISS, id -> asked.get().dismiss(id));
  }

  /** To be called at each {@link TrafficHistory#STEP}. */
  void noteTraffic() {
    history.add(traffic.recent());
  }

  void saveBeforeLeaving() {
    Futures.awaitFor(
        CompletableFuture.runAsync(shapes::save, Thread::startVirtualThread),
        TimeLimits.SILENCE.toNanos());
  }

  private Verdicts observe(Observations seen) {
    traffic.add(seen.traffic());
    slow.hear(seen.slow());
    return shapes.observe(seen, stage.report(seen.rehearsed()));
  }

  private boolean dismiss(long id) {
    // A run from before the dismissal must not bring the row back.
    rollCall.hearProxies();
    boolean known = shapes.dismiss(id);
    recentNeeds.forget();
    return known;
  }
}
