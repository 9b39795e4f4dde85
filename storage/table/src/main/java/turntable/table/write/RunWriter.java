package turntable.table.write;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batches;
import turntable.net.Transport;
import turntable.parquet.Bounds;
import turntable.sql.type.Types;
import turntable.table.cache.FileStore;
import turntable.table.format.FileName;
import turntable.table.format.ParquetWriter;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredBounds;
import turntable.table.layer.Chunk;
import turntable.table.layer.ChunkBuilder;
import turntable.table.layer.Run;
import turntable.table.read.Projection;

/**
 * Writes rows that come in key order as one run. Full files are encoded and stored in the
 * background.
 */
public final class RunWriter {
  /** A file's columns then stay small enough for the collector's ordinary regions. */
  public static final int FILE_ROWS = 1 << 16;

  /** The most heap that one file's rows may take. */
  static final long FILE_BYTES = 24 << 20;

  /** A page is laid out, compressed and added to the file, which is then cut to size. */
  private static final int COPIES_TO_ENCODE = 4;

  private static final int MAX_FILES_UNDER_WAY = 2;

  /** A huge run displaces no more than one part in this many of the cache. */
  private static final int KEPT_PARTS = 16;

  private final FileStore store;
  private final long tableId;
  private final long position;
  private final Projection projection;
  private final List<CompletableFuture<Segment>> files = new ArrayList<>();
  private final List<Chunk> pending = new ArrayList<>();
  private final AtomicLong bytesToKeep = new AtomicLong();
  private int pendingRows;
  private long pendingBytes;

  public RunWriter(FileStore store, long tableId, long position, Projection projection) {
    this.store = store;
    this.tableId = tableId;
    this.position = position;
    this.projection = projection;
  }

  /** For a run that replaces rows which statements may be using. */
  void keepInCache() {
    bytesToKeep.set(store.cache().budget() / KEPT_PARTS);
  }

  /** The chunk must not change afterwards. */
  public void add(Chunk chunk) {
    add(chunk, Batches.bytes(chunk.rows()));
  }

  void add(Chunk chunk, long bytes) {
    if (pendingRows + chunk.size() > FILE_ROWS || pendingBytes + bytes > FILE_BYTES) {
      startFile(Thread::startVirtualThread);
    }
    pending.add(chunk);
    pendingRows += chunk.size();
    pendingBytes += bytes;
  }

  long pendingBytes() {
    return pendingBytes;
  }

  /**
   * For rows that nobody has found room to encode. Ends the file here, in its turn, and returns
   * once no rows are left in memory.
   */
  void flush() {
    startFile(Runnable::run, COPIES_TO_ENCODE * pendingBytes);
    files
        .subList(Math.max(0, files.size() - MAX_FILES_UNDER_WAY), files.size())
        .forEach(Transport::await);
  }

  /** Adds a data file that is already stored. */
  public void reuse(Segment file) {
    startFile(Thread::startVirtualThread);
    files.add(CompletableFuture.completedFuture(file));
  }

  private void startFile(Executor executor) {
    startFile(executor, 0);
  }

  private void startFile(Executor executor, long unchargedBytes) {
    if (pending.isEmpty()) {
      return;
    }
    if (files.size() >= MAX_FILES_UNDER_WAY) {
      Transport.await(files.get(files.size() - MAX_FILES_UNDER_WAY));
    }
    List<Chunk> chunks = List.copyOf(pending);
    files.add(CompletableFuture.supplyAsync(() -> writeFile(chunks, unchargedBytes), executor));
    pending.clear();
    pendingRows = 0;
    pendingBytes = 0;
  }

  private Segment writeFile(List<Chunk> chunks, long unchargedBytes) {
    FileName name = store.newName(tableId, position, FileName.Kind.PARQUET);
    ParquetWriter.Written file =
        store
            .coding()
            .during(
                unchargedBytes,
                () ->
                    new ParquetWriter(projection, ChunkBuilder.concat(projection, chunks))
                        .write(name));
    store.put(file, bytesToKeep.addAndGet(-file.contents().length) >= 0);
    return file.segment();
  }

  /** Returns once every file is durable; null if there were no rows. */
  public @Nullable Run finish() {
    startFile(Runnable::run);
    Segment root =
        new Manifests(store, tableId, position, this::bounds)
            .over(files.stream().map(Transport::await).toList());
    return root == null
        ? null
        : new Run(projection.schema().layout().keyIds(), root.withoutBounds());
  }

  private byte[] bounds(List<Segment> entries) {
    ByteBuf bounds = Unpooled.buffer();
    for (Schema.Field field : projection.columns()) {
      Bounds union = union(entries, field);
      if (union != null) {
        StoredBounds.write(union, field.id(), bounds);
      }
    }
    return ByteBufUtil.getBytes(bounds);
  }

  private static @Nullable Bounds union(List<Segment> entries, Schema.Field field) {
    Bounds union = null;
    for (Segment entry : entries) {
      Bounds bounds = StoredBounds.of(entry, field.id());
      if (bounds == null) {
        return null;
      }
      union = union == null ? bounds : union.union(bounds, Types.codec(field.type()));
    }
    return union;
  }
}
