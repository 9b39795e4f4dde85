package turntable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.type.Chance;

/** The functions of uuid-ossp, after RFC 4122. */
final class UuidFunctions {
  private static final long MICROS_FROM_1582_TO_1970 = 12_219_292_800_000_000L;
  private static final int MULTICAST_AND_LOCAL = 3;

  private UuidFunctions() {}

  static void register(Registry r) {
    r.add("/uuid_nil(): uuid", _ -> new UUID(0, 0));
    Map.of("dns", 0, "url", 1, "oid", 2, "x500", 4)
        .forEach((space, digit) ->
            r.add(
                "/uuid_ns_" + space + "(): uuid",
                _ -> UUID.fromString("6ba7b81" + digit + "-9dad-11d1-80b4-00c04fd430c8")));
    r.add(
        "/uuid_generate_v1 or /uuid_generate_v1mc(): uuid",
        Volatility.VOLATILE,
        UuidFunctions::timed);
    r.add("/uuid_generate_v3(uuid, text): uuid", a -> named(a, "MD5", 3));
    r.add(
        "/uuid_generate_v4 or /gen_random_uuid(): uuid",
        Volatility.VOLATILE,
        UuidFunctions::random);
    r.add("/uuid_generate_v5(uuid, text): uuid", a -> named(a, "SHA-1", 5));
  }

  static UUID random(Arguments a) {
    return stamped(CryptoFunctions.random(16, a), 4);
  }

  /** Its node and clock sequence are random, so that no two nodes need agree on anything. */
  private static UUID timed(Arguments a) {
    a.environment().noteClock();
    long micros = a.environment().fixedDraw() == null ? Chance.of(a.environment()).clock() : 0;
    long time = 10 * (micros + MICROS_FROM_1582_TO_1970);
    byte[] bytes = CryptoFunctions.random(16, a);
    ByteBuffer.wrap(bytes)
        .putInt((int) time)
        .putShort((short) (time >> 32))
        .putShort((short) (time >> 48));
    bytes[10] |= MULTICAST_AND_LOCAL;
    return stamped(bytes, 1);
  }

  private static UUID named(Arguments a, String digest, int version) {
    return stamped(
        BinaryFunctions.digest(
            digest,
            BinaryFunctions.concat(
                List.of(a.codec(0).toBinary(a.get(0)), a.text(1).getBytes(UTF_8)))),
        version);
  }

  private static UUID stamped(byte[] bytes, long version) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new UUID(
        (in.getLong() & ~0xf000L) | (version << 12), (in.getLong() & (-1L >>> 2)) | Long.MIN_VALUE);
  }
}
