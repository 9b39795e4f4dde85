package turntable.lake;

import java.util.List;
import java.util.stream.Gatherers;
import turntable.blob.BlobException;
import turntable.blob.ForeignStore;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;
import turntable.parquet.RangedFile;

/** One state of a file in a store, as the Parquet reader asks for it. */
public record StoredFile(ForeignStore store, ForeignStore.Entry entry) implements RangedFile {
  /** S3 takes about as long to send this much as to start on a request. */
  private static final int REMOTE_BYTES = 4 << 20;

  private static final int LOCAL_BYTES = 256 << 10;
  private static final int READS_AT_ONCE = 16;

  @Override
  public long size() {
    return entry.size();
  }

  @Override
  public void read(long position, byte[] into, int start, int length) {
    long began = System.nanoTime();
    try {
      store.read(entry, position, into, start, length);
      countAsWork(began);
    } catch (BlobException e) {
      throw FileErrors.of(e);
    }
  }

  @Override
  public int requestBytes() {
    return store.isRemote() ? REMOTE_BYTES : LOCAL_BYTES;
  }

  @Override
  public void runAll(List<Runnable> reads) {
    if (!store.isRemote() || reads.size() < 2) {
      reads.forEach(Runnable::run);
      return;
    }
    long began = System.nanoTime();
    reads.stream()
        .gather(
            Gatherers.mapConcurrent(
                READS_AT_ONCE,
                read -> {
                  read.run();
                  return true;
                }))
        .forEach(_ -> {});
    countAsWork(began);
  }

  /** A statement is not stalled while a sound store serves it. */
  private void countAsWork(long since) {
    if (store.isRemote()) {
      EagerThreads.countAsWork(
          Math.min(System.nanoTime() - since, TimeLimits.SOUND_STORAGE.toNanos()));
    }
  }
}
