package turntable.blob;

import java.security.MessageDigest;
import java.util.List;
import turntable.net.Secrets;
import turntable.net.codec.Codec;

/**
 * Lets a process outside the cluster use some objects for a while.
 *
 * @param seal a MAC of the rights, under the cluster's secret
 */
public record FileToken(Rights rights, byte[] seal) {
  private static final Codec<Rights> CODEC = Codec.of(Rights.class);

  /** Each list has the starts of names. */
  public record Rights(List<String> read, List<String> create, long untilMillis) {
    public boolean allow(String name, boolean creates) {
      return System.currentTimeMillis() < untilMillis
          && ObjectDirectory.isValid(name)
          && !name.contains("..")
          && (creates ? create : read).stream().anyMatch(name::startsWith);
    }
  }

  public static FileToken issue(Rights rights, byte[] secret) {
    return new FileToken(
        rights, Secrets.derive(Secrets.derive(secret, "file tokens"), CODEC.toBytes(rights)));
  }

  void require(String name, boolean creates, byte[] secret) {
    if (!MessageDigest.isEqual(seal, issue(rights, secret).seal) || !rights.allow(name, creates)) {
      throw new BlobException(BlobException.Reason.DENIED, "the token does not cover this file");
    }
  }
}
