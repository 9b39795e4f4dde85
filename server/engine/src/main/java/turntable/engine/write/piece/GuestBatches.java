package turntable.engine.write.piece;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import turntable.engine.run.AgainException;
import turntable.engineapi.Partnership;
import turntable.engineapi.Reply;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;

/** Serves the leaders of batches that have some of their tables on this node. Its calls block. */
public final class GuestBatches {
  /** A batch, how many messages about it are being served, and when the last one was. */
  private record Open(GuestBatch work, int busy, Deadline silentAfter) {}

  private final PieceContext context;
  private final Map<Long, Open> batches = new ConcurrentHashMap<>();
  private final Map<Long, GuestLine> lines = new ConcurrentHashMap<>();

  GuestBatches(PieceContext context) {
    this.context = context;
  }

  public Partnership.Accounts run(Partnership.Turn turn) {
    try {
      return open(turn.batch()).take(turn);
    } catch (AgainException again) {
      return new Partnership.Accounts(List.of(), true, again.why(), false);
    } finally {
      rest(turn.batch());
    }
  }

  public Partnership.Awaited await(Partnership.Await wish) {
    try {
      open(wish.batch()).await(wish);
      return new Partnership.Awaited(null);
    } catch (AgainException again) {
      return new Partnership.Awaited(again.why());
    } catch (SqlException _) {
      return new Partnership.Awaited(Reply.Why.WOULD_WAIT);
    } finally {
      rest(wish.batch());
    }
  }

  /** Returns how many of this node's steps were committed. */
  public long end(Partnership.End end) {
    Open open = batches.remove(end.batch());
    return open == null ? 0 : open.work().end(end);
  }

  /** Frees the locks of the batches whose leaders have fallen silent. It does not block. */
  public void sweep() {
    batches.forEach((id, open) -> {
      if (open.busy() == 0
          && open.silentAfter().passed()
          && batches.replace(id, open, heard(open.work(), 1))) {
        Thread.startVirtualThread(() -> giveUp(id, open.work()));
      }
    });
  }

  /** It stays listed meanwhile, or a late turn would take locks under the owner that is ending. */
  private void giveUp(long id, GuestBatch work) {
    try {
      var _ = work.end(new Partnership.End(id, List.of(), true, false));
    } finally {
      batches.computeIfPresent(id, (_, open) -> open.work().equals(work) ? null : open);
    }
  }

  private GuestBatch open(long id) {
    return batches
        .compute(
            id,
            (_, open) ->
                open == null
                    ? heard(new GuestBatch(context, lines, id), 1)
                    : heard(open.work(), open.busy() + 1))
        .work();
  }

  private void rest(long id) {
    batches.computeIfPresent(id, (_, open) -> heard(open.work(), Math.max(0, open.busy() - 1)));
  }

  private static Open heard(GuestBatch work, int busy) {
    return new Open(work, busy, Deadline.after(TimeLimits.SILENCE));
  }
}
