package turntable.catalog.state;

import java.util.List;
import java.util.stream.Stream;

/** Where the log stood at each time, by its leaders' clocks. */
public final class Timeline {
  /** The last position that was stamped with this time. */
  public record Tick(long millis, long position) {}

  /** A minute of the busiest log. Older ticks are thinned out to one a second. */
  static final int MAX_FINE = 1 << 16;

  /** Twelve days of a busy log, in about 32 MB. */
  private static final int MAX_COARSE = 1 << 20;

  private final RunQueue<Tick> coarse = new RunQueue<>();
  private final RunQueue<Tick> fine = new RunQueue<>();

  void add(Tick tick) {
    fine.add(tick);
    if (fine.size() > MAX_FINE) {
      Tick oldest = fine.removeFirst();
      if (oldest.millis() / 1_000 != fine.first().millis() / 1_000) {
        coarse.add(oldest);
      }
      if (coarse.size() > MAX_COARSE) {
        coarse.removeFirst();
      }
    }
  }

  void forgetBefore(long position) {
    for (RunQueue<Tick> ticks : List.of(coarse, fine)) {
      while (ticks.size() > 0 && ticks.first().position() < position) {
        ticks.removeFirst();
      }
    }
  }

  long thinnedThrough() {
    return coarse.size() == 0 ? 0 : fine.first().position() - 1;
  }

  /** May be read without the state's lock. */
  Stream<Tick> all() {
    return Stream.of(coarse.runs(), fine.runs()).flatMap(List::stream).flatMap(List::stream);
  }

  void restore(StateChunk.TickRun run) {
    run.ticks().forEach((run.thinned() ? coarse : fine)::add);
  }

  void addTo(StateCopy copy) {
    copy.addRuns(coarse.runs(), ticks -> new StateChunk.TickRun(true, ticks));
    copy.addRuns(fine.runs(), ticks -> new StateChunk.TickRun(false, ticks));
  }
}
