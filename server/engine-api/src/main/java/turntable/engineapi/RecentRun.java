package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.net.Method;
import turntable.sql.type.IntervalStyle;

/**
 * What one run of a keyed write, or of a piece's step, had to go on. No snapshot need have those
 * rows, and only its writer knows the values that earlier steps gave it.
 *
 * @param parameters as Values encodes them
 * @param tables each with only the rows that it read; null if those were too large to keep
 */
public record RecentRun(
    byte[] parameters,
    IntervalStyle intervalStyle,
    long transactionTime,
    long statementTime,
    @Nullable List<Call.Table> tables) {
  /** The node then forgets the run. */
  public static final Method<Wanted, Found> TAKE =
      Method.of("engine.recentRun", Wanted.class, Found.class);

  /** As in {@link Call}. */
  public record Wanted(PlanHash hash, Slots slots, String zone) {}

  public record Found(@Nullable RecentRun run) {}
}
