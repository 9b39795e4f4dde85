package turntable.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/** What checks a password by SCRAM-SHA-256 (RFC 7677). */
public record Verifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
  public static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

  /** PostgreSQL's. Each client pays for these at every login. */
  private static final int ITERATIONS = 4096;

  /** A user may store a verifier of any cost, and must not make the server pay it. */
  private static final int MAX_SERVER_ITERATIONS = 1_000_000;

  private static final int SALT_BYTES = 16;
  private static final String BASE64 =
      "((?:[A-Za-z0-9+/]{4}){0,64}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)";
  private static final Pattern TEXT =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9][0-9]{0,8}):" + BASE64 + "\\$" + BASE64 + ":" + BASE64);

  public static Verifier of(String password) {
    return of(password, ScramFunctions.salt(SALT_BYTES, new SecureRandom()), ITERATIONS);
  }

  /** For protocols that send the password itself. It takes as long when there is no verifier. */
  public static boolean accepts(@Nullable String stored, String password) {
    if (password.isEmpty()) {
      return false;
    }
    Verifier real = stored == null ? null : parse(stored);
    boolean usable =
        real != null && real.salt.length > 0 && real.iterations <= MAX_SERVER_ITERATIONS;
    Verifier known = real != null && usable ? real : decoy("", new byte[SALT_BYTES]);
    return MessageDigest.isEqual(
            of(password, known.salt, known.iterations).storedKey, known.storedKey)
        && usable;
  }

  private static Verifier of(String password, byte[] salt, int iterations) {
    byte[] salted = salted(password.toCharArray(), salt, iterations);
    return new Verifier(
        iterations,
        salt,
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted)),
        ScramFunctions.serverKey(MECHANISM, salted));
  }

  /** PostgreSQL takes a password as it is if SASLprep would leave nothing of it. */
  private static byte[] salted(char[] password, byte[] salt, int iterations) {
    try {
      return ScramFunctions.saltedPassword(
          MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password, salt, iterations);
    } catch (IllegalArgumentException _) {
      try {
        return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
            .generateSecret(new PBEKeySpec(password, salt, iterations, 256))
            .getEncoded();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  /**
   * Matches no password, and looks the same at each try, so strangers cannot tell which roles
   * exist.
   */
  public static Verifier decoy(String user, byte[] secret) {
    // A stranger chooses the name and sees the salt, so the key must have no other use.
    byte[] ownKey = ScramFunctions.hmac(MECHANISM, secret, "decoy salts".getBytes(UTF_8));
    byte[] noise = ScramFunctions.hmac(MECHANISM, ownKey, user.getBytes(UTF_8));
    byte[] key = ScramFunctions.hash(MECHANISM, noise);
    return new Verifier(ITERATIONS, Arrays.copyOf(noise, SALT_BYTES), new byte[key.length], key);
  }

  /** Reads PostgreSQL's text form; null if the text is anything else. */
  public static @Nullable Verifier parse(String text) {
    Matcher parts = TEXT.matcher(text);
    Base64.Decoder base64 = Base64.getDecoder();
    return parts.matches()
        ? new Verifier(
            Integer.parseInt(parts.group(1)),
            base64.decode(parts.group(2)),
            base64.decode(parts.group(3)),
            base64.decode(parts.group(4)))
        : null;
  }

  public String toText() {
    Base64.Encoder base64 = Base64.getEncoder();
    return "%s$%d:%s$%s:%s"
        .formatted(
            MECHANISM.getName(),
            iterations,
            base64.encodeToString(salt),
            base64.encodeToString(storedKey),
            base64.encodeToString(serverKey));
  }
}
