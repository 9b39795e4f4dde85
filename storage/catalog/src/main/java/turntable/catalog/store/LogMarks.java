package turntable.catalog.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Disk;

/**
 * Records outside the log how far it was synced, which tells a lost end from a torn write. A mark
 * follows the sync that it speaks of and needs none itself: a lost mark leaves a lower one.
 */
final class LogMarks implements Closeable {
  private static final String PREFIX = "extent-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{20})-(\\d{20})");

  /** The log's file of this number had at least this many bytes. */
  record Mark(long file, long bytes) implements Comparable<Mark> {
    private static final Comparator<Mark> ORDER =
        Comparator.comparingLong(Mark::file).thenComparingLong(Mark::bytes);

    @Override
    public int compareTo(Mark other) {
      return ORDER.compare(this, other);
    }
  }

  private final Disk disk;
  private Disk.@Nullable Output output;
  private long file;

  LogMarks(Disk disk) {
    this.disk = disk;
  }

  static Optional<Mark> furthest(Disk disk) throws IOException {
    List<Mark> marks = new ArrayList<>();
    for (String name : disk.list(PREFIX)) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        long file = Long.parseLong(parts.group(1));
        marks.add(new Mark(file, Long.parseLong(parts.group(2))));
        FramedFile.read(
            disk,
            name,
            frame -> {
              marks.set(marks.size() - 1, new Mark(file, ByteBuffer.wrap(frame).getLong()));
              return true;
            });
      }
    }
    return marks.stream().max(Comparator.naturalOrder());
  }

  void advance(Mark mark) throws IOException {
    if (output != null && mark.file() == file) {
      output.append(
          FramedFile.frame(ByteBuffer.allocate(Long.BYTES).putLong(mark.bytes()).array()));
    } else {
      reset(mark);
    }
  }

  /** Makes this the only mark, durably: it is in a file's name. */
  void reset(Mark mark) throws IOException {
    close();
    String name = PREFIX + String.format(Locale.ROOT, "%020d-%020d", mark.file(), mark.bytes());
    output = FramedFile.create(disk, name);
    file = mark.file();
    for (String other : disk.list(PREFIX)) {
      if (!other.equals(name)) {
        disk.delete(other);
      }
    }
  }

  @Override
  public void close() throws IOException {
    Disk.Output open = output;
    output = null;
    if (open != null) {
      open.close();
    }
  }
}
