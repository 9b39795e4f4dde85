package turntable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.BitCodec;
import turntable.sql.type.Texts;

/** The operators and functions of bit strings. */
final class BitFunctions {
  private BitFunctions() {}

  static void register(Registry r) {
    r.add("&(bit, bit): bit", a -> combine(a, "AND", (x, y) -> x & y));
    r.add("|(bit, bit): bit", a -> combine(a, "OR", (x, y) -> x | y));
    r.add("#(bit, bit): bit", a -> combine(a, "XOR", (x, y) -> x ^ y));
    r.add("~(bit): bit", a -> map(a.bytes(0), i -> ~a.bytes(0)[i]));
    r.add("<<(bit, int4): bit", a -> shift(a.bytes(0), a.int8(1)));
    r.add(">>(bit, int4): bit", a -> shift(a.bytes(0), -a.int8(1)));
    r.add(
        "||(varbit, varbit): varbit", a -> BinaryFunctions.concat(List.of(a.bytes(0), a.bytes(1))));
    r.add("length or bit_length(bit): int4", a -> (long) a.bytes(0).length);
    r.add("octet_length(bit): int4", a -> (long) Math.ceilDiv(a.bytes(0).length, Byte.SIZE));
    r.add("bit_count(bit): int8", a -> digits(a, 0).chars().filter(bit -> bit == '1').count());
    r.add(
        "substring(bit, int4; int4): bit",
        a ->
            TextFunctions.slice(digits(a, 0), a.int8(1), TextFunctions.substringEnd(a))
                .getBytes(UTF_8));
    r.add(
        "position(bit, bit): int4",
        a -> a.bytes(0).length == 0 ? 0L : Texts.indexOf(digits(a, 0), digits(a, 1), 0) + 1L);
    r.add("get_bit(bit, int4): int4", a -> a.bytes(0)[index(a)] & 1L);
    r.add("set_bit(bit, int4, int4): bit", BitFunctions::set);
  }

  private static String digits(Arguments a, int index) {
    return new String(a.bytes(index), UTF_8);
  }

  /** A string as long as {@code like}, with the last bit of what each place gives. */
  private static byte[] map(byte[] like, IntUnaryOperator at) {
    byte[] bits = BitCodec.zeros(like.length);
    for (int i = 0; i < bits.length; i++) {
      bits[i] |= (byte) (at.applyAsInt(i) & 1);
    }
    return bits;
  }

  private static byte[] combine(Arguments a, String verb, IntBinaryOperator operator) {
    if (a.bytes(0).length != a.bytes(1).length) {
      throw new SqlException(
          SqlState.STRING_DATA_LENGTH_MISMATCH,
          "cannot " + verb + " bit strings of different sizes");
    }
    return map(a.bytes(0), i -> operator.applyAsInt(a.bytes(0)[i], a.bytes(1)[i]));
  }

  private static byte[] shift(byte[] bits, long left) {
    return map(bits, i -> i + left >= 0 && i + left < bits.length ? bits[(int) (i + left)] : 0);
  }

  private static int index(Arguments a) {
    int length = a.bytes(0).length;
    if (a.int4(1) < 0 || a.int4(1) >= length) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "bit index " + a.int4(1) + " out of valid range (0.." + (length - 1) + ")");
    }
    return a.int4(1);
  }

  private static byte[] set(Arguments a) {
    int index = index(a);
    if (a.int4(2) >> 1 != 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "new bit must be 0 or 1");
    }
    return map(a.bytes(0), i -> i == index ? a.int4(2) : a.bytes(0)[i]);
  }
}
