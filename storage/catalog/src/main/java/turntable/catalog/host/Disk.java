package turntable.catalog.host;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * A directory of files. Only appended bytes can be lost in a crash; every other change is durable
 * when it returns.
 */
public interface Disk {
  interface Output extends Closeable {
    /** One that fails adds nothing that a second try would not overwrite. */
    void append(byte[] bytes) throws IOException;

    void sync() throws IOException;
  }

  /** The names that start with the prefix, sorted. */
  List<String> list(String prefix) throws IOException;

  InputStream open(String name) throws IOException;

  /** Makes the file, or empties it. */
  Output create(String name) throws IOException;

  void rename(String from, String to) throws IOException;

  void delete(String name) throws IOException;

  /** It may take as long as the disk does. */
  default long freeBytes() {
    return Long.MAX_VALUE;
  }
}
