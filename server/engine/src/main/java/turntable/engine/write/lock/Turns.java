package turntable.engine.write.lock;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.LockMode;

/** The order in which transactions add to a table's busy rows, and the room that each has. */
public final class Turns {
  private final Locks locks;
  private final Map<RowKey, Lock> keys;
  private final Headroom headroom = new Headroom();

  /** The monitor of {@code locks} guards the keys and the headroom. */
  Turns(Locks locks, Map<RowKey, Lock> keys) {
    this.locks = locks;
    this.keys = keys;
  }

  /** Whether the holder has this key in a way that would keep increments from being added to it. */
  public boolean keepsIncrementsOff(Holder holder, RowKey key) {
    synchronized (locks) {
      Lock lock = keys.get(key);
      return holder.holdsKeys
          && lock != null
          && (lock.blockedBy(holder) & LockMode.INCREMENT.bit()) != 0;
    }
  }

  public boolean isIncrementedByOthers(Holder holder, RowKey key) {
    synchronized (locks) {
      return headroom.isReservedByOthers(holder, key);
    }
  }

  /** Notes that an increment has found its row, and returns since when it has surely been there. */
  public long noteFound(RowKey key, long rowId, long position) {
    synchronized (locks) {
      return headroom.noteFound(key, rowId, position);
    }
  }

  /** For the holder of the key's TURN. */
  public long nextTurn(Holder holder, RowKey key) {
    synchronized (locks) {
      return headroom.nextTurn(holder, key);
    }
  }

  /** The transaction that must commit before this increment, or zero. */
  public long predecessor(Increment increment) {
    synchronized (locks) {
      Holder before = headroom.predecessor(increment);
      return before == null ? 0 : before.transaction;
    }
  }

  /** Waits until all those whose turns came before this increment's have ended. */
  public void awaitPredecessors(Holder holder, Increment increment, Waiting waiting) {
    while (true) {
      Holder before;
      CompletableFuture<Void> end;
      synchronized (locks) {
        before = headroom.predecessor(increment);
        if (before == null) {
          return;
        }
        end = requireNonNull(keys.get(increment.key())).holdOf(before).gone();
      }
      locks.awaitEnd(holder, end, before, waiting);
    }
  }

  /** Lets the next holders in, for a transaction that has sent its commit. */
  public void passTurns(Holder holder) {
    synchronized (locks) {
      holder.passedTurns = true;
      for (Holder.Use use : List.copyOf(holder.uses)) {
        if (use.hold().mode == LockMode.TURN) {
          holder.uses.remove(use);
          use.hold().lock.grant(holder, LockMode.INCREMENT, use.step());
          locks.release(use.hold());
        }
      }
    }
  }

  public Map<Integer, Headroom.Reach> reserve(Holder holder, int step, Increment increment) {
    synchronized (locks) {
      locks.requireOpen(holder);
      return headroom.reserve(holder, step, increment);
    }
  }

  public void free(Holder holder, int first, int last) {
    synchronized (locks) {
      headroom.free(holder, first, last);
    }
  }
}
