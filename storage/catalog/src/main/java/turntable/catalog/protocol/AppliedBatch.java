package turntable.catalog.protocol;

import java.util.Arrays;
import java.util.List;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Outcome;
import turntable.catalog.state.Command;

/**
 * Consecutive commands of the log, as a continuous backup stores them.
 *
 * @param after the position before the first
 * @param encoded a {@link Request.Commands}
 * @param inVain the indexes, rising, of the commits and swaps that changed no table. The files that
 *     they name may never have been kept.
 */
public record AppliedBatch(long after, int count, long timeMillis, byte[] encoded, int[] inVain) {
  /** The cluster version from which members hand these out. */
  public static final int SINCE_VERSION = 7;

  /** Members keep their latest batches only while the catalog has this record. */
  public static final Entry.Name WANTED_BY =
      new Entry.Name(Entry.Space.RECORD, 0, "backup/continuous");

  public static AppliedBatch of(
      long after, long timeMillis, byte[] encoded, List<Command.Result> results) {
    int[] inVain = new int[results.size()];
    int found = 0;
    for (int i = 0; i < inVain.length; i++) {
      if (isInVain(results.get(i), after + 1 + i)) {
        inVain[found++] = i;
      }
    }
    return new AppliedBatch(
        after, results.size(), timeMillis, encoded, Arrays.copyOf(inVain, found));
  }

  /** A commit that was sent twice takes effect at its first position. */
  public static boolean isInVain(Command.Result result, long position) {
    return switch (result) {
      case Command.Result.Ended(Outcome outcome) ->
          !(outcome instanceof Outcome.Committed committed && committed.position() == position);
      case Command.Result.Swapped(boolean done) -> !done;
      case Command.Result.Value _,
          Command.Result.Invalid _,
          Command.Result.OfSequence _,
          Command.Result.Reached _ ->
          false;
    };
  }

  public long last() {
    return after + count;
  }

  public List<Command> commands() {
    return Request.Commands.CODEC.fromBytes(encoded).list();
  }

  public boolean wasInVain(int index) {
    return Arrays.binarySearch(inVain, index) >= 0;
  }
}
