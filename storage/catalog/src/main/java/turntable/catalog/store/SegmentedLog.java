package turntable.catalog.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Disk;
import turntable.net.Codec;

/**
 * The log's files. Records wait in memory until a flush writes them as one frame, with one sync.
 * Used by one thread.
 */
public final class SegmentedLog implements Closeable {
  static final String PREFIX = "log-";

  record Group(List<LogRecord> records) {
    static final Codec<Group> CODEC = Codec.of(Group.class);
  }

  private final Disk disk;
  private final long segmentBytes;

  /** For each file, the highest index that it speaks of. */
  private final NavigableMap<String, Long> highestIndexes;

  private final List<LogRecord> unflushed = new ArrayList<>();
  private LogRecord.Vote vote;
  private Disk.@Nullable Output output;
  private long written;

  SegmentedLog(
      Disk disk,
      long segmentBytes,
      NavigableMap<String, Long> highestIndexes,
      LogRecord.Vote vote) {
    this.disk = disk;
    this.segmentBytes = segmentBytes;
    this.highestIndexes = highestIndexes;
    this.vote = vote;
  }

  public void add(LogRecord record) {
    if (!record.equals(vote)) {
      unflushed.add(record);
    }
    if (record instanceof LogRecord.Vote newer) {
      vote = newer;
    }
  }

  public boolean isFlushed() {
    return unflushed.isEmpty();
  }

  public void flush() throws IOException {
    if (isFlushed()) {
      return;
    }
    Disk.Output file = output == null || written >= segmentBytes ? nextSegment() : output;
    byte[] frame = FramedFile.frame(Group.CODEC.toBytes(new Group(unflushed)));
    file.append(frame);
    file.sync();
    written += frame.length;
    highestIndexes.merge(highestIndexes.lastKey(), highestIndex(unflushed), Math::max);
    unflushed.clear();
  }

  private Disk.Output nextSegment() throws IOException {
    close();
    long number = highestIndexes.isEmpty() ? 1 : numberOf(highestIndexes.lastKey()) + 1;
    String name = PREFIX + String.format(Locale.ROOT, "%020d", number);
    output = FramedFile.create(disk, name);
    highestIndexes.put(name, 0L);
    written = 0;
    // Every file repeats the vote, so that older ones can be deleted.
    unflushed.add(vote);
    return output;
  }

  /**
   * Gives up the oldest files, as far as a durable snapshot at this index covers them. They must be
   * deleted in order.
   */
  public List<String> releaseThrough(long index) {
    List<String> released = new ArrayList<>();
    while (output != null
        && highestIndexes.size() > 1
        && highestIndexes.firstEntry().getValue() <= index) {
      released.add(highestIndexes.pollFirstEntry().getKey());
    }
    return released;
  }

  static long numberOf(String name) {
    return Long.parseLong(name.substring(PREFIX.length()));
  }

  static long highestIndex(List<LogRecord> records) {
    long highest = 0;
    for (LogRecord record : records) {
      if (record instanceof LogRecord.Item item) {
        highest = Math.max(highest, item.index());
      }
    }
    return highest;
  }

  @Override
  public void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }
}
