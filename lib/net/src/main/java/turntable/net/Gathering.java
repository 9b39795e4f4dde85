package turntable.net;

/**
 * Decides on how many of a node's loops its patient clients are gathered. A loop is added at once
 * when the others fill, and given up only after a while.
 */
final class Gathering implements Seating.Policy {
  /** With fewer requests a second, a round would seldom hold two. */
  static final double LEAST_RATE = 2_000;

  /** What has begun goes on down to this share of that rate. */
  static final double SLACK = 0.75;

  private static final double FULL = 0.75;
  private static final double ROOMY = 0.5;

  /** The time over which rates and loads are averaged. */
  private static final double MEMORY_SECONDS = 1;

  private final int loops;
  private double rate;
  private double load;
  private int width;

  Gathering(int loops) {
    this.loops = loops;
  }

  static double averaged(double before, double latest, double seconds) {
    return before + Math.min(1, seconds / MEMORY_SECONDS) * (latest - before);
  }

  @Override
  public int after(LoopLoads.Window window, long patientRequests) {
    rate = averaged(rate, patientRequests / window.seconds(), window.seconds());
    double busy = 0;
    for (int i = 0; i < (width == 0 ? loops : width); i++) {
      busy += window.busy()[i];
    }
    load = averaged(load, busy, window.seconds());
    if (rate < (width == 0 ? 1 : SLACK) * LEAST_RATE) {
      width = 0;
    } else if (width == 0 || busy > FULL * width) {
      load = Math.max(load, busy);
      width = widthFor(load);
    } else {
      width = Math.min(width, widthFor(load));
    }
    return width;
  }

  /** Hurried clients get at least half of the loops, or share all. */
  private int widthFor(double cores) {
    int needed = Math.max(1, (int) Math.ceil(cores / ROOMY));
    return 2 * needed > loops ? loops : needed;
  }
}
