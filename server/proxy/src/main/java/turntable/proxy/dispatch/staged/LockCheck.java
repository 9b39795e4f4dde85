package turntable.proxy.dispatch.staged;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Grant;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Tenures;
import turntable.net.Deadline;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.HeldLocks;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.schema.Definition;

/**
 * Gives a transaction read points at which it still has all its locks. A table's writer is asked
 * only if it has changed, has not been asked lately, or a commit shows that another has granted
 * locks.
 */
public record LockCheck(Links links, LockOwner owner, StagedWork work) {

  /** Throws LockLostException if a lock is gone for good. */
  public ReadPoint readPoint(long[] tableIds, RetryBudget budget) {
    ReadPoint point = readPoint(tableIds, work.watched(), budget);
    Map<Long, Long> sequences = work.heldSequences();
    if (!sequences.isEmpty()) {
      new SequenceCheck(links, budget).require(sequences);
    }
    return point;
  }

  /**
   * For a statement that has read no rows yet. It leaves out the sequences, each of which costs a
   * request.
   */
  public void confirm(RetryBudget budget) {
    var _ = readPoint(new long[0], work.watched(), budget);
  }

  public ReadPoint readPoint(long[] tableIds, List<StagedTable> locked, RetryBudget budget) {
    ReadPoint point = confirmed(tableIds, locked, false, budget);
    NamedLocks guard = work.guard();
    if (guard != null) {
      guard.confirm(budget);
    }
    LockTrace claim = work.ungranted();
    if (claim != null
        && links
            .readPoint(new long[] {ReadPoint.withLocks(claim.tableId())}, budget)
            .locksOf(claim.tableId())
            .any()
            .otherAfter(claim.tenure(), claim.since())) {
      throw new LockLostException();
    }
    return point;
  }

  /** For one who stands in a queue, so that its turn does not begin with a round trip. */
  public void renewLeases(RetryBudget budget) {
    new Renewals(links, owner, work.watched(), Renewals.QUEUED_MARGIN_NANOS, budget).awaitAll();
  }

  /** Whether no writer need be asked, if a read point comes soon and shows no change. */
  public boolean needsOnlyReadPoint() {
    long soon = System.nanoTime() + Renewals.MARGIN_NANOS;
    return work.watched().stream().allMatch(table -> areLeased(table, soon));
  }

  private boolean areLeased(StagedTable table, long nanoTime) {
    return table.locks().areAt(table.writerAmong(links.nodes()))
        && !table.locks().mayHaveLapsed(owner, nanoTime);
  }

  public void askAboutLocks(LongSet asked) {
    work.watched().forEach(table -> asked.add(ReadPoint.withLocks(table.id())));
  }

