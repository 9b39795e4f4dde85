package turntable.proxy.dispatch;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.engineapi.Reply;

/** An answer that has arrived whole. */
final class HeldResult implements Result {
  private final List<Chunk> chunks;
  private final long count;
  private final Engine engine;
  private int next;

  HeldResult(List<Chunk> chunks, long count, Engine engine) {
    this.chunks = chunks;
    this.count = count;
    this.engine = engine;
  }

  static HeldResult of(Reply.Rows rows, long count, Engine engine) {
    return new HeldResult(
        rows.count() == 0 ? List.of() : List.of(new Chunk(rows.dataRows(), rows.count())),
        count,
        engine);
  }

  long bytes() {
    return chunks.stream().mapToLong(chunk -> chunk.dataRows().length).sum();
  }

  /** Whether a client could not tell the two apart. */
  boolean sameAs(HeldResult other) {
    return count == other.count
        && chunks.size() == other.chunks.size()
        && IntStream.range(0, chunks.size())
            .allMatch(i -> Arrays.equals(chunks.get(i).dataRows(), other.chunks.get(i).dataRows()));
  }

  @Override
  public @Nullable Chunk next() {
    return next < chunks.size() ? chunks.get(next++) : null;
  }

  @Override
  public long count() {
    return count;
  }

  @Override
  public Engine engine() {
    return engine;
  }

  @Override
  public void close() {}
}
