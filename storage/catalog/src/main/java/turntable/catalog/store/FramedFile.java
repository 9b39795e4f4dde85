package turntable.catalog.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import turntable.catalog.host.Disk;
import turntable.catalog.state.Limits;
import turntable.net.codec.Codec;

/** A file of checksummed frames, the first of which holds the format's version. */
final class FramedFile {
  static final String UNFINISHED = "unfinished-";

  private static final int MAGIC = 0x5454_4341;

  /**
   * Version 2 has the bytes of version 1. It keeps out the builds that look for no cluster version
   * in the log.
   */
  private static final int VERSION = 2;

  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** The size of a file that has only its first frame. */
  static final int EMPTY_BYTES = HEADER_BYTES + 3 * Integer.BYTES;

  /**
   * A large file is synced as it is written, so that the log's own syncs never queue behind much.
   */
  private static final int SYNC_BYTES = 2 << 20;

  /** TORN is what a crash in the middle of the last write leaves; DAMAGED is anything worse. */
  enum Ending {
    CLEAN,
    TORN,
    DAMAGED
  }

  record Extent(long goodBytes, Ending ending) {}

  private FramedFile() {}

  static Disk.Output create(Disk disk, String name) throws IOException {
    Disk.Output output = disk.create(name);
    output.append(
        frame(
            ByteBuffer.allocate(3 * Integer.BYTES)
                .putInt(MAGIC)
                .putInt(VERSION)
                .putInt(Limits.DEFAULT.fingerprint())
                .array()));
    return output;
  }

  /** Writes a whole file, which appears under its name complete or not at all. */
  static void publish(Disk disk, String name, Iterator<byte[]> bodies) throws IOException {
    try (Disk.Output output = create(disk, UNFINISHED + name)) {
      long unsynced = 0;
      while (bodies.hasNext()) {
        byte[] body = bodies.next();
        output.append(frame(body));
        unsynced += body.length;
        if (unsynced >= SYNC_BYTES) {
          output.sync();
          unsynced = 0;
        }
      }
      output.sync();
    }
    disk.rename(UNFINISHED + name, name);
  }

  /** Replaces a file by a synced copy of its start. */
  static void rewrite(Disk disk, String name, long length) throws IOException {
    try (InputStream in = disk.open(name);
        Disk.Output output = disk.create(UNFINISHED + name)) {
      for (long left = length; left > 0; left -= SYNC_BYTES) {
        output.append(in.readNBytes((int) Math.min(left, SYNC_BYTES)));
      }
      output.sync();
    }
    disk.rename(UNFINISHED + name, name);
  }

  static byte[] frame(byte[] body) {
    ByteBuffer frame =
        ByteBuffer.allocate(HEADER_BYTES + body.length)
            .putInt(body.length)
            .putInt(checksum(body, 0, body.length));
    return frame.putInt(checksum(frame.array(), 0, 2 * Integer.BYTES)).put(body).array();
  }

  /** Empty unless the bytes start with a sound frame. */
  static Optional<byte[]> firstBody(byte[] bytes) {
    if (!isHeader(bytes, 0)) {
      return Optional.empty();
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    return Optional.of(Arrays.copyOfRange(bytes, HEADER_BYTES, HEADER_BYTES + header.getInt(0)))
        .filter(body -> checksum(body, 0, body.length) == header.getInt(Integer.BYTES));
  }

  /** The record of a file that holds only one. Empty if the file is missing or damaged. */
  static <T> Optional<T> readOne(Disk disk, String name, Codec<T> codec) throws IOException {
    List<T> found = new ArrayList<>();
    if (disk.list(name).contains(name)) {
      read(disk, name, frame -> found.add(codec.fromBytes(frame)));
    }
    return found.stream().findFirst();
  }

  /** Passes on each frame, up to the first that is bad or that {@code bodies} refuses. */
  static Extent read(Disk disk, String name, Predicate<byte[]> bodies) throws IOException {
    try (InputStream in = disk.open(name)) {
      for (long good = 0; ; ) {
        byte[] header = in.readNBytes(HEADER_BYTES);
        if (header.length == 0) {
          return new Extent(good, Ending.CLEAN);
        }
        byte[] body = isHeader(header, 0) ? in.readNBytes(ByteBuffer.wrap(header).getInt()) : null;
        if (body == null
            || body.length != ByteBuffer.wrap(header).getInt()
            || checksum(body, 0, body.length) != ByteBuffer.wrap(header).getInt(Integer.BYTES)) {
          return new Extent(good, holdsHeader(in.readAllBytes()) ? Ending.DAMAGED : Ending.TORN);
        }
        if (good == 0) {
          checkVersion(name, body);
        } else if (!bodies.test(body)) {
          return new Extent(good, Ending.DAMAGED);
        }
        good += HEADER_BYTES + body.length;
      }
    }
  }

  private static void checkVersion(String name, byte[] body) throws IOException {
    ByteBuffer fields = ByteBuffer.wrap(body);
    if (body.length < 2 * Integer.BYTES || fields.getInt() != MAGIC) {
      throw new IOException(name + " is not a catalog file");
    }
    int version = fields.getInt();
    if (version < 1 || version > VERSION) {
      throw new IOException(
          name
              + " has format version "
              + version
              + ", and this build reads up to version "
              + VERSION
              + "; use a newer build");
    }
    // Replayed under other limits, a commit that was acknowledged could come out as rejected.
    if (fields.remaining() < Integer.BYTES || fields.getInt() != Limits.DEFAULT.fingerprint()) {
      throw new IOException(
          name
              + " was written by a build with other catalog limits, and cannot be replayed by this one");
    }
  }

  private static boolean holdsHeader(byte[] bytes) {
    return IntStream.range(0, bytes.length).anyMatch(at -> isHeader(bytes, at));
  }

  private static boolean isHeader(byte[] bytes, int at) {
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    return at + HEADER_BYTES <= bytes.length
        && fields.getInt(at) >= 0
        && fields.getInt(at + 2 * Integer.BYTES) == checksum(bytes, at, 2 * Integer.BYTES);
  }

  private static int checksum(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
