package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.controlapi.Caller;
import turntable.controlapi.Quarantine;
import turntable.engineapi.Call;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.SlowReads;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.drift.DriftGuard;
import turntable.proxy.plan.ResultCache;
import turntable.proxy.plan.Shortcut;
import turntable.proxy.session.Services;
import turntable.proxy.session.Session;
import turntable.proxy.settings.Values;
import turntable.proxy.statistics.Line;

/**
 * One query on its way through a round. Its rows leave only if they were read at the versions of
 * its read point, and the read point has the definitions under which it was chosen.
 */
final class BatchedRead {
  /** Where it runs. */
  record Target(Engine engine, Member node, Shipment shipment) {}

  final Desk desk;
  final ClientRequest request;
  final long[] tableIds;
  final long startedAt = System.nanoTime();

  Reception.@Nullable Place place;

  /** Null until it has been confirmed. */
  @Nullable ReadPoint point;

  /** Null unless it has been sent, and the answer is awaited or in {@link #early}. */
  @Nullable Target target;

  /** Whether it was sent before its read point came. */
  boolean isEarly;

  /** A node that vanished while it had the read. */
  @Nullable Member lost;

  @Nullable Answer early;
  boolean resendsTables;
  boolean hasEnded;

  private final Services services;
  private final Session session;
  private final Values settings;
  private final Decisions.Audience audience;
  private final Entries entries;
  private final ClientRequest.Part query;
  private final Choice choice;
  private final Decision decision;
  private final Decision.InZone inZone;
  private final byte[] parameters;
  private final ResultCache.@Nullable Key cacheKey;

  /** About its key, or zero. */
  private long question;

  private DriftGuard.@Nullable Run run;

  /** Null unless it has waited long for its engine. */
  private SlowReads.@Nullable Place slow;

