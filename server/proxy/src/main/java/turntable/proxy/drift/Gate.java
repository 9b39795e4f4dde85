package turntable.proxy.drift;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.controlapi.DriftReport;
import turntable.controlapi.Flip;
import turntable.controlapi.KnownShape.Verdict;
import turntable.controlapi.Quarantine;
import turntable.controlapi.RecordWriter;
import turntable.engineapi.Terms;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.EngineGuard;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Relation;

/** Decides whether a statement may run on engine B, from what the checks have found. */
final class Gate {
  private static final Duration WAIT_BEFORE_ENGINE_A = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final Dispatcher dispatcher;
  private final Quarantines quarantines;
  private final RecordWriter records;
  private final WitnessCheck witnesses;
  private final Bans bans;
  private final Shadow shadow;

  Gate(
      Catalog catalog,
      Dispatcher dispatcher,
      Quarantines quarantines,
      RecordWriter records,
      WitnessCheck witnesses,
      Bans bans,
      Shadow shadow) {
    this.catalog = catalog;
    this.dispatcher = dispatcher;
    this.quarantines = quarantines;
    this.records = records;
    this.witnesses = witnesses;
    this.bans = bans;
    this.shadow = shadow;
  }

  boolean runs(Engine engine) {
    return catalog.fleet().writer(engine, 0) != null;
  }

  boolean verifies(Statement statement) {
    List<Long> verified = quarantines.current().verified();
    return !verified.isEmpty() && Arrays.stream(statement.tableIds()).anyMatch(verified::contains);
  }

  /** Why the shape is quarantined, after checking it if need be. */
  Optional<String> obstacle(Watch watch, Consumer<Watch> check) {
    Optional<Quarantine.Ban> ban = bans.on(watch);
    if (ban.isEmpty()
        && (watch.known.verdict() == Verdict.DRIFTED || !watch.judgedUnder(witnesses.builds()))) {
      check.accept(watch);
      ban = bans.on(watch);
    }
    return ban.map(Gate::reason);
  }

  static String reason(Quarantine.Ban ban) {
    return "it is quarantined by drift report " + ban.report();
  }

  /** A statement that must run on the Spark cluster does not fall back on engine A either. */
  Invocation insisting(Statement statement, Invocation invocation, ReadPoint point) {
    return invocation.cancellation().terms().batchRows() == Terms.ALWAYS_BATCH
            && invocation.forced() == null
            && mayReachB(statement, invocation, point)
        ? invocation.guardedBy(invocation.guard(), Engine.B)
        : invocation;
  }

  /** Decides for one run of a statement, at each read point with which it is about to go to B. */
  final class Passage implements EngineGuard {
    final Runner runner;
    final Watch watch;
    final Statement statement;
    final Invocation invocation;
    private long decidedAt = -1;
    boolean admitted;

    Passage(Runner runner, Watch watch, Statement statement, Invocation invocation) {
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

    private boolean mayUseA() {
      return (statement.target() == null
              ? invocation.forced() != Engine.B
              : invocation.forced() == null)
          && dispatcher.hasEngineA();
    }

    private boolean admit(ReadPoint point) {
      Optional<String> obstacle;
      try {
        obstacle = obstacleAt(point);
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
      String refusal = "engine B may not run this statement: " + obstacle.get();
      if (!mayUseA()) {
        throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, refusal);
      }
      noteMoveBack(statement, point, refusal);
      return false;
    }

    private Optional<String> obstacleAt(ReadPoint point) {
      Optional<String> obstacle =
          obstacle(watch, shape -> awaitCheck(shape, statement, invocation))
              .or(() -> watch.engineLimit(witnesses.builds()));
      return obstacle.isPresent()
              || watch.known.verdict() == Verdict.BLOCKED
              || !verifies(statement)
          ? obstacle
          : verify(point);
    }

    /** What cannot be shown to agree does not run on B. */
    private Optional<String> verify(ReadPoint point) {
      Optional<String> unknown =
          Optional.of(
              "it uses a verified table, and the engines' answers to it cannot be compared");
      if (invocation.supplied() != null || !DrawnValues.areOnlyPassedOn(statement.shipped())) {
        return unknown;
      }
      try {
        return switch (shadow
            .compare(runner, watch, statement, invocation, point, DriftReport.Layer.VERIFY)
            .finding()) {
          case AGREED -> Optional.empty();
          case DRIFTED -> bans.on(watch).map(Gate::reason).or(() -> unknown);
          case UNKNOWN -> unknown;
        };
      } catch (SqlException e) {
        if (e.state() == SqlState.BEYOND_ENGINE || e.state() == SqlState.INTERNAL_ERROR) {
          return unknown;
        }
        throw e;
      }
    }
  }

  boolean mayReachB(Statement statement, Invocation invocation, ReadPoint point) {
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
}