  /**
   * Whether a read point that was asked so is by itself enough to confirm the tables' locks. It
   * never waits.
   */
  public boolean areKeptThrough(ReadPoint point) {
    long now = System.nanoTime();
    for (StagedTable table : work.watched()) {
      TableHead head = point.tables().get(table.id());
      TableHead known = table.target().head();
      if (head == null
          || head.definedAt() != known.definedAt()
          || !head.route().equals(known.route())
          || !areLeased(table, now)) {
        return false;
      }
      table.update(head, point.position());
      table.requireTrusted();
      if (!table.locks().keptThrough(point, head)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a new part's answer tells of commits through which the earlier locks are unconfirmed.
   */
  public boolean isAheadOfLocks(StagedPart part) {
    Grant grant = part.grant();
    ReadPoint confirmed = work.lastWritePoint();
    return grant != null
        && work.watchesLocks()
        && (grant.sawNewer() || grant.scannedAt() > (confirmed == null ? 0 : confirmed.position()))
        && (grant.scannedAt() == 0
            || !areShownThrough(
                Math.max(grant.scannedAt(), grant.sawNewer() ? part.basePosition() : 0)));
  }

  /** Whether another's commit has shown that all the locks lasted through a position. */
  private boolean areShownThrough(long position) {
    Tenures shown = work.tenures();
    long now = System.nanoTime();
    return shown != null
        && work.guard() == null
        && work.ungranted() == null
        && work.heldSequences().isEmpty()
        && work.watched().stream()
            .allMatch(table -> {
              HeldLocks locks = table.locks();
              return shown.extend(table.id(), locks.tenure(), locks.since()) >= position
                  && areLeased(table, now);
            });
  }

  /** For locks that belong to no transaction. */
  static void confirmAlone(Links links, LockOwner owner, StagedTable table, RetryBudget budget) {
    new LockCheck(links, owner, new StagedWork())
        .confirmed(new long[0], List.of(table), true, budget);
  }

  private ReadPoint confirmed(
      long[] tableIds, List<StagedTable> locked, boolean ofKeeper, RetryBudget budget) {
    if (locked.isEmpty()) {
      return links.readPoint(tableIds, budget);
    }
    long[] ids = Arrays.copyOf(tableIds, tableIds.length + locked.size());
    for (int i = 0; i < locked.size(); i++) {
      ids[tableIds.length + i] = ReadPoint.withLocks(locked.get(i).id());
    }
    while (true) {
      Renewals renewals = new Renewals(links, owner, locked, Renewals.MARGIN_NANOS, budget);
      ReadPoint point = links.readPoint(ids, budget);
      // Leases need only outlast the point, however long it takes to go through the tables.
      long at = System.nanoTime();
      if (!ofKeeper && !links.nodes().followsFlips()) {
        requireSameRoutes(locked, point);
      }
      renewals.awaitThoseDueAt(at);
      if (locked.stream().allMatch(table -> confirm(table, point, at, budget))) {
        return point;
      }
      for (StagedTable table : locked) {
        if ((ofKeeper || work.isKeeper(table)) && table.writerAmong(links.nodes()) == null) {
          links.moveKeeperOfLocks(table.target().head(), budget);
        }
      }
      budget.backOff("the transaction's locks could not be confirmed in time");
    }
  }

  private static void requireSameRoutes(List<StagedTable> locked, ReadPoint point) {
    for (StagedTable table : locked) {
      TableHead head = point.tables().get(table.id());
      if (head != null && head.route().epoch() > table.target().head().route().epoch()) {
        throw RetryBudget.refusal("the proxy is too slow to follow a table to its new engine");
      }
    }
  }

  private boolean confirm(StagedTable table, ReadPoint point, long at, RetryBudget budget) {
    table.update(point.tables().get(table.id()), point.position());
    table.requireTrusted();
    HeldLocks locks = table.locks();
    Member writer = table.writerAmong(links.nodes());
    boolean kept = locks.keptThrough(point, requireNonNull(point.tables().get(table.id())));
    if (table.isRedefined() && !adoptDefinition(table, kept, point)) {
      return false;
    }
    if (kept && locks.areAt(writer) && !locks.mayHaveLapsed(owner, at)) {
      return true;
    }
    locks.doubt();
    return writer != null && reclaim(table, writer, !kept, budget);
  }

  /** A change under the same tenure has heeded the locks. False if the point is out of date. */
  private boolean adoptDefinition(StagedTable table, boolean kept, ReadPoint point) {
    if (!kept) {
      throw table.overtaken();
    }
    Definition.Table definition = links.definitionAt(point, table.id());
    if (definition != null) {
      table.adopt(definition);
    }
    return definition != null;
  }

  private boolean reclaim(StagedTable table, Member writer, boolean rivalled, RetryBudget budget) {
    Request.Reclaim request =
        new Request.Reclaim(
            table.target(),
            table.definition(),
            table.trace(),
            table.locks().version(),
            rivalled,
            table.lockingParts());
    Deadline lease = LockOwner.newLease();
    if (owner.ask(writer, request, budget) instanceof Reply.Reclaimed reclaimed) {
      table.locks().reclaimed(reclaimed, writer, lease);
      return true;
    }
    return false;
  }
}