  /** Throws unless it may run in a batch. */
  BatchedRead(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    this.desk = desk;
    this.request = request;
    this.audience = audience;
    this.entries = entries;
    services = desk.batches.services;
    session = desk.session;
    settings = desk.settings();
    query = request.last();
    choice = requireNonNull(query.choice);
    decision = choice.decision();
    tableIds = choice.tableIds();
    Decision.InZone cleared = decision.zones.get(settings.zone());
    Quarantine quarantine = services.drift().quarantine();
    if (cleared == null || !cleared.clearance().holdsFor(tableIds, quarantine)) {
      throw new MissedException(cleared == null ? Miss.NEW : Miss.DRIFT);
    }
    inZone = cleared;
    requireNoQueue();
    if (!decision.odds.worthTrying()) {
      throw new MissedException(Miss.SIZE);
    }
    decision.model.constantErrors().raise(query.arguments);
    parameters = turntable.engineapi.Values.encode(query.arguments);
    cacheKey = settings.resultCache() && dependsOnlyOnRows() ? cacheKey(quarantine) : null;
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

  private boolean dependsOnlyOnRows() {
    return decision.model.route().shortcuts().contains(Shortcut.CACHED_RESULT);
  }

  private ResultCache.Key cacheKey(Quarantine quarantine) {
    return new ResultCache.Key(
        choice.stamp(),
        new Invocation.Question(
            ByteBuffer.wrap(parameters),
            query.binary,
            settings.zone(),
            settings.intervalStyle(),
            false),
        settings.forcedEngine(),
        audience.roleId,
        quarantine);
  }

  boolean isHeavy() {
    return decision.isHeavy();
  }

  /** Where it should start before its read point has come, if anywhere. */
  @Nullable Target earlyTarget() {
    if (!dependsOnlyOnRows() || (cacheKey != null && services.results().mayHave(cacheKey))) {
      return null;
    }
    TableHead largest = largest(table -> table.seen);
    return largest != null && choice.slots()[0].early.worthTrying() ? targetFor(largest) : null;
  }

  /** What an early read asks its read point about its one row, or zero. */
  long askAboutKey() {
    if (tableIds.length == 1 && choice.slots()[0].worthAskingAboutKey()) {
      question = decision.statement().asKeyRead().question(tableIds[0], query.arguments);
    }
    return question;
  }

  private @Nullable TableHead largest(Function<KnownTable, @Nullable TableHead> heads) {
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

  /** Null if it cannot be sent there as it is. */
  private @Nullable Target targetFor(TableHead largest) {
    Engine engine = engineFor(largest);
    Shipment shipment = engine == Engine.A ? inZone.forA() : inZone.forB();
    Member node = desk.batches.links.reader(engine, largest.id());
    if (shipment != null
        && node != null
        && desk.batches.links.slowReads(node).hasSlowRuns(session.share(), shipment.hash())) {
      // The general path can wait for a turn.
      throw new MissedException(Miss.TROUBLE);
    }
    return shipment != null
            && node != null
            && shipment.isCachedOn(node)
            && (engine == Engine.A || mayRunOnB(largest))
        ? new Target(engine, node, shipment)
        : null;
  }

  private Engine engineFor(TableHead largest) {
    return requireNonNullElse(settings.forcedEngine(), largest.route().engine());
  }

  /** A read that may prove large enough for the Spark cluster starts on the general path. */
  private boolean mayRunOnB(TableHead largest) {
    long limit = settings.terms().batchRows();
    return inZone.clearance().admitsB()
        && (limit == Terms.NEVER_BATCH
            || largest.rows() * 2 * choice.slots().length < limit
            || decision.statement().asKeyRead().namesOneRow()
            || !desk.batches.links.hasSparkCluster());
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
    point = confirmed;
  }

  private static TableHead headOf(KnownTable table, ReadPoint point) {
    return requireNonNull(point.tables().get(table.relation.id()));
  }

  private TableHead largestAtPoint() {
    ReadPoint confirmed = requireNonNull(point);
    return requireNonNull(largest(table -> headOf(table, confirmed)));
  }

  /** Throws if it cannot be sent as it is. */
  Target targetAtPoint() {
    TableHead largest = largestAtPoint();
    Target found = targetFor(largest);
    if (found == null) {
      throw new MissedException(
          engineFor(largest) == Engine.B && !mayRunOnB(largest) ? Miss.DRIFT : Miss.PLAN);
    }
    return found;
  }

  ReadBatch.Manner manner() {
    Terms terms = settings.terms();
    return new ReadBatch.Manner(
        settings.zone().getId(), settings.intervalStyle(), terms.memoryBytes(), terms.share());
  }

  ReadBatch.Read forEngine(int manner) {
    Target to = requireNonNull(target);
    List<ReadBatch.Slot> slots = new ArrayList<>(choice.slots().length);
    for (KnownTable table : choice.slots()) {
      long version = isEarly ? Call.Table.NEWEST : headOf(table, requireNonNull(point)).version();
      slots.add(table.slotFor(to.node(), version, resendsTables));
    }
    return new ReadBatch.Read(
        to.shipment().hash(),
        slots,
        parameters,
        query.binary,
        manner,
        session.transaction().startTime(),
        session.statementTime());
  }

  /** Whether an early answer is the one that its read point's engine and versions would give. */
  boolean agreesWithPoint(Answer answer) {
    ReadPoint confirmed = requireNonNull(point);
    boolean agrees =
        answer.outcome() == ReadBatch.Outcome.ANSWERED
            && requireNonNull(target).engine() == engineFor(largestAtPoint());
    for (int slot = 0; agrees && slot < choice.slots().length; slot++) {
      KnownTable table = choice.slots()[slot];
      if (headOf(table, confirmed).version() != answer.versions()[slot]) {
        table.noteOvertaken();
        agrees = confirmed.hasKeyAsAt(question, answer.versions()[slot]);
      }
    }
    if (agrees) {
      choice.slots()[0].early.used();
    } else {
      choice.slots()[0].early.wasted();
    }
    return agrees;
  }

  private List<Long> versions() {
    List<Long> versions = new ArrayList<>(tableIds.length);
    for (long id : tableIds) {
      versions.add(requireNonNull(requireNonNull(point).tables().get(id)).version());
    }
    return versions;
  }

  /** Returns whether the cache had the answer. */
  boolean answerFromCache() {
    List<Chunk> chunks = cacheKey == null ? null : services.results().find(cacheKey, versions());
    if (chunks == null || chunks.size() > 1) {
      return false;
    }
    Chunk rows = chunks.isEmpty() ? new Chunk(new byte[0], 0) : chunks.getFirst();
    answer(rows, null);
    return true;
  }

  void answer(Answer answer) {
    decision.noteTook(answer.micros());
    Chunk rows = new Chunk(answer.dataRows(), answer.rows());
    answer(rows, requireNonNull(target).engine());
    if (cacheKey != null) {
      services.results().put(cacheKey, versions(), List.of(rows));
    }
  }

  private void answer(Chunk rows, @Nullable Engine engine) {
    long nanos = System.nanoTime() - startedAt;
    long transactionTime = session.transaction().startTime();
    desk.finish(request, tableIds, requireNonNull(point), rows.rows());
    end();
    decision.odds.used();
    Supplier<DriftGuard.Run> whole = () -> wholeRun(transactionTime);
    // A client that has its answer may ask for the statistics at once.
    try {
      record(engine, nanos, rows.rows(), whole);
    } finally {
      desk.reply(request, rows.dataRows(), rows.rows(), nanos);
    }
  }

  private void record(
      @Nullable Engine engine, long nanos, int rows, Supplier<DriftGuard.Run> whole) {
    Line line =
        services
            .statistics()
            .lineOf(
                decision.statement(),
                choice.relations(),
                () -> whole.get().statement(),
                audience.roleId,
                session.databaseId());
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
            () -> new Caller(settings.sessionUser(), settings.get("application_name")));
  }

  /** As the general path would have had it. Few runs are asked for that. */
  private DriftGuard.Run wholeRun(long transactionTime) {
    if (run == null) {
      Statement statement =
          choice
              .plan(services.plans(), desk.batches.decisions.namesOf(audience, entries))
              .statement();
      Invocation invocation =
          new Invocation(
              query.arguments,
              query.binary,
              settings.zone(),
              settings.intervalStyle(),
              transactionTime,
              session.statementTime(),
              settings.forcedEngine(),
              session.newCancellation(),
              null);
      run = new DriftGuard.Run(statement, invocation, requireNonNull(point));
    }
    return run;
  }

  /** For a read that has been under way for a while. Its like then wait in the proxy. */
  void noteSlow() {
    if (slow == null && target != null && early == null) {
      slow =
          desk.batches
              .links
              .slowReads(target.node())
              .arrive(session.share(), target.shipment().hash());
      slow.noteSlow();
    }
  }

  private void end() {
    hasEnded = true;
    if (slow != null) {
      slow.leave();
    }
  }

  /** Whether the client has cancelled it, or its time is up. */
  boolean isCancelled(long now) {
    long limit = TimeUnit.MILLISECONDS.toNanos(settings.statementMillis());
    if (limit > 0 && now - startedAt > limit) {
      session.cancel("statement timeout");
    }
    return session.clock().missedCancel() != null;
  }

  /** Leaves it to its session's thread, with the place that it has been given. */
  void giveBack(Miss reason, boolean refused) {
    end();
    if (reason == Miss.SIZE) {
      decision.odds.wasted();
    }
    desk.giveBack(
        reason,
        new Desk.Begun(place, refused, lost),
        reason == Miss.PLAN || reason == Miss.DRIFT ? query : null);
  }
}
