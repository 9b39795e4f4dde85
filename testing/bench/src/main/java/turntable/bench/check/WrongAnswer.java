package turntable.bench.check;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An answer that no order of the concurrent writes explains. */
public final class WrongAnswer extends RuntimeException {
  public WrongAnswer(String message) {
    super(message, null, false, false);
  }

  public static void expect(
      @Nullable Object expected, @Nullable Object actual, Supplier<String> what) {
    if (!Objects.equals(expected, actual)) {
      throw new WrongAnswer(what.get() + ": expected " + expected + ", got " + actual);
    }
  }
}
