package turntable.controlapi;

/**
 * A shape on which engine B spends much more processor time than engine A.
 *
 * @param text one example, without its literals
 * @param tableIds those of the example
 * @param runs how often clients have lately run it
 */
public record Slowdown(
    long shape, String text, long[] tableIds, long microsOnA, long microsOnB, long runs) {
  /** The setting above which a busy shape's ratio pauses a migration. Zero turns that off. */
  public static final String LIMIT = "turntable.max_slowdown";

  /**
   * A limit pauses a move that makes a busy statement much slower; that gain was not measured. Off,
   * since one sample's values can pass a ratio, and an unattended move must finish. Set one, such
   * as 10, when somebody watches the move. See journal/decisions/statement-speed.md.
   */
  public static final int DEFAULT_LIMIT = 0;

  private static final int LEAST_RATIO = 2;

  /** Code that has yet to be compiled can lose this much on any statement. */
  private static final long LEAST_LOSS_MICROS = 5_000;

  /** Far above what a cold engine or a busy machine adds to the best of several runs. */
  private static final long HARMFUL_LOSS_MICROS = 50_000;

  /** In the last minute or two. */
  private static final int BUSY_RUNS = 10;

  public static boolean isNotable(long microsOnA, long microsOnB) {
    return microsOnB >= LEAST_RATIO * microsOnA && microsOnB - microsOnA >= LEAST_LOSS_MICROS;
  }

  public double ratio() {
    return (double) microsOnB / Math.max(1, microsOnA);
  }

  public boolean passes(int limit) {
    return limit > 0
        && ratio() > limit
        && microsOnB - microsOnA >= HARMFUL_LOSS_MICROS
        && runs >= BUSY_RUNS;
  }

  public Slowdown withRuns(long count) {
    return new Slowdown(shape, text, tableIds, microsOnA, microsOnB, count);
  }
}
