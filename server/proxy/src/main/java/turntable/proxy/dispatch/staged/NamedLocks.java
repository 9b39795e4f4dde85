package turntable.proxy.dispatch.staged;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.net.Address;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * Locks on keys of an empty table, which one session takes and frees in any order, apart from its
 * transactions. They pass on at a flip as row locks do. The session's transactions confirm them
 * with their own, and leave a trace of them in each commit. One thread uses it at a time.
 */
public final class NamedLocks {
  private final Links links;
  private final LockOwner owner;
  private final Runnable onLoss;

  /** Null while none is held. */
  private @Nullable StagedTable held;

  private boolean takenSinceCommit;

  /** {@code onLoss} is told before a lost lock fails a statement. */
  public NamedLocks(Links links, Runnable onLoss) {
    this.links = links;
    this.owner = new LockOwner(links);
    this.onLoss = onLoss;
  }

  /** The id that they are held under, or zero. */
  public long ownerId() {
    return owner.id();
  }

  public boolean any() {
    return held != null;
  }

  /**
   * Returns a number by which to free the lock, or zero if another is in the way and {@code nowait}
   * is set.
   *
   * @param companion the id that the session's transaction holds locks under, or zero
   */
  public int lock(
      Relation table,
      List<Long> key,
      LockMode mode,
      boolean nowait,
      long companion,
      Cancellation cancellation) {
    int before = owner.step();
    try (RetryBudget budget = RetryBudget.resume()) {
      owner.accept(cancellation.terms().withCompanion(companion));
      while (true) {
        cancellation.throwIfCancelled();
        ReadPoint point = links.readPoint(new long[] {table.id()}, budget);
        TableHead head = point.tables().get(table.id());
        if (head == null) {
          throw RetryBudget.refusal("the table of advisory locks was dropped");
        }
        Request.Target target = new Request.Target(head, point.position());
        Member node = links.nodes().writer(head.route().engine(), table.id());
        Definition.Table definition = StagedTable.definitionOf(table);
        open();
        int step = owner.nextStep();
        Reply reply =
            node == null
                ? null
                : LockOwner.answer(
                    owner.send(
                        node,
                        links.newId(),
                        new Request.LockTable(target, definition, step, mode, nowait, key),
                        budget),
                    cancellation,
                    budget);
        if (reply instanceof Reply.Written written) {
          add(step, target, definition, requireNonNull(written.staged()), requireNonNull(node));
          confirmIfInDoubt(budget);
          return step;
        }
        if (reply instanceof Reply.Again(Reply.Why why) && why == Reply.Why.WOULD_WAIT) {
          endIfNoneHeld();
          return 0;
        }
        // Its answer may have been lost, and the lock granted.
        owner.release(step);
        if (node == null) {
          links.moveKeeperOfLocks(head, budget);
        }
        budget.backOff("the keeper of advisory locks is not available");
      }
    } catch (RuntimeException failure) {
      if (held != null && owner.step() > before) {
        held.removeLocksOf(owner.step());
      }
      owner.releaseAfter(before);
      endIfNoneHeld();
      throw failure instanceof LockLostException lost ? lost.error() : failure;
    }
  }

  /** No rows are read under these locks, so clean-up need not wait for them. */
  private void open() {
    owner.open(Long.MAX_VALUE);
  }

  private void add(
      int step,
      Request.Target target,
      Definition.Table definition,
      StagedPart part,
      Member writer) {
    if (held == null) {
      held = new StagedTable(target, definition);
    }
    takenSinceCommit = true;
    held.add(step, definition, part, false);
    held.noteGrant(requireNonNull(part.grant()), writer, target);
  }

  private void confirmIfInDoubt(RetryBudget budget) {
    if (requireNonNull(held).locks().inDoubt()) {
      confirm(budget);
    }
  }

  public void unlock(List<Integer> numbers) {
    if (held == null || numbers.isEmpty()) {
      return;
    }
    numbers.forEach(held::removeLocksOf);
    if (!held.parts().isEmpty()) {
      numbers.forEach(owner::release);
    }
    endIfNoneHeld();
  }

  private void endIfNoneHeld() {
    if (held == null || held.parts().isEmpty()) {
      held = null;
      owner.abort();
    }
  }

  /** Throws unless the locks have lasted until now. */
  void confirm(RetryBudget budget) {
    if (held == null) {
      return;
    }
    try {
      LockCheck.confirmAlone(links, owner, held, budget);
    } catch (LockLostException | SqlException failure) {
      if (failure instanceof LockLostException || held.isBeyondUse()) {
        onLoss.run();
      }
      throw failure;
    }
  }

  /**
   * Whether no commit shows one of them yet. Then even a transaction that wrote nothing must reach
   * the catalog, or a holder that lost the lock to this one would never learn of it.
   */
  public boolean needTrace() {
    return held != null && takenSinceCommit;
  }

  public void noteCommitted() {
    takenSinceCommit = false;
  }

  public List<LockTrace> traces() {
    return held == null ? List.of() : List.of(held.trace());
  }

  /**
   * A commit made under the locks may yet apply, so whoever has them next must have another tenure.
   */
  public void noteCommitInDoubt() {
    if (held != null) {
      owner.inDoubt();
      open();
      held.locks().doubt();
    }
  }

  /** The locks of a session that moves to another proxy. */
  public record Carried(
      LockOwner.Carried owner,
      Request.Target target,
      Definition.Table definition,
      List<StagedPart> parts,
      LockTrace trace,
      long version,
      boolean takenSinceCommit) {}

  /** Null while none is held. */
  public @Nullable Carried carry() {
    return held == null
        ? null
        : new Carried(
            owner.carry(),
            held.target(),
            held.definition(),
            held.parts(),
            held.trace(),
            held.locks().version(),
            takenSinceCommit);
  }

  /**
   * Another proxy's clock timed their lease, so they are confirmed before they are next relied on.
   */
  public void resume(Carried carried) {
    owner.resume(carried.owner());
    open();
    held = new StagedTable(carried.target(), carried.definition());
    for (StagedPart part : carried.parts()) {
      held.add(requireNonNull(part.grant()).step(), carried.definition(), part, false);
    }
    held.resumeLocks(carried.trace(), carried.version());
    takenSinceCommit = carried.takenSinceCommit();
  }

  /** Forgets the locks without freeing them, as that proxy has the session. */
  public void leaveTo(Address proxy) {
    if (held != null) {
      held = null;
      owner.leaveTo(proxy);
    }
  }
}
