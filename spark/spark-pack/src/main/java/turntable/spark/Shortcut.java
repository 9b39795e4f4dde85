package turntable.spark;

import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.spark.SparkContext;

/** A fast way that suits most data. If the data proves unfit, the query runs again without it. */
public enum Shortcut {
  /** Broadcasting a side of a join that Spark guesses to be small. */
  BROADCASTS,
  /** Adding up decimals as 64-bit integers. */
  LONG_SUMS;

  /** Ends a task that has met such data. */
  public static final class UnfitException extends RuntimeException {
    private final Shortcut shortcut;

    public UnfitException(Shortcut shortcut) {
      super(shortcut.name(), null, false, false);
      this.shortcut = shortcut;
    }

    public Shortcut shortcut() {
      return shortcut;
    }
  }

  /** A local property, since those reach each thread and task that works for a query. */
  private String property() {
    return "turntable.without." + name();
  }

  /** For the query that this thread is about to run. */
  public static void forgo(Set<Shortcut> unfit, SparkContext context) {
    for (Shortcut each : values()) {
      context.setLocalProperty(each.property(), Boolean.toString(unfit.contains(each)));
    }
  }

  public boolean isAllowed(UnaryOperator<String> localProperties) {
    return !Boolean.parseBoolean(localProperties.apply(property()));
  }
}
