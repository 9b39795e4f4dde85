package turntable.kernel.runtime;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows and times of one plan's operators, over all its runs. Safe for several threads. */
public final class Profile {
  private static final ScopedValue<Profile> PLANNING = ScopedValue.newInstance();

  /** The operator on whose behalf this thread works. Whatever it starts is shown beneath it. */
  private static final ScopedValue<Meter> READER = ScopedValue.newInstance();

  /** In the order in which they first started. Guarded by this. */
  private final Map<Meter, Optional<Meter>> readers = new LinkedHashMap<>();

  /** A plan that is made meanwhile reports here. Any other plan pays nothing. */
  public <T> T watching(Supplier<T> planning) {
    return ScopedValue.where(PLANNING, this).call(planning::get);
  }

  public static boolean isWatching() {
    return PLANNING.isBound();
  }

  public static Operator named(String name, Operator operator) {
    return PLANNING.get().new Meter(name, operator);
  }

  /** The operators that have run, as a tree. */
  public synchronized List<String> lines() {
    List<String> lines = new ArrayList<>();
    addBeneath(Optional.empty(), "", lines);
    return lines;
  }

  private void addBeneath(Optional<Meter> parent, String indent, List<String> lines) {
    readers.forEach((meter, reader) -> {
      if (reader.equals(parent)) {
        lines.add(
            String.format(
                Locale.ROOT,
                "%s-> %s (rows=%d loops=%d time=%.3f ms)",
                indent,
                meter.name,
                meter.rows.sum(),
                meter.loops.sum(),
                meter.nanos.sum() / 1e6));
        addBeneath(Optional.of(meter), indent + "   ", lines);
      }
    });
  }

  private synchronized void noteStarted(Meter meter) {
    // A write's queries read each other, and each has a profile of its own.
    readers.putIfAbsent(
        meter,
        READER.isBound()
            ? Optional.of(READER.get()).filter(readers::containsKey)
            : Optional.empty());
  }

  private final class Meter implements Operator {
    private final String name;
    private final Operator operator;
    private final LongAdder rows = new LongAdder();
    private final LongAdder loops = new LongAdder();
    private final LongAdder nanos = new LongAdder();

    Meter(String name, Operator operator) {
      this.name = name;
      this.operator = operator;
    }

    @Override
    public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
      noteStarted(this);
      loops.increment();
      return Operator.each(timed(() -> operator.open(run, hints, maxStreams)), this::counted);
    }

    private RowStream counted(RowStream stream) {
      return () -> {
        Rows next = this.<@Nullable Rows>timed(stream::next);
        rows.add(next == null ? 0 : next.size());
        return next;
      };
    }

    private <T extends @Nullable Object> T timed(Supplier<T> work) {
      long start = System.nanoTime();
      T result = ScopedValue.where(READER, this).call(work::get);
      nanos.add(System.nanoTime() - start);
      return result;
    }
  }
}
