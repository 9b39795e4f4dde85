package turntable.kernel.vector;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Arrays that one thread uses for one batch after another. New ones would have to be cleared, would
 * push other things out of the processor's cache, and would keep the collector busy. An array may
 * be longer than was asked for, and holds whatever it last did.
 */
public final class Scratch {
  /** Gives new arrays, which last. */
  public static final Scratch NONE = new Scratch(0);

  /** As many as a stored page has. A larger batch gets new arrays. */
  private static final int ROWS = 1024;

  /** Of each kind. With them all, a scratch takes 200 kB. */
  private static final int MAX_ARRAYS = 16;

  /** Enough for the scans that run at once on a large machine. */
  private static final int MAX_SPARE = 64;

  /** The one that was used last comes first, since it may still be in a cache. */
  private static final Deque<Scratch> SPARE = new ArrayDeque<>();

  private final long[][] longs;
  private final int[][] ints;
  private int longsInUse;
  private int intsInUse;

  private Scratch(int arrays) {
    longs = new long[arrays][];
    ints = new int[arrays][];
  }

  public static Scratch take() {
    Scratch spare;
    synchronized (SPARE) {
      spare = SPARE.poll();
    }
    return spare == null ? new Scratch(MAX_ARRAYS) : spare;
  }

  public long[] longs(int count) {
    if (count > ROWS || longsInUse == longs.length) {
      return new long[count];
    }
    long[] array = longs[longsInUse];
    if (array == null) {
      longs[longsInUse] = array = new long[ROWS];
    }
    longsInUse++;
    return array;
  }

  public int[] ints(int count) {
    if (count > ROWS || intsInUse == ints.length) {
      return new int[count];
    }
    int[] array = ints[intsInUse];
    if (array == null) {
      ints[intsInUse] = array = new int[ROWS];
    }
    intsInUse++;
    return array;
  }

  /** Nothing reads the arrays that it has given any more. */
  public void reuse() {
    if (longs.length > 0) {
      longsInUse = 0;
      intsInUse = 0;
    }
  }

  /**
   * As {@link #reuse}, but for another query. Only the thread that uses it can know that it is
   * time, so the scratch of a scan that is abandoned is left to the collector.
   */
  public void giveBack() {
    reuse();
    if (longs.length > 0) {
      synchronized (SPARE) {
        if (SPARE.size() < MAX_SPARE) {
          SPARE.push(this);
        }
      }
    }
  }
}
