package turntable.adoption;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import turntable.net.Secrets;
import turntable.net.codec.Codec;
import turntable.s3.S3Store;

/**
 * What lets the cluster into a lake.
 *
 * @param token for the catalog, as is {@code credential}, which is an OAuth client's id and secret
 */
public record LakeKeys(
    S3Store.@Nullable Key s3, @Nullable String token, @Nullable String credential) {
  public static final String ID_VARIABLE = "TURNTABLE_LAKE_KEY_ID";
  public static final String SECRET_VARIABLE = "TURNTABLE_LAKE_SECRET";

  static final LakeKeys NONE = new LakeKeys(null, null, null);

  private static final Codec<LakeKeys> CODEC = Codec.of(LakeKeys.class, 1);
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  public static LakeKeys in(Map<String, String> environment) {
    Function<String, @Nullable String> value =
        name ->
            Optional.ofNullable(environment.get(name))
                .map(String::strip)
                .filter(text -> !text.isEmpty())
                .orElse(null);
    String id = value.apply(ID_VARIABLE);
    String secret = value.apply(SECRET_VARIABLE);
    if ((id == null) != (secret == null)) {
      throw new IllegalArgumentException("set both " + ID_VARIABLE + " and " + SECRET_VARIABLE);
    }
    return new LakeKeys(
        id == null || secret == null
            ? null
            : new S3Store.Key(id, secret, value.apply("TURNTABLE_LAKE_SESSION_TOKEN")),
        value.apply("TURNTABLE_LAKE_CATALOG_TOKEN"),
        value.apply("TURNTABLE_LAKE_CATALOG_CREDENTIAL"));
  }

  boolean logsInToCatalog() {
    return token != null || credential != null;
  }

  /** These keys, and the earlier ones where none is given. */
  LakeKeys over(LakeKeys earlier) {
    LakeKeys login = logsInToCatalog() ? this : earlier;
    return new LakeKeys(s3 == null ? earlier.s3 : s3, login.token, login.credential);
  }

  /** Empty if there is no key, so that a restored cluster needs none either. */
  String seal(byte[] clusterSecret) {
    if (equals(NONE)) {
      return "";
    }
    byte[] nonce = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    try {
      byte[] sealed =
          cipher(Cipher.ENCRYPT_MODE, clusterSecret, nonce).doFinal(CODEC.toBytes(this));
      return HexFormat.of().formatHex(nonce) + HexFormat.of().formatHex(sealed);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Empty if another cluster sealed them. */
  static Optional<LakeKeys> unseal(String sealed, byte[] clusterSecret) {
    if (sealed.isEmpty()) {
      return Optional.of(NONE);
    }
    byte[] bytes = HexFormat.of().parseHex(sealed);
    try {
      return Optional.of(
          CODEC.fromBytes(
              cipher(Cipher.DECRYPT_MODE, clusterSecret, Arrays.copyOf(bytes, NONCE_BYTES))
                  .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES)));
    } catch (GeneralSecurityException _) {
      return Optional.empty();
    }
  }

  private static Cipher cipher(int mode, byte[] clusterSecret, byte[] nonce)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(Secrets.derive(clusterSecret, "lake keys"), "AES"),
        new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }

  @Override
  public String toString() {
    return "a lake's keys";
  }
}
