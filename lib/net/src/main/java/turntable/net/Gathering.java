package turntable.net;

import java.util.Arrays;

/**
 * Decides on how many of a node's loops its patient clients are gathered. A loop is added at once
 * when the others fill, and given up only after a while. Hurried clients always keep the loops that
 * they need. If too few are left, no one is gathered: full loops make batches by themselves.
 */
final class Gathering implements Seating.Policy {
  /** With fewer requests a second, a round would seldom hold two. */
  private static final double LEAST_RATE = 2_000;

  /** What has begun goes on down to this rate. */
  private static final double LEAST_RATE_TO_STAY = 1_500;

  /** Shares of a loop's time. It is given work up to the first, and keeps it up to the second. */
  private static final double ROOMY = 0.55;

  private static final double FULL = 0.85;

  /** The time over which rates and loads are averaged. */
  private static final double MEMORY_SECONDS = 1;

  private final int loops;
  private double rate;
  private double patientLoad;
  private double hurriedLoad;
  private int width;

  Gathering(int loops) {
    this.loops = loops;
  }

  @Override
  public int after(LoopLoads.Window window, long patient, long hurried) {
    double all = Arrays.stream(window.busy()).sum();
    double ofPatient =
        width > 0
            ? Arrays.stream(window.busy(), 0, width).sum()
            : all * patient / Math.max(1, patient + hurried);
    double weight = Math.min(1, window.seconds() / MEMORY_SECONDS);
    rate += weight * (patient / window.seconds() - rate);
    patientLoad += weight * (ofPatient - patientLoad);
    hurriedLoad += weight * (all - ofPatient - hurriedLoad);
    int room = loops - loopsFor(hurriedLoad);
    if (width == 0) {
      patientLoad = Math.max(patientLoad, ofPatient);
      width = rate >= LEAST_RATE && loopsFor(patientLoad) <= room ? loopsFor(patientLoad) : 0;
      return width;
    }
    boolean full = ofPatient > FULL * width;
    if (full) {
      patientLoad = Math.max(patientLoad, ofPatient);
    }
    width =
        rate < LEAST_RATE_TO_STAY || patientLoad > FULL * room
            ? 0
            : Math.min(loopsFor(patientLoad), full ? room : Math.min(width, room));
    return width;
  }

  private static int loopsFor(double cores) {
    return Math.max(1, (int) Math.ceil(cores / ROOMY));
  }
}
