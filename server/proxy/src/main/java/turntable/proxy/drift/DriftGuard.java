package turntable.proxy.drift;

import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.FlipRate;
import turntable.controlapi.KnownShape;
import turntable.controlapi.KnownShape.Verdict;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Runs;
import turntable.engineapi.witness.Answer;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Stands between sessions and the engines, and keeps off engine B whatever has not been shown to
 * agree there.
 */
public final class DriftGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DriftGuard.class);

  private static final int REWRITES_BEFORE_REPORT = 500;

  private final Quarantines quarantines;
  private final Shapes shapes = new Shapes(Runtime.getRuntime().maxMemory() / 16);
  private final RunCounts counts;
  private final NeedNotes needs;
  private final Meter meter = new Meter();
  private final FlipRate flips = new FlipRate();
  private final WitnessCheck witnesses;
  private final Bans bans;
  private final ClusterCheck onCluster;
  private final Gate gate;
  private final Sampler sampler;
  private final Rehearsal rehearsal;
  private final Coaching coaching;
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(4, Thread.ofPlatform().daemon().name("drift-", 1).factory());

  /**
   * {@code rebind} gives a recorded shape's statement under today's definitions, in each database
   * where it can be bound, or throws if there is none.
   */
  public DriftGuard(
      Transport transport,
      Catalog catalog,
      Dispatcher dispatcher,
      Quarantines quarantines,
      RecordWriter records,
      Function<KnownShape, List<Statement>> rebind) {
    this.quarantines = quarantines;
    Findings findings = new Findings(quarantines, shapes, catalog);
    witnesses = new WitnessCheck(transport, catalog, shapes, findings);
    bans = new Bans(quarantines, witnesses);
    onCluster = new ClusterCheck(transport, catalog, witnesses, findings);
    Shadow shadow = new Shadow(findings, meter);
    gate = new Gate(catalog, dispatcher, quarantines, records, witnesses, bans, shadow);
    Slowdowns slowdowns = new Slowdowns();
    sampler = new Sampler(dispatcher, shadow, meter, slowdowns);
    rehearsal = new Rehearsal(dispatcher, meter);
    coaching = new Coaching(catalog, dispatcher);
    counts = new RunCounts(quarantines::entries);
    needs = new NeedNotes(records, counts);
    ControllerLink link =
        new ControllerLink(transport, catalog, shapes, counts, meter, rehearsal, slowdowns, flips);
    transport.serveBlocking(ControlProtocol.CHECK, shape -> check(shape, rebind));
    transport.serveBlocking(ControlProtocol.REPORT, _ -> report(link));
    transport.serveBlocking(
        ControlProtocol.SAMPLE_NOW,
        seconds -> {
          sampler.catchUp(
              shapes.all(), this::maySample, Deadline.after(Duration.ofSeconds(seconds)));
          return report(link);
        });
    every(250, () -> link.exchange(witnesses.builds()));
    every(10, witnesses::refreshBuilds);
    every(10, this::checkAhead);
    every(500, () -> sampler.takeTurn(this::maySample));
  }

  private boolean maySample(Watch watch) {
    return gate.runs(Engine.A) && gate.runs(Engine.B) && bans.on(watch).isEmpty();
  }

  private void every(long pauseMillis, Runnable chore) {
    var _ =
        timers.scheduleWithFixedDelay(
            () -> {
              try {
                chore.run();
              } catch (RpcException | SqlException | RerunException e) {
                LOG.debug("a drift check was skipped: {}", e.getMessage());
              } catch (RuntimeException e) {
                LOG.error("a drift check failed", e);
              }
            },
            0,
            pauseMillis,
            TimeUnit.MILLISECONDS);
  }

  public FlipRate flips() {
    return flips;
  }

  public Quarantine quarantine() {
    return quarantines.current();
  }

  /**
   * Checks shapes while their tables are still on A, so that few statements ever wait for a check.
   */
  private void checkAhead() {
    rewriteFresh(8);
    Watch next = gate.runs(Engine.B) ? shapes.unchecked.poll() : null;
    if (next != null) {
      witnesses.ensure(next);
    }
  }

  private void rewriteFresh(int most) {
    // Whoever reports must also wait for those that another thread has taken.
    synchronized (shapes.fresh) {
      List<Watch> fresh = new ArrayList<>();
      shapes.fresh.drainTo(fresh, most);
      fresh.forEach(witnesses::rewrite);
    }
  }

  private Method.Nothing report(ControllerLink link) {
    needs.startAfresh();
    rewriteFresh(REWRITES_BEFORE_REPORT);
    link.awaitController();
    link.exchange(witnesses.builds());
    return Method.NOTHING;
  }

  private KnownShape check(KnownShape shape, Function<KnownShape, List<Statement>> rebind) {
    Optional<Quarantine.Ban> ban = quarantines.confirmed().banOn(shape.key(), List.of());
    if (ban.isPresent()) {
      return shape.judged(Verdict.DRIFTED, 0, Gate.reason(ban.get()));
    }
    Watch watch = shapes.find(shape.key());
    try {
      if (watch == null) {
        ZoneId zone = ZoneId.of(shape.zone());
        List<Statement> candidates = rebind.apply(shape);
        Statement same =
            candidates.stream()
                .filter(each -> Shapes.keyOf(each, zone) == shape.key())
                .findFirst()
                .orElse(candidates.getFirst());
        watch = shapes.seen(same, null, zone, () -> null);
      }
    } catch (SqlException gone) {
      // Its tables may come again, as a job's temporary ones do.
      return shape.verdict() == Verdict.BLOCKED
          ? shape
          : shape.judged(Verdict.UNCHECKED, 0, gone.getMessage());
    }
    Optional<String> obstacle = gate.obstacle(watch, witnesses::ensure);
    return shape.judged(
        obstacle.isPresent() ? Verdict.DRIFTED : watch.known.verdict(),
        watch.known.checkedUnder(),
        obstacle.orElse(watch.known.reason()));
  }

  /**
   * Runs a statement through {@code runner}. Without {@code committedSchema}, its tables may be
   * defined only in its own transaction.
   */
  public Result run(
      Runner runner,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      boolean committedSchema,
      Supplier<Caller> caller) {
    Watch watch = shapes.seen(statement, invocation.parameters(), invocation.zone(), caller);
    if (invocation.forced() == Engine.A
        && statement.target() == null
        && !needs.note(Shapes.FORCED_TO_A, caller.get(), null)) {
      counts.add(Shapes.FORCED_TO_A, caller.get(), null);
    }
    boolean uncounted =
        watch.known.verdict() != Verdict.PASSED && !notesNeed(watch, statement, caller);
    try {
      return run(
          gate.new Passage(runner, watch, statement, gate.insisting(statement, invocation, point)),
          point,
          committedSchema);
    } finally {
      if (uncounted) {
        shapes.called(watch, statement, caller.get(), counts);
      }
    }
  }

  private boolean notesNeed(Watch watch, Statement statement, Supplier<Caller> caller) {
    if (!watch.known.repeated() && watch.rules.isEmpty() && !Shapes.isLong(statement)) {
      witnesses.rewrite(watch);
    }
    return watch.known.needsEngineA() && needs.note(watch.known, caller.get(), statement);
  }

  /** The statement then runs again. If the batch node was lost meanwhile, it meets that itself. */
  private void checkOnCluster(Watch watch, Statement statement, Invocation invocation) {
    try (RetryBudget budget = RetryBudget.resume()) {
      long start = System.nanoTime();
      WitnessCheck.awaitAtPaceOfB(
          () -> onCluster.run(watch, statement, invocation.zone()),
          watch,
          budget,
          invocation.cancellation());
      // A long check would otherwise leave the job too little of its deadline to start.
      budget.noteWork(System.nanoTime() - start);
    } catch (RpcException e) {
      LOG.debug("a check on the Spark cluster was cut short: {}", e.getMessage());
    }
  }

  private Result run(Gate.Passage passage, ReadPoint point, boolean committedSchema) {
    Watch watch = passage.watch;
    Statement statement = passage.statement;
    Invocation invocation = passage.invocation;
    boolean keptOffB = gate.mayReachB(statement, invocation, point) && !passage.admitsB(point);
    Engine forced = (keptOffB && statement.target() == null) ? Engine.A : invocation.forced();
    Invocation allowed = invocation.guardedBy(passage, forced);
    long start = System.nanoTime();
    try {
      Result result = passage.runner.run(statement, allowed, point);
      long now = System.nanoTime();
      meter.ran(result.engine(), (now - start) / 1_000);
      // A sample of a quarantined run would wait for the release, and then judge the old fault.
      if (committedSchema && bans.on(watch).isEmpty()) {
        sampler.offer(watch, statement, invocation, point, now, (now - start) / 1_000);
      }
      if (committedSchema && !Shapes.isLong(statement)) {
        coaching.offer(statement, invocation, point, result.engine(), (now - start) / 1_000);
        if (result.engine() == Engine.A) {
          rehearsal.offer(statement, invocation, point, (now - start) / 1_000);
        }
      }
      return result;
    } catch (SqlException e) {
      boolean toB = passage.admitted;
      if (e.state() == SqlState.UNCHECKED_FOR_BATCH) {
        checkOnCluster(watch, statement, invocation);
        throw new RerunException.TableMoved();
      }
      if (e.state() == SqlState.BEYOND_ENGINE) {
        // It had no effect, and is now a blocker. Only rows that a client streamed cannot be sent
        // again.
        witnesses.block(watch, e, System.currentTimeMillis());
        throw toB && invocation.supplied() == null ? new RerunException.TableMoved() : e;
      }
      meter.failed(toB ? Engine.B : Engine.A, e);
      // An error is an answer too, and may be one that only engine B gives.
      if (toB && committedSchema && !Answer.isFault(e)) {
        long now = System.nanoTime();
        sampler.offer(watch, statement, invocation, point, now, (now - start) / 1_000);
      }
      throw e;
    }
  }

  /** Checks a statement that no client is running, as if one had. Nothing is read or written. */
  public ControlProtocol.Logged checkUnsent(
      Statement statement, ZoneId zone, Caller caller, long count) {
    Watch watch = shapes.seen(statement, null, zone, () -> caller);
    return new ControlProtocol.Logged(
        check(watch.known.seenAgain(), _ -> List.of(statement)),
        Shapes.tablesOf(statement),
        new Runs(watch.key, caller, count, System.currentTimeMillis(), counts.targetOf(statement)));
  }

  /** Whether one of its tables is set to have every statement compared first. */
  public boolean verifies(Statement statement) {
    return gate.verifies(statement);
  }

  @Override
  public void close() {
    timers.shutdownNow();
  }
}
