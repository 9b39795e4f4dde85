package turntable.sql.function;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.type.Bytes;
import turntable.sql.type.Texts;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Bytea functions, encodings and digests. */
final class BinaryFunctions {
  private static final int BASE64_LINE = 76;

  private BinaryFunctions() {}

  static void register(Registry r) {
    for (String type :
        List.of("int2", "int4", "int8", "float4", "float8", "uuid", "timestamp", "timestamptz")) {
      TypeCodec codec = Types.codec(Types.named(type, List.of()));
      r.add(
          type + (type.matches(".*\\d") ? "" : "_") + "send(" + type + "): bytea",
          a -> codec.toBinary(a.get(0)));
    }
    r.add("||(bytea, bytea): bytea", a -> concat(List.of(a.bytes(0), a.bytes(1))));
    r.add("length or octet_length(bytea): int4", a -> (long) a.bytes(0).length);
    r.add("bit_length(bytea): int4", a -> 8L * a.bytes(0).length);
    r.add(
        "substring or substr(bytea, int4; int4): bytea",
        a ->
            TextFunctions.slice(asChars(a, 0), a.int8(1), TextFunctions.substringEnd(a))
                .getBytes(ISO_8859_1));
    r.add("position(bytea, bytea): int4", a -> Texts.indexOf(asChars(a, 0), asChars(a, 1), 0) + 1L);
    r.add("get_byte(bytea, int4): int4", a -> a.bytes(0)[index(a)] & 0xffL);
    r.add("set_byte(bytea, int4, int4): bytea", BinaryFunctions::setByte);
    r.add("encode(bytea, text): text", a -> encode(a.bytes(0), a.text(1)));
    r.add("decode(text, text): bytea", a -> decode(a.text(0), a.text(1)));
    r.add(
        "convert_from(bytea, name): text",
        a -> Texts.decode(isLatin1(a.text(1)) ? asChars(a, 0).getBytes(UTF_8) : a.bytes(0)));
    r.add(
        "convert_to(text, name): bytea",
        a -> isLatin1(a.text(1)) ? toLatin1(a.text(0)) : a.text(0).getBytes(UTF_8));
    r.add(
        "md5(text): text", a -> HexFormat.of().formatHex(digest("MD5", a.text(0).getBytes(UTF_8))));
    r.add("md5(bytea): text", a -> HexFormat.of().formatHex(digest("MD5", a.bytes(0))));
    for (int bits : List.of(224, 256, 384, 512)) {
      r.add("sha" + bits + "(bytea): bytea", a -> digest("SHA-" + bits, a.bytes(0)));
    }
  }

  static byte[] concat(List<byte[]> parts) {
    ByteArrayOutputStream out =
        new ByteArrayOutputStream(
            Texts.checkLength(parts.stream().mapToLong(part -> part.length).sum()));
    parts.forEach(out::writeBytes);
    return out.toByteArray();
  }

  /** One char for each byte, so that text operations apply. */
  private static String asChars(Arguments a, int index) {
    return new String(a.bytes(index), ISO_8859_1);
  }

  private static int index(Arguments a) {
    int index = a.int4(1);
    if (index < 0 || index >= a.bytes(0).length) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index " + index + " out of valid range, 0.." + (a.bytes(0).length - 1));
    }
    return index;
  }

  private static byte[] setByte(Arguments a) {
    byte[] changed = a.bytes(0).clone();
    changed[index(a)] = (byte) a.int4(2);
    return changed;
  }

  private static String encode(byte[] bytes, String format) {
    return switch (Texts.lower(format)) {
      case "hex" -> HexFormat.of().formatHex(bytes);
      case "base64" -> {
        boolean fullLastLine = bytes.length > 0 && bytes.length % (BASE64_LINE / 4 * 3) == 0;
        yield Base64.getMimeEncoder(BASE64_LINE, new byte[] {'\n'}).encodeToString(bytes)
            + (fullLastLine ? "\n" : "");
      }
      case "escape" -> escaped(bytes);
      default -> throw unknownEncoding(format);
    };
  }

  private static String escaped(byte[] bytes) {
    StringBuilder out = new StringBuilder();
    Effort effort = new Effort();
    Texts.checkLength(IntStream.range(0, bytes.length).mapToLong(i -> bytes[i] <= 0 ? 4 : 1).sum());
    for (byte each : bytes) {
      effort.add(1);
      if (each <= 0) {
        out.append('\\').append((each >> 6) & 3).append((each >> 3) & 7).append(each & 7);
      } else {
        out.repeat(each, each == '\\' ? 2 : 1);
      }
    }
    return out.toString();
  }

  private static byte[] decode(String text, String format) {
    return switch (Texts.lower(format)) {
      case "hex" -> Bytes.fromHex(text);
      case "base64" -> fromBase64(text.replaceAll("[ \t\n\r]", ""));
      case "escape" -> Bytes.fromEscaped(text);
      default -> throw unknownEncoding(format);
    };
  }

  private static byte[] fromBase64(String text) {
    if (text.length() % 4 != 0) {
      throw Errors.invalid("invalid base64 end sequence");
    }
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw Errors.invalid("invalid symbol found while decoding base64 sequence");
    }
  }

  private static SqlException unknownEncoding(String name) {
    return Errors.invalid("unrecognized encoding: \"" + name + "\"");
  }

  private static boolean isLatin1(String encoding) {
    return switch (Texts.lower(encoding).replaceAll("[-_]", "")) {
      case "utf8", "unicode" -> false;
      case "latin1", "iso88591" -> true;
      default -> throw SqlException.unsupported("encoding " + encoding);
    };
  }

  private static byte[] toLatin1(String text) {
    if (text.chars().anyMatch(c -> c > 0xff)) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER, "character has no equivalent in encoding \"LATIN1\"");
    }
    return text.getBytes(ISO_8859_1);
  }

  static byte[] digest(String algorithm, byte[] bytes) {
    try {
      return MessageDigest.getInstance(algorithm).digest(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
