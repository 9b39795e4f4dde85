package turntable.proxy.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes the changes that a {@link PiecedWrite} computes to the writer. It must be closed. */
interface ChangeSink extends AutoCloseable {
  /** Before the first change is computed. */
  void begin();

  void take(List<@Nullable Object[]> lot);

  /** Locks the rows of the changes that wait. */
  void lock();

  /** Writes the changes that wait. */
  void flush();

  /** After the last flush. Returns how many rows it has written. */
  long end();

  @Override
  void close();
}
