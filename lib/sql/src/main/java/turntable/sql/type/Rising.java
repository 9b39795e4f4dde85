package turntable.sql.type;

import java.util.function.LongUnaryOperator;

/**
 * A function that can tell over which ranges it never falls. If it has one result at both ends of
 * such a range, as a day's number does for a morning, it has that result all through it.
 */
public record Rising(LongUnaryOperator function, Ranges ranges) implements LongUnaryOperator {
  /** It is always safe to include none. */
  @FunctionalInterface
  public interface Ranges {
    Ranges ALL = (_, _) -> true;
    Ranges NONE = (_, _) -> false;

    /**
     * Whether the function never falls from one argument to a greater one, and fails for none
     * between them. It is asked only if the function has a result for both.
     */
    boolean include(long low, long high);
  }

  @Override
  public long applyAsLong(long argument) {
    return function.applyAsLong(argument);
  }
}
