package turntable.sql.type;

import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An inet is bytes that sort as PostgreSQL sorts it: the length of its address, its network, the
 * length of its mask, and then its address.
 */
public record InetCodec() implements TypeCodec {
  private static final int V4_BYTES = 4;
  private static final int V6_BYTES = 16;

  /** As the binary form numbers it. Version 6 is the next. */
  private static final int V4_FAMILY = 2;

  private static final Pattern V4 = Pattern.compile("(\\d+(?:\\.\\d+){0,3})\\.?(?:/(\\d+))?");
  private static final Pattern V6 =
      Pattern.compile(
          "((?:\\p{XDigit}{0,4}:){2,8}(?:\\p{XDigit}{0,4}|(?:(?:0|[1-9]\\d{0,2})?\\.){1,3}(?:0|[1-9]\\d{0,2}|(?=/))))(?:/(0|[1-9]\\d{0,2}))?");

  private static byte[] of(byte[] address, int bits) {
    return ByteBuffer.allocate(2 + 2 * address.length)
        .put((byte) address.length)
        .put(network(address, bits))
        .put((byte) bits)
        .put(address)
        .array();
  }

  private static byte[] network(byte[] address, int bits) {
    byte[] network = new byte[address.length];
    for (int i = 0; i < network.length; i++) {
      network[i] =
          (byte) (address[i] & (0xff00 >> Math.clamp(bits - (long) Byte.SIZE * i, 0, Byte.SIZE)));
    }
    return network;
  }

  private static byte[] address(byte[] inet) {
    return Arrays.copyOfRange(inet, 2 + inet[0], inet.length);
  }

  public static int maskLength(byte[] inet) {
    return Byte.toUnsignedInt(inet[1 + inet[0]]);
  }

  public static int family(byte[] inet) {
    return inet[0] == V4_BYTES ? 4 : 6;
  }

  /** Whether one of the two networks lies in the other. */
  public static boolean overlap(byte[] one, byte[] other) {
    int bits = Math.min(maskLength(one), maskLength(other));
    return Arrays.equals(network(address(one), bits), network(address(other), bits));
  }

  public static String host(byte[] inet) {
    byte[] address = address(inet);
    if (address.length == V4_BYTES) {
      return dotted(address);
    }
    List<String> words =
        IntStream.range(0, V6_BYTES / 2)
            .mapToObj(i -> Integer.toHexString(ByteBuffer.wrap(address).getChar(2 * i)))
            .toList();
    int start = 0;
    int zeros = 0;
    for (int i = 0; i < words.size(); i++) {
      int run = (int) words.stream().skip(i).takeWhile("0"::equals).count();
      if (run > zeros) {
        start = i;
        zeros = run;
      }
    }
    if (start == 0 && (zeros == 6 || (zeros == 5 && words.get(5).equals("ffff")))) {
      return (zeros == 6 ? "::" : "::ffff:")
          + dotted(Arrays.copyOfRange(address, V6_BYTES - V4_BYTES, V6_BYTES));
    }
    return zeros < 2
        ? String.join(":", words)
        : String.join(":", words.subList(0, start))
            + "::"
            + String.join(":", words.subList(start + zeros, words.size()));
  }

  private static String dotted(byte[] address) {
    return IntStream.range(0, V4_BYTES)
        .mapToObj(i -> Integer.toString(Byte.toUnsignedInt(address[i])))
        .collect(Collectors.joining("."));
  }

  /** As a cast to text gives it. */
  public static String withMask(byte[] inet) {
    return host(inet) + "/" + maskLength(inet);
  }

  @Override
  public int compare(Object left, Object right) {
    return new ByteaCodec().compare(left, right);
  }

  @Override
  public long hash(Object value) {
    return new ByteaCodec().hash(value);
  }

  @Override
  public long lastingHash(Object value) {
    return new ByteaCodec().lastingHash(value);
  }

  @Override
  public String toText(Object value, Environment environment) {
    byte[] inet = (byte[]) value;
    return maskLength(inet) == Byte.SIZE * inet[0] ? host(inet) : withMask(inet);
  }

  @Override
  public Object fromText(String text, Environment environment) {
    Matcher four = V4.matcher(text);
    Matcher parts = four.matches() ? four : V6.matcher(text);
    if (!parts.matches()) {
      throw Wire.badText(TypeKind.INET, text);
    }
    String mask = parts.group(2);
    byte[] given =
        parts.equals(four)
            ? octets(parts.group(1), text)
            : words(inFull(parts.group(1), mask != null), text);
    byte[] address = Arrays.copyOf(given, Math.max(given.length, V4_BYTES));
    int bits = mask == null ? Byte.SIZE * address.length : Integers.wrapped(mask);
    // Octets may be left out only as far as the mask does not cover them.
    if (bits < 0 || bits > Byte.SIZE * address.length || bits / Byte.SIZE > given.length) {
      throw Wire.badText(TypeKind.INET, text);
    }
    return of(address, bits);
  }

  private static byte[] octets(String literal, String text) {
    String[] numbers = literal.split("\\.", -1);
    byte[] octets = new byte[numbers.length];
    for (int i = 0; i < octets.length; i++) {
      double octet = Double.parseDouble(numbers[i]);
      if (octet > 0xff) {
        throw Wire.badText(TypeKind.INET, text);
      }
      octets[i] = (byte) octet;
    }
    return octets;
  }

  /** An octet that is left out is zero, and a colon before the mask means nothing. */
  private static String inFull(String literal, boolean masked) {
    int tail = literal.lastIndexOf(':') + 1;
    if (!literal.contains(".")) {
      return masked && tail == literal.length() && !literal.endsWith("::")
          ? literal.substring(0, tail - 1)
          : literal;
    }
    List<String> octets = List.of(literal.substring(tail).split("\\.", -1));
    return IntStream.range(0, V4_BYTES)
        .mapToObj(i -> i < octets.size() && !octets.get(i).isEmpty() ? octets.get(i) : "0")
        .collect(Collectors.joining(".", literal.substring(0, tail), ""));
  }

  private static byte[] words(String literal, String text) {
    try {
      byte[] address = Inet6Address.ofLiteral(literal).getAddress();
      // Java gives a mapped address back as the version 4 one.
      return address.length == V6_BYTES
          ? address
          : ByteBuffer.allocate(V6_BYTES).putLong(0).putInt(0xffff).put(address).array();
    } catch (IllegalArgumentException _) {
      throw Wire.badText(TypeKind.INET, text);
    }
  }

  @Override
  public byte[] toBinary(Object value) {
    byte[] inet = (byte[]) value;
    return ByteBuffer.allocate(Integer.BYTES + inet[0])
        .put((byte) (inet[0] == V4_BYTES ? V4_FAMILY : V4_FAMILY + 1))
        .put((byte) maskLength(inet))
        .put((byte) 0)
        .put(inet[0])
        .put(address(inet))
        .array();
  }

  @Override
  public Object fromBinary(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    if ((length != V4_BYTES && length != V6_BYTES)
        || bytes[0] != (length == V4_BYTES ? V4_FAMILY : V4_FAMILY + 1)
        || bytes[3] != length
        || Byte.toUnsignedInt(bytes[1]) > Byte.SIZE * length) {
      throw Wire.badBinary();
    }
    return of(Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length), Byte.toUnsignedInt(bytes[1]));
  }
}
