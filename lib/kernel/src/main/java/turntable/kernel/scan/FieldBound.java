package turntable.kernel.scan;

import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.kernel.runtime.Run;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;

/** A bound on a field that the scan need not read, such as one that an index computes. */
public record FieldBound(Field field, Bound bound) {
  public @Nullable Restriction resolve(Run run) {
    try {
      return bound.resolve(run, field);
    } catch (SqlException e) {
      Effort.rethrowIfStopped(e);
      // The filter raises the same error if a row reaches this value, and none may.
      return null;
    }
  }
}
