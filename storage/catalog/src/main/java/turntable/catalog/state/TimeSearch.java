package turntable.catalog.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import turntable.catalog.api.Earlier;
import turntable.catalog.state.Timeline.Tick;

/**
 * Finds a time in the log. Whenever the clock is set back to before that time, another approach to
 * it begins.
 */
public final class TimeSearch {
  /** A commit this soon after the time shows that the clock ran through it, and did not jump. */
  private static final long NEAR_MILLIS = 60_000;

  private static final class Approach {
    /** The nearest counts, so a leader with a wrong clock spoils only its own term. */
    Tick nearest = new Tick(0, 0);

    /** A commit has this very time, or may have had before its tick was thinned out. */
    boolean stamps;

    boolean passes;
    boolean reaches;
  }

  private final long millis;
  private final long thinnedThrough;
  private final List<Approach> approaches = new ArrayList<>(List.of(new Approach()));
  private Tick last = new Tick(0, 0);

  public TimeSearch(long millis, long thinnedThrough) {
    this.millis = millis;
    this.thinnedThrough = thinnedThrough;
  }

  /** Takes the last position that has a time. */
  public void take(long time, long position) {
    take(new Tick(time, position));
  }

  /** Takes the ticks in the order of the log. */
  void take(Tick tick) {
    long after = tick.millis() - millis;
    boolean stamps =
        after == 0
            || (after > 0
                && tick.position() <= thinnedThrough
                && tick.millis() / 1_000 == millis / 1_000);
    if ((after < 0 || stamps) && last.millis() - tick.millis() > Earlier.SKEW_MILLIS) {
      approaches.add(new Approach());
      approaches.getLast().nearest = new Tick(0, last.position());
    }
    Approach approach = approaches.getLast();
    if (after < 0 && tick.millis() > approach.nearest.millis()) {
      approach.nearest = tick;
    }
    approach.stamps |= stamps;
    approach.reaches |= after >= 0;
    approach.passes |= after >= 0 && after <= NEAR_MILLIS;
    last = tick;
  }

  public Earlier result(long nowMillis) {
    boolean come = millis <= nowMillis + Earlier.SKEW_MILLIS;
    Approach present = approaches.getLast();
    present.passes |= come && !present.reaches;
    List<Approach> stamping = approaches.stream().filter(each -> each.stamps).toList();
    List<Approach> meant =
        stamping.isEmpty() ? approaches.stream().filter(each -> each.passes).toList() : stamping;
    if (meant.size() > 1) {
      return new Earlier(0, true, false, nowMillis);
    }
    Approach chosen =
        meant.isEmpty()
            ? approaches.stream()
                .filter(each -> each.reaches)
                .max(Comparator.comparingLong(each -> each.nearest.millis()))
                .orElse(present)
            : meant.getFirst();
    return new Earlier(chosen.nearest.position(), false, !come && meant.isEmpty(), nowMillis);
  }
}
