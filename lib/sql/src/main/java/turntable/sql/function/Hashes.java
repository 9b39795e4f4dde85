package turntable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * {@code hashtext} and its kin, by which jobs split rows among workers. They are Bob Jenkins's
 * lookup3, as PostgreSQL has it on little-endian machines.
 */
final class Hashes {
  private static final int[] MIX = {4, 6, 8, 16, 19, 4};
  private static final int[] FINISH = {14, 11, 25, 16, 4, 14, 24};
  private static final int SEED = 0x9e3779b9 + 3_923_095;
  private static final int BLOCK = 12;

  private Hashes() {}

  static void register(Registry r) {
    r.add("hashtext(text): int4", a -> hash(a.text(0).getBytes(UTF_8)));
    r.add("hashtextextended(text, int8): int8", a -> hash(a.text(0).getBytes(UTF_8), a.int8(1)));
    r.add("hashint2(int2): int4", a -> hash(a.int4(0)));
    r.add("hashint4(int4): int4", a -> hash(a.int4(0)));
    // A value that fits four bytes hashes as it does there.
    r.add(
        "hashint8(int8): int4",
        a -> hash((int) (a.int8(0) ^ (a.int8(0) >> 32) ^ (a.int8(0) >> 63))));
  }

  private static long hash(int value) {
    return hash(
        ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN).putInt(value).array());
  }

  private static long hash(byte[] bytes) {
    return (int) hash(bytes, 0);
  }

  private static long hash(byte[] bytes, long seed) {
    int[] state = {SEED + bytes.length, SEED + bytes.length, SEED + bytes.length};
    if (seed != 0) {
      state[0] += (int) (seed >> Integer.SIZE);
      state[1] += (int) seed;
      mix(state);
    }
    int whole = bytes.length / BLOCK;
    ByteBuffer words =
        ByteBuffer.wrap(Arrays.copyOf(bytes, (whole + 1) * BLOCK)).order(ByteOrder.LITTLE_ENDIAN);
    for (int block = 0; block < whole; block++) {
      for (int i = 0; i < 3; i++) {
        state[i] += words.getInt();
      }
      mix(state);
    }
    state[0] += words.getInt();
    state[1] += words.getInt();
    state[2] += words.getInt() << Byte.SIZE;
    for (int i = 0; i < FINISH.length; i++) {
      int previous = state[(i + 1) % 3];
      state[(i + 2) % 3] =
          (state[(i + 2) % 3] ^ previous) - Integer.rotateLeft(previous, FINISH[i]);
    }
    return ((long) state[1] << Integer.SIZE) | Integer.toUnsignedLong(state[2]);
  }

  private static void mix(int[] state) {
    for (int i = 0; i < MIX.length; i++) {
      int previous = state[(i + 2) % 3];
      state[i % 3] = (state[i % 3] - previous) ^ Integer.rotateLeft(previous, MIX[i]);
      state[(i + 2) % 3] += state[(i + 1) % 3];
    }
  }
}
