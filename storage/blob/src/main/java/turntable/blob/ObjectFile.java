package turntable.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One object on disk: a header, then blocks that each end in a checksum, so a short read checks
 * little.
 */
final class ObjectFile {
  private static final int MAGIC = 0x5454424c;
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 4 * Integer.BYTES;
  private static final int BLOCK_BYTES = 4096;
  private static final int STORED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;

  /**
   * An object is read and written this much at a time, so that no thread needs a second copy of it.
   * The JDK also keeps a native buffer for each thread as large as its largest read or write.
   */
  private static final int PIECE_BYTES = 128 * BLOCK_BYTES;

  /** The file is not what was written. */
  static final class DamagedException extends IOException {
    DamagedException(String what) {
      super(what);
    }
  }

  private ObjectFile() {}

  /** Returns once the file's contents are on the disk. */
  static void write(Path path, String name, byte[] contents) throws IOException {
    ByteBuffer out =
        ByteBuffer.allocate(HEADER_BYTES + storedBytes(Math.min(contents.length, PIECE_BYTES)));
    int seed = seed(name);
    out.putInt(MAGIC).putInt(VERSION).putInt(contents.length);
    out.putInt(checksum(out.array(), 0, out.position(), seed, -1));
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int start = 0; start < contents.length; start += BLOCK_BYTES) {
        int length = Math.min(BLOCK_BYTES, contents.length - start);
        if (out.remaining() < storedBytes(length)) {
          drain(out, file);
        }
        out.put(contents, start, length)
            .putInt(checksum(contents, start, length, seed, start / BLOCK_BYTES));
      }
      drain(out, file);
      file.force(true);
    }
  }

  private static void drain(ByteBuffer bytes, FileChannel file) throws IOException {
    for (bytes.flip(); bytes.hasRemaining(); ) {
      file.write(bytes);
    }
    bytes.clear();
  }

  /** Checks every block, and keeps none. */
  static void verify(Path path, String name) throws IOException {
    try (FileChannel file = open(path)) {
      int seed = seed(name);
      int size = readHeader(file, seed, name);
      readRange(file, seed, size, 0, size, null);
    }
  }

  /** The ranges end to end, or the whole object if there are none. */
  static byte[] read(Path path, String name, int[] offsets, int[] lengths) throws IOException {
    try (FileChannel file = open(path)) {
      int seed = seed(name);
      int size = readHeader(file, seed, name);
      boolean whole = offsets.length == 0;
      ByteBuffer out =
          ByteBuffer.allocate(whole ? size : Arrays.stream(lengths).reduce(0, Math::addExact));
      if (whole) {
        readRange(file, seed, size, 0, size, out);
      }
      for (int i = 0; i < offsets.length; i++) {
        readRange(
            file,
            seed,
            size,
            Objects.checkFromIndexSize(offsets[i], lengths[i], size),
            lengths[i],
            out);
      }
      return out.array();
    }
  }

  private static FileChannel open(Path path) throws IOException {
    try {
      return FileChannel.open(path);
    } catch (NoSuchFileException missing) {
      throw missing;
    } catch (IOException e) {
      // A lack of descriptors is no damage, and does not keep the file from being looked at.
      throw Files.isRegularFile(path)
          ? e
          : new DamagedException("the disk cannot open it: " + e.getMessage());
    }
  }

  private static int readHeader(FileChannel file, int seed, String name) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readFully(file, 0, HEADER_BYTES));
    if (header.getInt(HEADER_BYTES - Integer.BYTES)
            != checksum(header.array(), 0, HEADER_BYTES - Integer.BYTES, seed, -1)
        || header.getInt() != MAGIC) {
      throw new DamagedException("its header is wrong");
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw new IllegalStateException(
          name
              + " has format version "
              + version
              + ", which this release cannot read; upgrade this node");
    }
    return header.getInt();
  }

  private static void readRange(
      FileChannel file, int seed, int size, int offset, int length, @Nullable ByteBuffer out)
      throws IOException {
    for (int done = 0, piece; done < length; done += piece) {
      piece = Math.min(length - done, PIECE_BYTES - (offset + done) % BLOCK_BYTES);
      readPiece(file, seed, size, offset + done, piece, out);
    }
  }

  private static void readPiece(
      FileChannel file, int seed, int size, int offset, int length, @Nullable ByteBuffer out)
      throws IOException {
    int firstBlock = offset / BLOCK_BYTES;
    int from = firstBlock * BLOCK_BYTES;
    int to = Math.min(size, Math.ceilDiv(offset + length, BLOCK_BYTES) * BLOCK_BYTES);
    ByteBuffer stored =
        ByteBuffer.wrap(
            readFully(
                file,
                HEADER_BYTES + (long) firstBlock * STORED_BLOCK_BYTES,
                storedBytes(to - from)));
    for (int start = from, at = 0; start < to; start += BLOCK_BYTES, at += STORED_BLOCK_BYTES) {
      int blockLength = Math.min(BLOCK_BYTES, to - start);
      if (stored.getInt(at + blockLength)
          != checksum(stored.array(), at, blockLength, seed, start / BLOCK_BYTES)) {
        throw new DamagedException("the block at " + start + " fails its checksum");
      }
      int skipped = Math.max(0, offset - start);
      if (out != null) {
        out.put(
            stored.array(), at + skipped, Math.min(blockLength, offset + length - start) - skipped);
      }
    }
  }

  private static byte[] readFully(FileChannel file, long position, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    for (int done = 0; done < length; ) {
      int read;
      try {
        read = file.read(bytes, position + done);
      } catch (ClosedChannelException interrupted) {
        throw interrupted;
      } catch (IOException e) {
        throw new DamagedException("the disk cannot read it: " + e.getMessage());
      }
      if (read < 0) {
        throw new DamagedException("it is cut short");
      }
      done += read;
    }
    return bytes.array();
  }

  private static int storedBytes(int length) {
    return length + Integer.BYTES * Math.ceilDiv(length, BLOCK_BYTES);
  }

  private static int seed(String name) {
    return BlobProtocol.checksum(name.getBytes(UTF_8));
  }

  /** Mixing in the name and the block's number catches good bytes in the wrong place. */
  private static int checksum(byte[] bytes, int start, int length, int seed, int block) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue() ^ (seed + block);
  }
}
