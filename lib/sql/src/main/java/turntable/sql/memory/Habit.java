package turntable.sql.memory;

/**
 * Whether a query's last few runs were all heavy. It is only a hint, so threads may race on it. A
 * query that is heavy for a few of its parameters does not make the others wait.
 */
public final class Habit {
  private static final int HEAVY_RUNS = 4;

  private int heavyRuns;

  boolean isHeavy() {
    return heavyRuns >= HEAVY_RUNS;
  }

  void noteHeavy() {
    if (heavyRuns < HEAVY_RUNS) {
      heavyRuns++;
    }
  }

  public void noteLight() {
    if (heavyRuns != 0) {
      heavyRuns = 0;
    }
  }
}
