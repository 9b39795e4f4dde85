package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.controlapi.Caller;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.QuickSteps;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Values;
import turntable.proxy.statistics.Line;

/** One statement on its way through a round, under a decision that the general path has left. */
abstract sealed class BatchedStatement permits BatchedRead, BatchedWrite {
  final Desk desk;
  final ClientRequest request;
  final long[] tableIds;
  final Services services;
  final Session session;
  final Values settings;
  final Decisions.Audience audience;
  final Entries entries;
  final ClientRequest.Part part;
  final Choice choice;
  final Decision decision;
  final Decision.InZone inZone;
  final byte[] parameters;
  Reception.@Nullable Place place;

  /** Null unless its transaction has locked or changed rows, or is about to. */
  @Nullable QuickSteps steps;

  /** Null until it has been confirmed. */
  @Nullable ReadPoint point;

  /** A node that vanished while it had the statement. */
  @Nullable Member lost;

  /** Whether its round is done with it. */
  boolean hasEnded;

  final long startedAt = System.nanoTime();
  private DriftGuard.@Nullable Run run;

  /** Throws unless it may run in a batch. */
  BatchedStatement(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    this.desk = desk;
    this.request = request;
    this.audience = audience;
    this.entries = entries;
    services = desk.batches.services;
    session = desk.session;
    settings = desk.settings();
    part = request.last();
    choice = requireNonNull(part.choice);
    decision = choice.decision();
    tableIds = choice.tableIds();
    steps = session.transaction().writtenSteps();
    if (steps != null && !steps.hasFreshLocks()) {
      throw new MissedException(Miss.SESSION);
    }

    Decision.InZone cleared = decision.zones.get(settings.zone());
    if (cleared == null || !cleared.clearance().holdsFor(tableIds, services.drift().quarantine())) {
      throw new MissedException(cleared == null ? Miss.NEW : Miss.DRIFT);
    }
    inZone = cleared;
    requireNoQueue();
    decision.model.constantErrors().raise(part.arguments, CheapCalls::require);
    parameters = turntable.engineapi.Values.encode(part.arguments);
  }

  /** Locks on views and partitions are left to the general path, and so is any wait for a lock. */
  private void requireNoQueue() {
    boolean locks = request.parts.size() > 1 || session.transaction().inBlock();
    if (decision.namesOnlyPlainTables
        ? entries.hasMarks() && Arrays.stream(tableIds).anyMatch(entries::isMarked)
        : locks || entries.hasMarks()) {
      throw new MissedException(Miss.DEFINITIONS);
    }
  }

  /** {@code reason} is why others like it have lately been given back. */
  final void requireWorthTrying(Miss reason) {
    if (!decision.odds.worthTrying()) {
      throw new MissedException(reason);
    }
  }

  /** Its transaction may say nothing unless its read point shows that it has kept its locks. */
  final void askAboutLocks(LongSet asked) {
    if (steps != null) {
      steps.askAboutLocks(asked);
    }
  }

  ReadPoint pointOfRun() {
    return requireNonNull(point);
  }

  /** Whether the definitions have changed since it was chosen. */
  boolean isStaleAt(ReadPoint confirmed) {
    return entries.definitionsAt() < confirmed.definitionsAt();
  }

  void confirm(ReadPoint confirmed) {
    for (KnownTable table : choice.slots()) {
      if (!confirmed.hasAsDefinedAt(table.relation.id(), table.item.entry().definedAt())) {
        throw new MissedException(Miss.DEFINITIONS);
      }
      table.note(headOf(table, confirmed));
    }
    if (steps != null && !steps.keepsLocksThrough(confirmed)) {
      throw new MissedException(Miss.SESSION);
    }
    point = confirmed;
  }

  static TableHead headOf(KnownTable table, ReadPoint point) {
    return requireNonNull(point.tables().get(table.relation.id()));
  }

  /** Where a batch's list has its manner, which is added if need be. */
  final int placeAmong(List<ReadBatch.Manner> manners) {
    Terms terms = settings.terms();
    ReadBatch.Manner own =
        new ReadBatch.Manner(
            settings.zone().getId(), settings.intervalStyle(), terms.memoryBytes(), terms.share());
    if (!manners.contains(own)) {
      manners.add(own);
    }
    return manners.indexOf(own);
  }

