package turntable.spark;

import java.io.Serializable;
import java.util.function.Function;
import org.apache.spark.sql.types.DataType;
import org.jspecify.annotations.Nullable;

/**
 * What one call of the pack does, in a form that Spark can ship to its executors.
 *
 * @param description the function's name and literal arguments, which say all that it does
 * @param start resolves the body, once on each executor
 */
record Routine<A>(String description, DataType type, boolean deterministic, Start<A> start)
    implements Serializable {
  interface Start<A> extends Serializable {
    /** The body gives a value in Spark's own form. */
    Function<A, @Nullable Object> body();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Routine<?> routine && description.equals(routine.description);
  }

  @Override
  public int hashCode() {
    return description.hashCode();
  }

  @Override
  public String toString() {
    return description;
  }
}
