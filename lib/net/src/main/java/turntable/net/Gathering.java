package turntable.net;

import java.util.Arrays;

/**
 * Decides on how many of a node's loops its patient clients are gathered. A loop is added soon when
 * the others fill, and given up only after a while, since each change moves sockets. Hurried
 * clients always keep the loops that they need. If too few are left, no one is gathered: full loops
 * make batches by themselves.
 */
final class Gathering implements Seating.Policy {
  /** With fewer requests a second, a round would seldom hold two. */
  static final double LEAST_RATE = 2_000;

  /** What has begun goes on down to this rate. */
  private static final double LEAST_RATE_TO_STAY = 1_500;

  /** Shares of a loop's time. It is given work up to the first, and keeps it up to the second. */
  private static final double ROOMY = 0.6;

  static final double FULL = 0.85;

  /** The time over which rates and loads are averaged. */
  private static final double MEMORY_SECONDS = 1;

  /** A shorter spell may be a pause of the whole process. */
  private static final double FULL_SECONDS = 0.12;

  private static final double NARROW_AFTER_SECONDS = 3;

  private final int loops;
  private double rate;
  private double patientLoad;
  private double hurriedLoad;
  private double secondsFull;
  private double secondsTooWide;
  private int width;

  Gathering(int loops) {
    this.loops = loops;
  }

  @Override
  public int after(LoopLoads.Window window, long patient, long hurried) {
    double seconds = window.seconds();
    double all = Arrays.stream(window.busy()).sum();
    double ofPatient =
        width > 0
            ? Arrays.stream(window.busy(), 0, width).sum()
            : all * patient / Math.max(1, patient + hurried);
    double weight = Math.min(1, seconds / MEMORY_SECONDS);
    rate += weight * (patient / seconds - rate);
    patientLoad += weight * (ofPatient - patientLoad);
    hurriedLoad += weight * (all - ofPatient - hurriedLoad);

    int room = loops - loopsFor(hurriedLoad);
    int needed = loopsFor(patientLoad);
    boolean tooWide = width == 0 ? rate >= LEAST_RATE && needed <= room : needed < width;
    secondsTooWide = tooWide ? secondsTooWide + seconds : 0;
    secondsFull = width > 0 && ofPatient > FULL * width ? secondsFull + seconds : 0;

    if (rate < LEAST_RATE_TO_STAY || patientLoad > FULL * room) {
      width = 0;
    } else if (secondsFull > FULL_SECONDS) {
      width = Math.min(loopsFor(ofPatient), room);
    } else if (secondsTooWide > NARROW_AFTER_SECONDS) {
      width = Math.min(needed, room);
    } else {
      width = Math.min(width, room);
    }
    return width;
  }

  private static int loopsFor(double cores) {
    return Math.max(1, (int) Math.ceil(cores / ROOMY));
  }
}