  /** The plan that the general path would have. */
  final CachedPlan plan() {
    return choice.plan(services.plans(), desk.batches.decisions.namesOf(audience, entries));
  }

  /**
   * Ends it well.
   *
   * @param engine null for an answer from the cache
   * @param count of the rows that it gave or changed
   */
  final void reply(@Nullable Engine engine, Chunk rows, long count, long transactionTime) {
    long nanos = System.nanoTime() - startedAt;
    end();
    decision.odds.used();
    // A client that has its answer may ask for the statistics at once.
    try {
      record(engine, nanos, count, () -> wholeRun(transactionTime));
    } finally {
      desk.reply(request, rows.dataRows(), count, nanos);
    }
  }

  private void record(
      @Nullable Engine engine, long nanos, long rows, Supplier<DriftGuard.Run> whole) {
    Line line =
        services
            .statistics()
            .lineOf(
                decision.statement(),
                choice.relations(),
                () -> whole.get().statement(),
                audience.roleId,
                session.databaseId(),
                settings.ofSubscription());
    if (engine == null) {
      line.answeredFromCache(rows);
    } else {
      line.ran(engine, nanos, rows);
    }
    inZone
        .clearance()
        .noteRun(
            tableIds,
            engine,
            nanos / 1_000,
            whole,
            this::isNewToB,
            () -> new Caller(settings.sessionUser(), settings.get("application_name")));
  }

  private boolean isNewToB() {
    Shipment shipment = inZone.forB();
    TableHead largest = largest(table -> headOf(table, pointOfRun()));
    Member node = largest == null ? null : desk.batches.links.reader(Engine.B, largest.id());
    return shipment != null && node != null && !shipment.isCachedOn(node);
  }

  /** Null if it has no table, or one has no head. */
  final @Nullable TableHead largest(Function<KnownTable, @Nullable TableHead> heads) {
    TableHead largest = null;
    for (KnownTable table : choice.slots()) {
      TableHead head = heads.apply(table);
      if (head == null) {
        return null;
      }
      largest = largest == null || head.rows() > largest.rows() ? head : largest;
    }
    return largest;
  }

  /** As the general path would have had it. Few runs are asked for that. */
  final DriftGuard.Run wholeRun(long transactionTime) {
    if (run == null) {
      Invocation invocation =
          new Invocation(
              part.arguments,
              part.binary,
              settings.zone(),
              settings.intervalStyle(),
              transactionTime,
              session.statementTime(),
              settings.forcedEngine(),
              session.newCancellation(),
              null);
      run = new DriftGuard.Run(plan().statement(), invocation, pointOfRun());
    }
    return run;
  }

  /** While some reads are slow: the turn that it must wait for, if any. */
  @Nullable CompletionStage<?> queueBehindItsLike() {
    return null;
  }

  /** Whether its engine has it, and its like wait for their turns. */
  boolean leadsACrowd() {
    return false;
  }

  final long nanosAt(long now) {
    return now - startedAt;
  }

  /** Whether its request's deadline has passed. */
  final boolean isLateAt(long now) {
    return desk.budget.deadline().nanoTime() - now <= 0;
  }

  /** For one that has been under way for a while. */
  void noteSlow() {}

  void end() {
    hasEnded = true;
  }

  final void leavePlace() {
    if (place != null) {
      place.leave();
    }
  }

  /** Whether the client has cancelled it, or its time is up. */
  final boolean isCancelled(long now) {
    long limit = TimeUnit.MILLISECONDS.toNanos(settings.statementMillis());
    if (limit > 0 && now - startedAt > limit) {
      session.cancel("statement timeout");
    }
    return session.clock().missedCancel() != null;
  }

  /** Leaves it to its session's thread, with the place that it has been given. */
  void giveBack(Miss reason, boolean refused) {
    end();
    desk.giveBack(
        reason,
        new Desk.Begun(place, refused, lost),
        reason == Miss.PLAN || reason == Miss.DRIFT ? part : null);
  }
}
