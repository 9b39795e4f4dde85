package turntable.engineapi;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link KeyWatch}.
 *
 * @param keys distinct rows in the encoding of {@link Values}
 * @param partitions those in which a row is left to be checked; zero if they were not told apart
 * @param trail for each row in turn, its id and then the {@link #mark} of the key that it took, or
 *     {@link #LEFT}. Null unless a deferred check needs it and it fits.
 * @param turns the {@link #turn} of each key. Null unless a watch of the write is for a parent or
 *     asks for causes.
 */
public record KeyReport(
    byte[] keys, List<Long> partitions, long @Nullable [] trail, long @Nullable [] turns) {
  /** The row was deleted, or has no key now. */
  public static final long LEFT = -1;

  /** A million rows, in 16 MB. The keys of further ones are checked whatever becomes of them. */
  public static final int MAX_TRAIL = 2_000_000;

  /** Two keys with one mark only cost a check that was not needed. */
  public static long mark(byte[] key) {
    CRC32C crc = new CRC32C();
    crc.update(key);
    return crc.getValue();
  }

  /** Which row of the write gave a key, and the {@link #mark} of that row's cause. */
  public static long turn(int row, long cause) {
    return cause << Integer.SIZE | row;
  }

  public static int rowOf(long turn) {
    return (int) turn;
  }

  public static long causeOf(long turn) {
    return turn >>> Integer.SIZE;
  }

  /** How many rows its turns span. */
  public int rows() {
    return turns == null || turns.length == 0 ? 0 : rowOf(turns[turns.length - 1]) + 1;
  }

  public KeyReport withKeys(byte[] others) {
    return new KeyReport(others, partitions, trail, null);
  }

  public KeyReport withoutTurns() {
    return withKeys(keys);
  }

  public KeyReport withoutTrail() {
    return new KeyReport(keys, partitions, null, null);
  }

  public int trailLength() {
    return trail == null ? 0 : trail.length;
  }

  /** The rows of {@code next} come after the first {@code rows} of the write. */
  public KeyReport followedBy(KeyReport next, int rows) {
    return new KeyReport(
        ByteBuffer.allocate(keys.length + next.keys.length).put(keys).put(next.keys).array(),
        Stream.concat(partitions.stream(), next.partitions.stream()).distinct().toList(),
        trail == null || next.trail == null || trail.length + next.trail.length > MAX_TRAIL
            ? null
            : LongStream.concat(Arrays.stream(trail), Arrays.stream(next.trail)).toArray(),
        turns == null || next.turns == null
            ? null
            : LongStream.concat(
                    Arrays.stream(turns), Arrays.stream(next.turns).map(turn -> turn + rows))
                .toArray());
  }
}
