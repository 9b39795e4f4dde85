package turntable.blob;

import java.util.List;
import java.util.function.Supplier;

/** Where table files live. Calls block, retry within a deadline, and then throw BlobException. */
public interface BlobStore extends AutoCloseable {
  /**
   * Space is freed only after an object whose name ends so, which a full disk should still take.
   */
  String FREES_SPACE = ".history";

  /** Returns once the object is durable. A name is never used for two contents. */
  void put(String name, byte[] contents);

  /**
   * Draws names until one can be stored without waiting for a node that is down or slow. If none is
   * found it gives one anyway. A name's text is its {@code toString}.
   */
  default <N> N chooseName(Supplier<N> names) {
    return names.get();
  }

  /** Several ranges of one object, end to end, for the price of one request. */
  byte[] get(String name, int[] offsets, int[] lengths);

  default byte[] get(String name, int offset, int length) {
    return get(name, new int[] {offset}, new int[] {length});
  }

  byte[] getWhole(String name);

  /**
   * Up to {@code limit} names after {@code after}, in order. Only an empty list means the end. It
   * fails rather than leave out an object whose put has returned.
   */
  List<String> list(String after, int limit);

  /** Only clean-up deletes, and only behind the horizon. */
  void delete(String name);

  @Override
  default void close() {}
}
