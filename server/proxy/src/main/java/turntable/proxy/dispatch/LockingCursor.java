package turntable.proxy.dispatch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Call;
import turntable.engineapi.Draft;
import turntable.engineapi.Request;
import turntable.engineapi.Values;

/**
 * A locking read whose rows are locked as they are fetched. Its writer drafts them all at one
 * snapshot, without locks. Each fetch is then a run of the statement on the next rows of that
 * draft.
 */
public final class LockingCursor {
  private static final int MAX_ROWS_AT_ONCE = 16_384;

  /** Under LIMIT, a row that drops out lets in one that the draft lacks. */
  private final boolean limited;

  private @Nullable ReadPoint snapshot;

  /** With the transaction's own rows as they were when it was opened. Kept only under LIMIT. */
  private List<Call.Table> atOpening = List.of();

  /** Null until there is a draft with more rows than were wanted. */
  private Draft.@Nullable Proposals draft;

  private ByteBuffer left = ByteBuffer.allocate(0);
  private final List<@Nullable Object[]> passed = new ArrayList<>();

  /** How many rows it can still give. */
  private long owed;

  private int wanted;

  /** How many rows are offered to the writer. It grows while they drop out. */
  private int window;

  public LockingCursor(boolean limited, long firstRows) {
    this.limited = limited;
    want(firstRows);
  }

  public void want(long rows) {
    wanted = (int) Math.min(rows, MAX_ROWS_AT_ONCE);
    window = Math.max(window, wanted);
  }

  public boolean hasMore() {
    return owed > 0 && (left.hasRemaining() || limited);
  }

  /** The bytes that it holds. */
  public long bytes() {
    return left.capacity();
  }

  Scope atItsSnapshot(Scope scope) {
    snapshot = draft == null || snapshot == null ? scope.snapshot() : snapshot;
    return new Scope(scope.point(), snapshot, scope.pinned(), scope.work());
  }

  /**
   * The call of a run that computes rows, which must not see what the transaction has written
   * since.
   *
   * @param complete the same call, relying on nothing that a node has cached
   */
  Call toCompute(Call call, Supplier<Call> complete) {
    if (limited && draft == null) {
      atOpening = complete.get().tables();
    }
    return draft == null ? call : call.over(atOpening);
  }

  /** Null if a run has to compute rows first. */
  @Nullable Draft nextRows() {
    return draft == null || !left.hasRemaining() ? null : offered(draft);
  }

  private Draft offered(Draft.Proposals all) {
    List<@Nullable Object[]> rows = Values.decodeRows(left.duplicate(), window);
    return new Draft.Proposals(
        all.epoch(), all.saved(), Values.encodeRows(rows.iterator(), Integer.MAX_VALUE));
  }

  /** For a run with this draft. Null if that has all the rows, and is to lock them as any other. */
  Request.@Nullable Page page(@Nullable Draft offered) {
    if (draft == null && offered != null) {
      return null;
    }
    return offered != null
        ? new Request.Page((int) Math.min(wanted, owed), new byte[0])
        : new Request.Page(
            draft == null ? wanted : -1, Values.encodeRows(passed.iterator(), Integer.MAX_VALUE));
  }

  /** Takes what the writer has drafted, and returns the part of it to lock now. */
  Draft take(Draft.Proposals drafted) {
    int rows = Values.decodeRows(drafted.rows()).size();
    if (draft == null && rows <= wanted) {
      return drafted;
    }
    owed = draft == null ? rows : Math.min(owed, rows);
    draft = drafted;
    left = ByteBuffer.wrap(drafted.rows());
    return offered(drafted);
  }

  /** Notes that a run went through so many of its rows, and gave so many. */
  public void advance(long consumed, long given) {
    if (draft != null) {
      List<@Nullable Object[]> rows = Values.decodeRows(left, (int) consumed);
      if (limited) {
        passed.addAll(rows);
      }
      owed -= given;
      window = given < wanted ? Math.min(2 * window, MAX_ROWS_AT_ONCE) : 0;
    }
  }
}
