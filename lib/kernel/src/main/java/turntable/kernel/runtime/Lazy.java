package turntable.kernel.runtime;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that the first thread to ask computes, while the others wait. A failure is remembered
 * too.
 */
public final class Lazy<T> {
  private final Supplier<T> compute;
  private @Nullable T value;
  private @Nullable RuntimeException failure;

  public Lazy(Supplier<T> compute) {
    this.compute = compute;
  }

  public synchronized T get() {
    if (failure != null) {
      throw failure;
    }
    if (value == null) {
      try {
        value = compute.get();
      } catch (RuntimeException e) {
        failure = e;
        throw e;
      }
    }
    return value;
  }
}
