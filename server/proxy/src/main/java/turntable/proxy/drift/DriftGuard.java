package turntable.proxy.drift;

import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.controlapi.Caller;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.Flip;
import turntable.controlapi.FlipRate;
import turntable.controlapi.KnownShape;
import turntable.controlapi.KnownShape.Verdict;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.controlapi.Runs;
import turntable.engineapi.Recomputation;
import turntable.engineapi.Terms;
import turntable.engineapi.witness.Answer;
import turntable.metadata.Entries;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.EngineGuard;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.plan.ResultCache;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Relation;

/**
 * Stands between sessions and the engines, and keeps off engine B whatever has not been shown to
 * agree there.
 */
public final class DriftGuard implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DriftGuard.class);

  private static final int REWRITES_BEFORE_REPORT = 500;
  private static final Duration WAIT_BEFORE_ENGINE_A = Duration.ofSeconds(2);

  private static final Duration OFF_CLUSTER_AFTER_FAULT = Duration.ofSeconds(10);

  private static final String INCOMPARABLE =
      "it uses a verified table, and the engines' answers to it cannot be compared";

  private final Catalog catalog;
  private final Dispatcher dispatcher;

  private final Quarantines quarantines;
  private final RecordWriter records;
  private final Shapes shapes = new Shapes(Runtime.getRuntime().maxMemory() / 16);
  private final RunCounts counts;
  private final NeedNotes needs;
  private final RunRecords runRecords;
  private final Meter meter = new Meter();
  private final FlipRate flips = new FlipRate();
  private final WitnessCheck witnesses;
  private final Bans bans;
  private final ClusterCheck onCluster;
  private final Shadow shadow;
  private final Sampler sampler;
  private final Rehearsal rehearsal;
  private final Coaching coaching;
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(5, Thread.ofPlatform().daemon().name("drift-", 1).factory());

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
    this.catalog = catalog;
    this.dispatcher = dispatcher;
    this.records = records;

    this.quarantines = quarantines;
    Findings findings = new Findings(quarantines, shapes, catalog);
    witnesses = new WitnessCheck(transport, catalog, shapes, findings);
    bans = new Bans(quarantines, witnesses, rebind);
    onCluster = new ClusterCheck(transport, catalog, witnesses, findings);
    shadow = new Shadow(catalog, dispatcher, findings, meter);
    Slowdowns slowdowns = new Slowdowns();
    sampler = new Sampler(new Repeats(catalog, dispatcher), shadow, meter, slowdowns);
    rehearsal = new Rehearsal(catalog, dispatcher, meter);
    coaching = new Coaching(catalog, dispatcher);
    counts = new RunCounts(quarantines::entries);
    needs = new NeedNotes(records, counts);
    runRecords = new RunRecords(shapes, counts, needs, witnesses, quarantines, bans);
    ControllerLink link =
        new ControllerLink(transport, catalog, shapes, counts, meter, rehearsal, slowdowns, flips);
    transport.serveBlocking(
        ControlProtocol.CHECK, shape -> check(shape, rebind, witnesses::ensure));
    transport.serveBlocking(ControlProtocol.CHECK_BANS, shape -> check(shape, rebind, _ -> {}));
    transport.serveBlocking(
        ControlProtocol.CHECK_PROGRESS,
        key -> Optional.ofNullable(shapes.find(key)).map(watch -> watch.signsOfB.get()).orElse(0L));
    transport.serveBlocking(ControlProtocol.REPORT, _ -> report(link));
    transport.serveBlocking(
        ControlProtocol.REPORT_TO_DEPUTY,
        _ -> {
          link.reportToDeputy();
          return report(link);
        });
    transport.serveBlocking(
        ControlProtocol.SAMPLE_NOW,
        seconds -> {
          sampler.catchUp(
              shapes.all(), this::maySample, Deadline.after(Duration.ofSeconds(seconds)));
          return report(link);
        });
    every(250, () -> link.exchange(witnesses.builds()));
    every(250, runRecords::followBans);
    every(10, witnesses::refreshBuilds);
    every(10, this::checkAhead);
    every(500, () -> sampler.takeTurn(this::maySample));
  }

  private boolean maySample(Watch watch) {
    return runs(Engine.A) && runs(Engine.B) && bans.on(watch).isEmpty();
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

  /** Ask before the answer that is to be cached is computed. */
  public ResultCache.Era era() {
    return new ResultCache.Era(quarantines.changedAt(), witnesses.builds());
  }

  private boolean runs(Engine engine) {
    return catalog.fleet().writer(engine, 0) != null;
  }

  /**
   * Checks shapes while their tables are still on A, so that few statements ever wait for a check.
   */
  private void checkAhead() {
    rewriteFresh(8);
    Watch next = runs(Engine.B) ? shapes.unchecked.poll() : null;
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
    runRecords.followBans();
    link.awaitController();
    link.exchange(witnesses.builds());
    return Method.NOTHING;
  }

  private KnownShape check(
      KnownShape shape, Function<KnownShape, List<Statement>> rebind, Consumer<Watch> witness) {
    // Another proxy may know of a spelling, or of tables, that this one cannot hold against a ban.
    Optional<Quarantine.Ban> ban =
        quarantines.confirmed().bans().stream()
            .filter(each -> each.shape() == shape.key() || each.reason().equals(shape.reason()))
            .findFirst();
    if (ban.isPresent()) {
      return shape.judged(Verdict.DRIFTED, 0, ban.get().reason());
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
    Optional<String> obstacle = obstacle(watch, witness);
    return shape.judged(
        obstacle.isPresent() ? Verdict.DRIFTED : watch.known.verdict(),
        watch.known.checkedUnder(),
        obstacle.orElse(watch.known.reason()));
  }

  /** Why the shape is quarantined, after checking it if need be. */
  private Optional<String> obstacle(Watch watch, Consumer<Watch> check) {
    Optional<Quarantine.Ban> ban = bans.on(watch);
    if (ban.isEmpty()
        && (watch.known.verdict() == Verdict.DRIFTED || !watch.judgedUnder(witnesses.builds()))) {
      check.accept(watch);
      ban = bans.on(watch);
    }
    return ban.map(Quarantine.Ban::reason);
  }

  /**
   * Runs a statement through {@code runner}. Without {@code committedSchema}, its tables may be
   * defined only in its own transaction. Such a change may also have them {@code verifiedHere}.
   */
  public Result run(
      Runner runner,
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      boolean committedSchema,
      boolean verifiedHere,
      Supplier<Caller> caller) {
    return runRecords.around(
        statement,
        invocation,
        caller,
        watch ->
            run(
                new Passage(
                    runner,
                    watch,
                    statement,
                    insisting(statement, invocation, point),
                    point,
                    verifiedHere),
                point,
                committedSchema,
                caller));
  }

  /**
   * For a statement that the cache has answered. Its next run may need an engine, so it leaves the
   * same record of its shape and its need of engine A.
   */
  public void noteAnswered(Run run, Supplier<Caller> caller) {
    Watch watch = runRecords.around(run.statement, run.invocation, caller, seen -> seen);
    if (sampler.wants(watch, System.nanoTime())) {
      offerSample(watch, run, () -> RowsRead.AT_ITS_POINT, watch.lastRunMicros, caller);
    }
  }

  private static boolean insistsOnCluster(Invocation invocation) {
    return invocation.cancellation().terms().batchRows() == Terms.ALWAYS_BATCH;
  }

  /** A statement that must run on the Spark cluster does not fall back on engine A either. */
  private Invocation insisting(Statement statement, Invocation invocation, ReadPoint point) {
    return insistsOnCluster(invocation)
            && invocation.forced() == null
            && mayReachB(statement, invocation, point)
        ? invocation.guardedBy(invocation.guard(), Engine.B)
        : invocation;
  }

  /**
   * The statement then runs again: after a fault on its engine node, if the session allows that.
   */
  private void checkOnCluster(Watch watch, Statement statement, Invocation invocation) {
    try (RetryBudget budget = RetryBudget.resume()) {
      WitnessCheck.awaitAtPaceOfB(
          () -> onCluster.run(watch, statement, invocation.zone()),
          watch,
          budget,
          invocation.cancellation());
    } catch (RpcException e) {
      if (insistsOnCluster(invocation) && watch.isOffCluster()) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "this statement could not be checked on the Spark cluster: " + e.getMessage());
      }
      LOG.debug("a check on the Spark cluster was cut short: {}", e.getMessage());
      watch.offClusterUntil = Deadline.after(OFF_CLUSTER_AFTER_FAULT);
    }
  }

  private Result run(
      Passage passage, ReadPoint point, boolean committedSchema, Supplier<Caller> caller) {
    Watch watch = passage.watch;
    Statement statement = passage.statement;
    Invocation invocation = passage.invocation;
    boolean keptOffB = mayReachB(statement, invocation, point) && !passage.admitsB(point);
    Engine forced = (keptOffB && statement.target() == null) ? Engine.A : invocation.forced();
    Invocation allowed = invocation.guardedBy(passage, forced);
    long start = System.nanoTime();
    Supplier<RowsRead> forSample =
        committedSchema && sampler.wants(watch, start)
            ? passage.runner.rowsRead(statement, point)
            : null;
    Run run = new Run(statement, invocation, point);
    try {
      Result result = passage.onAllowedNodes(() -> passage.runner.run(statement, allowed, point));
      long micros = (System.nanoTime() - start) / 1_000;
      meter.ran(result.engine(), micros);
      if (forSample != null) {
        offerSample(watch, run, forSample, micros, caller);
      }
      if (committedSchema) {
        watch.runs.increment();
        offerCoaching(run, result.engine(), micros);
        if (result.engine() == Engine.A && rehearsal.wants(statement, () -> false)) {
          rehearsal.offer(statement, invocation, point, micros);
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
      if (toB && forSample != null && !Answer.isFault(e)) {
        offerSample(watch, run, forSample, (System.nanoTime() - start) / 1_000, caller);
      }
      throw e;
    }
  }

  /** One run of a statement, as a sample or a rehearsal could repeat it. */
  public record Run(Statement statement, Invocation invocation, ReadPoint point) {}

  private void offerSample(
      Watch watch, Run run, Supplier<RowsRead> rows, long micros, Supplier<Caller> caller) {
    // A sample of a quarantined run would wait for the release, and then judge the old fault.
    if (bans.on(watch).isEmpty()) {
      if (watch.known.verdict() == Verdict.PASSED && !Shapes.isLong(run.statement)) {
        watch.lastSent = new Watch.Sent(run.statement, caller.get());
      }
      sampler.offer(watch, run, rows, micros);
    }
  }

  private void offerCoaching(Run run, Engine engine, long micros) {
    if (!Shapes.isLong(run.statement)) {
      coaching.offer(run.statement, run.invocation, run.point, engine, micros);
    }
  }

  /** Null unless the read has run in this zone, and its further runs need nothing that waits. */
  public @Nullable Clearance clear(Statement read, ZoneId zone) {
    Watch watch = shapes.watchOf(read, zone);
    List<Quarantine.Ban> known = quarantines.current().bans();
    if (watch == null || watch.known.needsEngineA()) {
      return null;
    }
    bans.compare(watch, read);
    return bans.on(watch).isEmpty() ? new Clearance(watch, read, known) : null;
  }

  /** Leave for a read, on any similar tables, to run in batches. None of its methods waits. */
  public final class Clearance {
    private final Watch watch;
    private final Statement model;

    /** None of these covers it. */
    private final List<Quarantine.Ban> compared;

    private Clearance(Watch watch, Statement model, List<Quarantine.Ban> compared) {
      this.watch = watch;
      this.model = model;
      this.compared = compared;
    }

    /** {@code quarantine} must be as new as the read's read point. */
    public boolean holdsFor(long[] tableIds, Quarantine quarantine) {
      return !watch.known.needsEngineA()
          && quarantine.bans().equals(compared)
          && !verifies(tableIds, quarantine);
    }

    public boolean admitsB() {
      return watch.known.verdict() == Verdict.PASSED && watch.judgedUnder(witnesses.builds());
    }

    /**
     * Leaves the record that any run does. The run is made only if something needs it.
     *
     * @param engine null for an answer from the cache
     * @param isNewToB whether the node of B that would run it lacks its plan
     */
    public void noteRun(
        long[] tableIds,
        @Nullable Engine engine,
        long micros,
        Supplier<Run> run,
        BooleanSupplier isNewToB,
        Supplier<Caller> caller) {
      shapes.seenOn(watch, model, tableIds);
      if (watch.known.verdict() != Verdict.PASSED) {
        shapes.called(watch, run.get().statement, caller.get(), counts);
      }
      if (sampler.wants(watch, System.nanoTime())) {
        offerSample(
            watch,
            run.get(),
            () -> model.target() == null ? RowsRead.AT_ITS_POINT : RowsRead.BY_KEY,
            engine == null ? watch.lastRunMicros : micros,
            caller);
      }
      if (engine == null) {
        return;
      }
      watch.runs.increment();
      meter.ran(engine, micros);
      if (engine == Engine.A && rehearsal.wants(model, isNewToB)) {
        Run whole = run.get();
        rehearsal.offer(whole.statement, whole.invocation, whole.point, micros);
      }
      if (coaching.isOpen()) {
        offerCoaching(run.get(), engine, micros);
      }
    }
  }

  /** Decides for one run of a statement, at each read point with which it is about to go to B. */
  private final class Passage implements EngineGuard {
    private final Runner runner;
    private final Watch watch;
    private final Statement statement;
    private final Invocation invocation;
    private final ReadPoint snapshot;
    private final boolean verifiedHere;
    private long decidedAt = -1;
    private boolean admitted;

    Passage(
        Runner runner,
        Watch watch,
        Statement statement,
        Invocation invocation,
        ReadPoint snapshot,
        boolean verifiedHere) {
      this.verifiedHere = verifiedHere;
      this.snapshot = snapshot;
      this.runner = runner;
      this.watch = watch;
      this.statement = statement;
      this.invocation = invocation;
    }

    @Override
    public boolean admitsB(ReadPoint point) {
      if (decidedAt != point.position()) {
        admitted = false;
        quarantines.catchUpTo(point);
        bans.compare(watch, statement);
        admitted = admit(point);
        decidedAt = point.position();
      }
      return admitted;
    }

    <T> T onAllowedNodes(Supplier<T> work) {
      return watch.isOffCluster() && !insistsOnCluster(invocation)
          ? invocation.cancellation().offTheCluster(work)
          : work.get();
    }

    private boolean mayUseA() {
      return (statement.target() == null
              ? invocation.forced() != Engine.B
              : invocation.forced() == null)
          && dispatcher.hasEngineA();
    }

    private boolean admit(ReadPoint point) {
      Optional<String> obstacle;
      try {
        obstacle = findObstacle();
      } catch (RpcException e) {
        if (statement.target() == null && invocation.forced() != Engine.B && runs(Engine.A)) {
          return false;
        }
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "this statement could not be checked on engine B: " + e.getMessage());
      }
      if (obstacle.isEmpty()) {
        // Dispatch is about to move the table back, as it cannot rewrite the statement.
        if (watch.known.verdict() == Verdict.BLOCKED && mayUseA()) {
          noteMoveBack(statement, point, watch.known.reason());
        }
        return true;
      }
      leaveToA(obstacle.get(), point);
      return false;
    }

    private void leaveToA(String obstacle, ReadPoint point) {
      String refusal = "engine B may not run this statement: " + obstacle;
      if (!mayUseA()) {
        throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, refusal);
      }
      noteMoveBack(statement, point, refusal);
    }

    private Optional<String> findObstacle() {
      Optional<String> obstacle =
          obstacle(watch, shape -> awaitCheck(shape, statement, invocation))
              .or(() -> watch.engineLimit(witnesses.builds()));
      return obstacle.isPresent() || watch.known.verdict() == Verdict.BLOCKED || !verifies()
          ? obstacle
          : verify();
    }

    @Override
    public boolean verifies() {
      return verifiedHere || DriftGuard.this.verifies(statement);
    }

    @Override
    public boolean admitsRecomputed(CallBasis basis, @Nullable List<Recomputation> queries) {
      ReadPoint point = basis.point();
      Optional<String> obstacle =
          queries == null
              ? Optional.of(INCOMPARABLE)
              : obstacleIn(() -> shadow.verify(basis, watch, asRun(point), queries));
      obstacle.ifPresent(reason -> leaveToA(reason, point));
      return obstacle.isEmpty();
    }

    private Run asRun(ReadPoint point) {
      return new Run(statement, invocation, point);
    }

    /**
     * A write keeps its snapshot through flips, so one comparison there speaks for all attempts.
     */
    private Optional<String> verify() {
      if (!dispatcher.hasEngineA()) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "this statement uses a table that is verified against engine A, which is off")
            .with(
                'H',
                "Start engine A, or call turntable.verify_table with false. turntable.needs_engine_a lists such tables.");
      }
      return invocation.supplied() != null || !DrawnValues.areOnlyPassedOn(statement.shipped())
          ? Optional.of(INCOMPARABLE)
          : obstacleIn(() -> shadow.verify(runner, watch, asRun(snapshot)));
    }

    /** What cannot be shown to agree does not run on B. */
    private Optional<String> obstacleIn(Supplier<Shadow.Finding> comparison) {
      try {
        return switch (onAllowedNodes(comparison)) {
          case AGREED -> Optional.empty();
          case DRIFTED ->
              Optional.of(bans.on(watch).map(Quarantine.Ban::reason).orElse(INCOMPARABLE));
          case UNKNOWN -> Optional.of(INCOMPARABLE);
        };
      } catch (SqlException e) {
        if (e.state() == SqlState.UNCHECKED_FOR_BATCH) {
          checkOnCluster(watch, statement, invocation);
          return bans.on(watch).map(Quarantine.Ban::reason).or(() -> obstacleIn(comparison));
        }
        if (e.state() == SqlState.BEYOND_ENGINE || e.state() == SqlState.INTERNAL_ERROR) {
          return Optional.of(INCOMPARABLE);
        }
        throw e;
      }
    }
  }

  private boolean mayReachB(Statement statement, Invocation invocation, ReadPoint point) {
    Relation target = statement.target();
    if (target != null) {
      return isOnB(target.id(), point);
    }
    if (invocation.forced() != null) {
      return invocation.forced() == Engine.B;
    }
    for (long table : statement.tableIds()) {
      if (isOnB(table, point)) {
        return true;
      }
    }
    return !runs(Engine.A);
  }

  private static boolean isOnB(long table, ReadPoint point) {
    TableHead head = point.tables().get(table);
    return head != null && head.route().engine() == Engine.B;
  }

  private void noteMoveBack(Statement statement, ReadPoint point, String reason) {
    Relation target = statement.target();
    if (target != null && isOnB(target.id(), point)) {
      try (RetryBudget budget = RetryBudget.resume()) {
        records.noteUnlessThere(
            Engine.A,
            target.id(),
            new Naming(quarantines.entries()).ofAll(target.id()),
            Flip.AUTOMATIC,
            "a write needs engine A: " + reason,
            budget.deadline());
      }
    }
  }

  /** Checks a statement that no client is running, as if one had. Nothing is read or written. */
  public ControlProtocol.Logged checkUnsent(
      Statement statement, ZoneId zone, Caller caller, long count) {
    Watch watch = shapes.seen(statement, null, zone, () -> caller);
    return new ControlProtocol.Logged(
        check(watch.known.seenAgain(), _ -> List.of(statement), witnesses::ensure),
        Shapes.tablesOf(statement),
        new Runs(watch.key, caller, count, System.currentTimeMillis(), counts.targetOf(statement)));
  }

  /** A read that may run on A waits least. A session that forces B has asked for B's pace. */
  private void awaitCheck(Watch watch, Statement statement, Invocation invocation) {
    Duration wait =
        statement.target() == null && runs(Engine.A)
            ? WAIT_BEFORE_ENGINE_A
            : TimeLimits.DRIFT_CHECK;
    try (RetryBudget budget = RetryBudget.resume()) {
      if (invocation.forced() == Engine.B) {
        witnesses.ensureAtPaceOfB(watch, budget, invocation.cancellation());
      } else {
        witnesses.ensureWithin(watch, budget.deadline().atMost(wait), invocation.cancellation());
      }
    }
  }

  /** Whether one of its tables is set to have every statement compared first. */
  public boolean verifies(Statement statement) {
    return verifies(statement.sourceIds(), quarantines.current());
  }

  /** The same under a transaction's own entries. */
  public static boolean verifies(Statement statement, Entries entries) {
    return verifies(statement.sourceIds(), Quarantines.in(entries));
  }

  private static boolean verifies(long[] tableIds, Quarantine quarantine) {
    List<Long> verified = quarantine.verified();
    return !verified.isEmpty() && Arrays.stream(tableIds).anyMatch(verified::contains);
  }

  @Override
  public void close() {
    timers.shutdownNow();
  }
}
