package turntable.catalog.host;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A disk whose writes wait while it is full, so that it is only slow to its member. A sync is never
 * tried twice, since the second may succeed without writing what the first has lost.
 */
public final class PatientDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(PatientDisk.class);

  /** A write needs so much beside its own bytes, for padding and the file system's records. */
  private static final long SLACK_BYTES = 1 << 20;

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final Disk disk;
  private volatile boolean waits = true;

  public PatientDisk(Disk disk) {
    this.disk = disk;
  }

  /** From now on a write to a full disk fails, also one that is waiting. */
  public void stopWaiting() {
    waits = false;
  }

  private void appendOnceItFits(Output file, byte[] bytes) throws IOException {
    // Others may free space between a failure and the look at it, so two must find some.
    for (boolean waited = true; ; ) {
      try {
        file.append(bytes);
        return;
      } catch (IOException failure) {
        boolean waitedBefore = waited;
        waited = awaitSpace(bytes.length);
        if (!waited && !waitedBefore) {
          throw failure;
        }
      }
    }
  }

  /** Whether it had to wait. */
  private boolean awaitSpace(long bytes) {
    if (!waits || disk.freeBytes() >= bytes + SLACK_BYTES) {
      return false;
    }
    LOG.warn("the disk is full; this member stores nothing until space is freed");
    while (waits && disk.freeBytes() < bytes + SLACK_BYTES) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    return true;
  }

  @Override
  public Output create(String name) throws IOException {
    // It ends in a sync, so it waits before its only try.
    boolean _ = awaitSpace(0);
    Output file = disk.create(name);
    return new Output() {
      @Override
      public void append(byte[] bytes) throws IOException {
        appendOnceItFits(file, bytes);
      }

      @Override
      public void sync() throws IOException {
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return disk.list(prefix);
  }

  @Override
  public InputStream open(String name) throws IOException {
    return disk.open(name);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public long freeBytes() {
    return disk.freeBytes();
  }
}
