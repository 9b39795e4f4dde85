package turntable.proxy.dispatch;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Terms;
import turntable.engineapi.WriteBatch;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.commit.Committing;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.staged.LockCheck;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.proxy.dispatch.write.KeyedWriting;
import turntable.sql.memory.Futures;
import turntable.sql.schema.Definition;

/**
 * The steps that a network thread can take in a small transaction which has only locked and changed
 * rows. None waits, unless it says so. Where {@link StagedTransaction} would have to, they decline.
 */
public final class QuickSteps {
  public enum Staging {
    CONFIRMED,

    /**
     * Its answer may tell of commits after its read point, so a later one must confirm the locks.
     */
    AHEAD_OF_LOCKS,

    /** It must be undone. */
    IN_DOUBT
  }

  private final Links links;
  private final LockOwner owner;
  private final StagedWork work;
  private final LongList stamps;
  private final LockCheck check;

  QuickSteps(Links links, LockOwner owner, StagedWork work, LongList stamps) {
    this.links = links;
    this.owner = owner;
    this.work = work;
    this.stamps = stamps;
    this.check = new LockCheck(links, owner, work);
  }

  public int partsFor(long tableId) {
    StagedTable table = work.table(tableId);
    return table == null ? 0 : table.parts().size();
  }

  /** Whether a read point that is asked for now is likely to be enough to confirm its locks. */
  public boolean hasFreshLocks() {
    return check.needsOnlyReadPoint();
  }

  public void askAboutLocks(LongSet asked) {
    check.askAboutLocks(asked);
  }

  /** For a read point that was asked so. */
  public boolean keepsLocksThrough(ReadPoint point) {
    return check.areKeptThrough(point);
  }

  /** Takes the transaction's next step. It throws only before it has done so. */
  public WriteBatch.Staged beginWrite(Request.Target target, Member writer, Terms terms) {
    work.requireMemory();
    long id = links.newId();
    owner.open(target.position());
    owner.accept(terms);
    StagedTable table = work.table(target.head().id());
    owner.noteContacted(writer);
    return new WriteBatch.Staged(
        id, owner.id(), owner.nextStep(), table == null ? List.of() : List.copyOf(table.parts()));
  }

  /** {@code point} has shown that the earlier locks are kept. */
  public Staging stage(
      Request.Target sent,
      Definition.Table definition,
      Member writer,
      Reply.Written written,
      ReadPoint point) {
    StagedPart part = written.staged();
    Request.Target seen = part == null ? null : KeyedWriting.asWriterSaw(sent, part, point);
    if (part == null || seen == null) {
      return Staging.IN_DOUBT;
    }
    work.noteWritePoint(point);
    work.noteTenures(written.tenures());
    boolean ahead = check.isAheadOfLocks(part);
    stamps.add(part.id());
    StagedTable table = work.add(owner.step(), seen, definition, part, writer);
    table.sealedAhead(written.sealed());
    return table.locks().inDoubt()
        ? Staging.IN_DOUBT
        : ahead ? Staging.AHEAD_OF_LOCKS : Staging.CONFIRMED;
  }

  /** This waits. Its locks can be freed only once it has stopped taking them. */
  public void undoWrite(WriteBatch.Staged write, Member writer, CompletableFuture<Reply> reply) {
    if (reply.state() != Future.State.SUCCESS
        || (reply.resultNow() instanceof Reply.Written written && written.returned().more())) {
      links
          .transport()
          .send(writer.address(), EngineProtocol.CANCEL, new EngineProtocol.Id(write.id()));
      Futures.awaitFor(reply, TimeLimits.RELEASE.toNanos());
    }
    work.undoAfter(write.step() - 1);
    owner.releaseAfter(write.step() - 1);
  }

  /** Null, with nothing sent, unless it can be submitted as it stands. */
  public Committing.@Nullable Submitted commit(List<EntryChange> readConditions) {
    work.protectReadsBy(readConditions);
    return new Committing(links, owner, work, RetryBudget.current()).submitIfSealed();
  }
}
