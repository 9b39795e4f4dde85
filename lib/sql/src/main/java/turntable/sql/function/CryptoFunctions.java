package turntable.sql.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.memory.Effort;
import turntable.sql.type.Chance;
import turntable.sql.type.Texts;

/** The digests, password hashes and random bytes of pgcrypto. */
final class CryptoFunctions {

  private static final int MAX_RANDOM_BYTES = 1024;
  private static final Pattern BLOWFISH =
      Pattern.compile("\\$2a\\$(0[4-9]|[12]\\d|3[01])\\$([./A-Za-z0-9]{22})");
  private static final int SALT_BYTES = 16;
  private static final int USUAL_COST = 6;

  /** A hash cannot be cancelled, and takes about a second at this cost. */
  private static final int MAX_COST = 14;

  private static final String LETTERS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789";
  private static final String BASE64 = LETTERS + "+/";
  private static final String OF_SALTS = "./" + LETTERS;

  private CryptoFunctions() {}

  static void register(Registry r) {
    for (String type : List.of("text", "bytea")) {
      r.add(
          "/digest(T, text): bytea".replace("T", type),
          a -> BinaryFunctions.digest(algorithm(a.text(1)), bytes(a, 0)));
      r.add("/hmac(T, T, text): bytea".replace("T", type), CryptoFunctions::hmac);
    }
    r.add("/crypt(text, text): text", a -> crypt(bytes(a, 0), a.text(1)));
    r.add("/gen_salt(text; int4): text", Volatility.VOLATILE, CryptoFunctions::salt);
    r.add(
        "/gen_random_bytes(int4): bytea",
        Volatility.VOLATILE,
        a -> {
          if (a.int4(0) < 1 || a.int4(0) > MAX_RANDOM_BYTES) {
            throw new SqlException(
                SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range");
          }
          return random(a.int4(0), a);
        });
  }

  static byte[] random(int count, Arguments a) {
    byte[] bytes = new byte[count];
    if (a.environment().fixedDraw() == null) {
      Chance.of(a.environment()).fill(bytes);
    }
    return bytes;
  }

  private static byte[] bytes(Arguments a, int index) {
    return a.get(index) instanceof String text ? text.getBytes(UTF_8) : a.bytes(index);
  }

  private static String algorithm(String name) {
    String upper = Texts.upper(name);
    if (upper.matches("MD5|SHA-?(1|224|256|384|512)|SHA3-(224|256|384|512)")) {
      return upper.replaceFirst("^SHA(\\d+)$", "SHA-$1");
    }
    throw upper.matches("(MD4|SHA2-|SHA512-|SHAKE|RIPEMD|RMD|BLAKE2|SM3).*")
        ? SqlException.unsupported("the digest " + name)
        : new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "Cannot use \"" + name + "\": No such hash algorithm");
  }

  private static byte[] hmac(Arguments a) {
    String algorithm = "Hmac" + algorithm(a.text(2)).replace("SHA-", "SHA");
    byte[] key = bytes(a, 1);
    try {
      Mac mac = Mac.getInstance(algorithm);
      // Java takes no empty key, and any key is padded with zeros.
      mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, algorithm));
      return mac.doFinal(bytes(a, 0));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String salt(Arguments a) {
    String kind = Texts.lower(a.text(0));
    if (kind.matches("md5|x?des")) {
      throw otherHash();
    }
    long cost = a.int8Or(1, 0) == 0 ? USUAL_COST : a.int8(1);
    if (!kind.equals("bf") || cost < 4 || cost > 31) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          kind.equals("bf")
              ? "gen_salt: Incorrect number of rounds"
              : "gen_salt: Unknown salt algorithm");
    }
    return String.format(Locale.ROOT, "$2a$%02d$", cost)
        + translate(
            Base64.getEncoder().withoutPadding().encodeToString(random(SALT_BYTES, a)),
            BASE64,
            OF_SALTS);
  }

  private static String crypt(byte[] password, String salt) {
    Matcher parts = BLOWFISH.matcher(salt);
    if (!parts.lookingAt()) {
      throw salt.startsWith("$2a$")
          ? new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid salt")
          : otherHash();
    }
    int cost = Integer.parseInt(parts.group(1));
    if (cost > MAX_COST) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the cost of a password hash can be at most " + MAX_COST);
    }
    Effort.pause();
    return OpenBSDBCrypt.generate(
        "2a",
        password,
        Base64.getDecoder().decode(translate(parts.group(2), OF_SALTS, BASE64)),
        cost);
  }

  private static String translate(String text, String from, String to) {
    return text.chars()
        .mapToObj(letter -> String.valueOf(to.charAt(from.indexOf(letter))))
        .collect(Collectors.joining());
  }

  private static SqlException otherHash() {
    return SqlException.unsupported("a password hash other than bf");
  }
}
