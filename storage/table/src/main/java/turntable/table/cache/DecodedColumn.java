package turntable.table.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.SqlType;
import turntable.table.cache.SharedCache.Handle;

/**
 * One column of one row group of an adopted file, which is kept decoded once it has been read
 * twice. Each time that it is pushed out of the cache it must be read more often to come back, so a
 * table that does not fit is not packed again and again.
 */
public final class DecodedColumn implements Weighed {
  private static final int BACK_OFF = 8;
  private static final int MAX_READS_NEEDED = 512;

  /** One takes at most this part of the cache. */
  private static final int CACHE_PARTS = 16;

  private static final int OWN_BYTES = 400;

  private final SharedCache cache;
  private final Handle<List<DecodedBlock>> place = new Handle<>();

  // Threads race on these, and a lost count does no harm.
  private int reads;
  private int readsNeeded = 1;

  DecodedColumn(SharedCache cache) {
    this.cache = cache;
  }

  /** Notes that a scan has decoded much of it from the file. */
  public void noteRead() {
    reads = Math.min(reads + 1, MAX_READS_NEEDED);
  }

  /** Whether it is in the cache, or worth bringing there. */
  public boolean isDue() {
    return place.glance() != null || reads >= readsNeeded;
  }

  /**
   * Its blocks, each but the last of {@link Batches#ROWS} rows. Null if it is too large, or has a
   * value that cannot be read, which matters only to a scan that wants that row.
   */
  public @Nullable List<DecodedBlock> blocks(SqlType type, Supplier<BatchStream> rows) {
    List<DecodedBlock> kept = place.use();
    if (kept != null) {
      return kept;
    }
    List<DecodedBlock> loaded =
        cache.inTurn(place, () -> Optional.ofNullable(place.use()), () -> load(type, rows));
    return loaded.isEmpty() ? null : loaded;
  }

  private List<DecodedBlock> load(SqlType type, Supplier<BatchStream> open) {
    reads = 0;
    readsNeeded = Math.min(readsNeeded * BACK_OFF, MAX_READS_NEEDED);
    List<DecodedBlock> blocks = new ArrayList<>();
    List<Vector> parts = new ArrayList<>();
    long weight = 0;
    int waiting = 0;
    try (BatchStream rows = open.get()) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int start = 0, count; start < batch.size(); start += count) {
          count = Math.min(batch.size() - start, Batches.ROWS - waiting);
          parts.add(Vectors.slice(batch.columns()[0], start, count));
          waiting = (waiting + count) % Batches.ROWS;
          weight += waiting == 0 ? endBlock(parts, type, blocks) : 0;
        }
        if (weight > cache.budget() / CACHE_PARTS) {
          return List.of();
        }
        WorkMemory.expect(weight);
      }
    } catch (SqlException e) {
      Effort.rethrowIfStopped(e);
      return List.of();
    }
    weight += waiting > 0 ? endBlock(parts, type, blocks) : 0;
    cache.fill(place, blocks, weight);
    return blocks;
  }

  private static long endBlock(List<Vector> parts, SqlType type, List<DecodedBlock> blocks) {
    blocks.add(DecodedBlock.of(Vectors.concat(parts), type));
    parts.clear();
    return blocks.getLast().weight();
  }

  @Override
  public long weight() {
    return OWN_BYTES;
  }
}
