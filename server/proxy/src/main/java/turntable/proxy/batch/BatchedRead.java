package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Call;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.SlowReads;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.plan.ResultCache;
import turntable.proxy.plan.Shortcut;

/**
 * One query on its way through a round. Its rows leave only if they were read at the versions of
 * its read point, and the read point has the definitions under which it was chosen.
 */
final class BatchedRead extends BatchedStatement {
  /** Where it runs. */
  record Target(Engine engine, Member node, Shipment shipment) {}

  /** Null unless it has been sent, and the answer is awaited or in {@link #early}. */
  @Nullable Target target;

  /** Whether it was sent before its read point came. */
  boolean isEarly;

  @Nullable Answer early;
  boolean resendsTables;
  private final ResultCache.@Nullable Key cacheKey;

  /** About its key, or zero. */
  private long question;

  /** Null while no read is slow. */
  private SlowReads.@Nullable Place slow;

  /** Throws unless it may run in a batch. */
  BatchedRead(Desk desk, ClientRequest request, Decisions.Audience audience, Entries entries) {
    super(desk, request, audience, entries);
    for (long id : tableIds) {
      if (steps != null && steps.partsFor(id) > 0) {
        throw new MissedException(Miss.SESSION);
      }
    }
    requireWorthTrying(Miss.SIZE);
    cacheKey = settings.resultCache() && dependsOnlyOnRows() ? cacheKey() : null;
  }

  private boolean dependsOnlyOnRows() {
    return decision.model.route().shortcuts().contains(Shortcut.CACHED_RESULT);
  }

  private ResultCache.Key cacheKey() {
    return new ResultCache.Key(
        choice.stamp(),
        new Invocation.Question(
            ByteBuffer.wrap(parameters),
            part.binary,
            settings.zone(),
            settings.intervalStyle(),
            false),
        settings.forcedEngine(),
        audience.roleId,
        services.drift().era());
  }

  boolean isHeavy() {
    return decision.isHeavy();
  }

  /** Where it should start before its read point has come, if anywhere. */
  @Nullable Target earlyTarget() {
    if (!dependsOnlyOnRows() || (cacheKey != null && services.results().mayHave(cacheKey))) {
      return null;
    }
    return choice.slots()[0].early.worthTrying() ? likelyTarget() : null;
  }

  /** By the tables' heads as they were last seen. */
  private @Nullable Target likelyTarget() {
    TableHead largest = largest(table -> table.seen);
    return largest == null ? null : targetFor(largest);
  }

  @Override
  @Nullable CompletionStage<?> queueBehindItsLike() {
    // Others may be waiting for its transaction's rows.
    Target likely = slow == null && steps == null ? likelyTarget() : null;
    return likely == null ? null : placeAt(likely).turn();
  }

  @Override
  boolean leadsACrowd() {
    return slow != null && point != null && slow.isAwaited();
  }

  private SlowReads.Place placeAt(Target at) {
    if (slow == null) {
      slow = desk.batches.links.slowReads(at.node()).arrive(session.share(), at.shipment().hash());
    }
    return slow;
  }

  /** What an early read asks its read point about its one row, or zero. */
  long askAboutKey() {
    if (tableIds.length == 1 && choice.slots()[0].worthAskingAboutKey()) {
      question = decision.statement().asKeyRead().question(tableIds[0], part.arguments);
    }
    return question;
  }

  /** Null if it cannot be sent there as it is. */
  private @Nullable Target targetFor(TableHead largest) {
    Engine engine = engineFor(largest);
    Shipment shipment = engine == Engine.A ? inZone.forA() : inZone.forB();
    Member node = desk.batches.links.reader(engine, largest.id());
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
        part.binary,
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
    long worked = TimeUnit.MICROSECONDS.toNanos(answer.micros());
    desk.budget.noteAttempt(worked, worked, true);
    desk.budget.noteTripBeside();
    Chunk rows = new Chunk(answer.dataRows(), answer.rows());
    answer(rows, requireNonNull(target).engine());
    if (cacheKey != null) {
      services.results().put(cacheKey, versions(), List.of(rows));
    }
  }

  private void answer(Chunk rows, @Nullable Engine engine) {
    long transactionTime = session.transaction().startTime();
    desk.finish(request, tableIds, requireNonNull(point), rows.rows());
    reply(engine, rows, rows.rows(), transactionTime);
  }

  /** Its like then wait in the proxy. */
  @Override
  void noteSlow() {
    if (target != null && early == null) {
      placeAt(target).noteSlow();
    }
  }

  @Override
  void end() {
    super.end();
    if (slow != null) {
      slow.leave();
    }
  }

  @Override
  void giveBack(Miss reason, boolean refused) {
    if (early != null) {
      desk.batches.discard(early, requireNonNull(target).node());
    }
    if (reason == Miss.SIZE) {
      decision.odds.wasted();
    }
    super.giveBack(reason, refused);
  }
}
