package turntable.table.layer;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Scratch;

/** Chunks in key order, with no key twice. The reader owns each, and may write over it. */
public interface Cursor {
  Cursor EMPTY = () -> null;

  /** The next chunk, which is never empty, or null at the end. */
  @Nullable Chunk next();

  /**
   * Says that the reader is done with each chunk when it asks for the next, so that all may be made
   * in these arrays.
   */
  default void lend(Scratch scratch) {}

  /**
   * A key that no row to come lies below, if the next chunk would be large. It decodes nothing
   * large. Like {@link #next}, it says that the reader is done with the last chunk.
   */
  default Object @Nullable [] floor() {
    return null;
  }

  /**
   * Passes over the row at the {@link #floor}, which has this key, if that saves decoding its page.
   * Says whether it did.
   */
  default boolean drop(Object[] key) {
    return false;
  }

  default Cursor withoutDeletes() {
    return () -> {
      for (Chunk chunk = next(); chunk != null; chunk = next()) {
        Chunk live = chunk.withoutDeletes();
        if (live.size() > 0) {
          return live;
        }
      }
      return null;
    };
  }

  default void forEach(Consumer<Chunk> action) {
    for (Chunk chunk = next(); chunk != null; chunk = next()) {
      action.accept(chunk);
    }
  }
}
