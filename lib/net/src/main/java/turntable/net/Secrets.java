package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Makes secrets that say nothing about the one that they come from. */
public final class Secrets {
  private Secrets() {}

  public static byte[] derive(byte[] secret, String purpose) {
    return derive(secret, purpose.getBytes(UTF_8));
  }

  public static byte[] derive(byte[] secret, byte[] message) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, "HmacSHA256"));
      return mac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
