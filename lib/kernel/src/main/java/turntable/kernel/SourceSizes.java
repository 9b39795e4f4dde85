package turntable.kernel;

import java.util.function.IntFunction;

/** What a query's sources are like, by slot. It only guides the planner. */
@FunctionalInterface
public interface SourceSizes {
  long rows(int slot);

  /** See {@link DataSource#distinctValues}. */
  default double distinctValues(int slot, int field) {
    return (double) rows(slot);
  }

  static SourceSizes of(IntFunction<DataSource> sources) {
    return new SourceSizes() {
      @Override
      public long rows(int slot) {
        return sources.apply(slot).estimatedRows();
      }

      @Override
      public double distinctValues(int slot, int field) {
        return sources.apply(slot).distinctValues(field);
      }
    };
  }
}
