package turntable.proxy.execution;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Retrace;

/** A query that an engine runs for a {@link StepInProxy}, and that reads earlier steps' rows. */
final class TracedPiece {
  private final StepOnEngine run;
  private final IntConsumer onAsked;
  private final Deque<@Nullable Object[]> ahead = new ArrayDeque<>();

  /** For each row that it has given, that of the rows so far. */
  private final LongList digests = new LongArrayList();

  private int width;
  private boolean ended;

  /** {@code onAsked} is told how many more rows are asked for. Their end counts as one. */
  TracedPiece(StepOnEngine run, IntConsumer onAsked) {
    this.run = run;
    this.onAsked = onAsked;
    onAsked.accept(1);
  }

  ValueRows counted(ValueRows rows, boolean singly) {
    return new ValueRows(() -> next(rows, singly), rows::close);
  }

  private @Nullable List<@Nullable Object[]> next(ValueRows rows, boolean singly) {
    if (!digests.isEmpty()) {
      onAsked.accept(1);
    }
    while (ahead.isEmpty()) {
      List<@Nullable Object[]> lot = rows.lots().get();
      if (lot == null) {
        ended = true;
        return null;
      }
      ahead.addAll(lot);
    }
    List<@Nullable Object[]> lot =
        singly ? Collections.singletonList(ahead.getFirst()) : List.copyOf(ahead);
    for (@Nullable Object[] row : lot) {
      ahead.removeFirst();
      width = row.length;
      digests.add(Retrace.Tally.digest(digestOf(digests.size()), Arrays.asList(row)));
    }
    if (lot.size() > 1) {
      onAsked.accept(lot.size() - 1);
    }
    return lot;
  }

  private long digestOf(int rows) {
    return rows == 0 ? 0 : digests.getLong(rows - 1);
  }

  /** As in {@link TracedStep.Reach}, once so many of its own rows had been asked for. */
  Map<Integer, Integer> askedBy(int rows) {
    if (rows <= digests.size()) {
      return run.after(rows, width, digestOf(rows)).asked();
    }
    return (ended ? run.after(Long.MAX_VALUE, width, digestOf(digests.size())) : run.atFailure())
        .asked();
  }
}
