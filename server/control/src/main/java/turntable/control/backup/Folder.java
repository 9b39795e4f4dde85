package turntable.control.backup;

import java.time.Duration;
import java.util.stream.Stream;

/** Named files in a directory or a bucket. Any thread may use it. Failures are BlobException. */
public interface Folder extends AutoCloseable {
  /** Returns once the file is durable. A reader sees it whole, or else what it replaces. */
  void put(String name, byte[] contents);

  byte[] get(String name);

  boolean has(String name);

  /** The names that start with {@code prefix}, which is empty or ends in a slash, in order. */
  default Stream<String> list(String prefix) {
    return list(prefix, prefix);
  }

  /** Only those that come after a name. */
  Stream<String> list(String prefix, String after);

  void delete(String name);

  /** For how long it has left calls unanswered. Zero if its calls fail by themselves in time. */
  default Duration silence() {
    return Duration.ZERO;
  }

  @Override
  default void close() {}
}
