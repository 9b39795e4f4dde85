package turntable.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;

/**
 * A checksum for each block of an object. S3 gives none for a range, so these travel in the
 * object's metadata, which comes with every range and leaves the object itself plain Parquet.
 *
 * @param blockBytes a power of two, as small as the room in the metadata allows
 */
record BlockSums(int blockBytes, int[] sums) {
  static final String METADATA_KEY = "turntable-sums";
  static final int LEAST_BLOCK_BYTES = 64 << 10;

  /** S3 allows 2 KB of metadata. */
  private static final int MAX_BLOCKS = 256;

  private static final Pattern TEXT =
      Pattern.compile("1:([1-9][0-9]{4,7}):((?:[A-Za-z0-9+/]{4}){0,400}(?:[A-Za-z0-9+/]{2,3})?)");

  static BlockSums of(String name, byte[] contents) {
    int blockBytes = LEAST_BLOCK_BYTES;
    while (Math.ceilDiv(contents.length, blockBytes) > MAX_BLOCKS) {
      blockBytes *= 2;
    }
    return new BlockSums(blockBytes, sumsOf(name, contents, blockBytes));
  }

  private static int[] sumsOf(String name, byte[] bytes, int blockBytes) {
    return IntStream.range(0, Math.ceilDiv(bytes.length, blockBytes))
        .map(block -> {
          CRC32C crc = new CRC32C();
          crc.update(name.getBytes(UTF_8));
          crc.update(
              bytes, block * blockBytes, Math.min(blockBytes, bytes.length - block * blockBytes));
          return (int) crc.getValue();
        })
        .toArray();
  }

  static BlockSums parse(String name, @Nullable String text) {
    Matcher parts = TEXT.matcher(requireNonNullElse(text, ""));
    if (!parts.matches()) {
      throw new BlobException(
          BlobException.Reason.UNAVAILABLE,
          "could not read "
              + name
              + ": its "
              + METADATA_KEY
              + " metadata is missing, or is of a format after version 1");
    }
    IntBuffer numbers = ByteBuffer.wrap(Base64.getDecoder().decode(parts.group(2))).asIntBuffer();
    int[] sums = new int[numbers.remaining()];
    numbers.get(sums);
    return new BlockSums(Integer.parseInt(parts.group(1)), sums);
  }

  String text() {
    ByteBuffer bytes = ByteBuffer.allocate(sums.length * Integer.BYTES);
    bytes.asIntBuffer().put(sums);
    return "1:"
        + blockBytes
        + ":"
        + Base64.getEncoder().withoutPadding().encodeToString(bytes.array());
  }

  /**
   * Whether these are the object's own bytes from {@code start}, which is the start of a block, and
   * reach {@code end} or the object's end.
   */
  boolean match(String name, int start, long end, byte[] bytes) {
    int[] found = sumsOf(name, bytes, blockBytes);
    int first = start / blockBytes;
    return first <= sums.length
        && Arrays.equals(
            found,
            0,
            found.length,
            sums,
            first,
            (int) Math.min(sums.length, Math.ceilDiv(end, blockBytes)));
  }
}
