package turntable.adoption;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import turntable.s3.Bucket;

/** What a command says of how to reach a lake. */
public record LakeSettings(
    @Nullable String catalog,
    @Nullable String warehouse,
    @Nullable String s3Endpoint,
    String s3Region,
    LakeKeys keys) {
  private static final String LOOPBACK = "http://(localhost|127(\\.[0-9]+){3})([:/].*)?";

  public LakeSettings {
    // Users see this address in turntable.adopted, so it has no room for a password.
    if (catalog != null && !catalog.matches("https?://[^/@?#\\s]+(/[^?#\\s]*)?")) {
      throw new IllegalArgumentException("the catalog must be http[s]://HOST[:PORT][/PATH]");
    }
    catalog = catalog == null ? null : catalog.replaceFirst("/+$", "");
    if (s3Endpoint != null) {
      Bucket.requireService(s3Endpoint, s3Region);
    }
  }

  void requireSafeFor(LakeKeys used) {
    if (catalog != null
        && used.logsInToCatalog()
        && !catalog.startsWith("https:")
        && !catalog.matches(LOOPBACK)) {
      throw new IllegalArgumentException("a catalog's token or credential needs https://");
    }
  }

  /** The name of a catalog's lake. */
  String name() {
    return requireNonNull(catalog) + (warehouse == null ? "" : " " + warehouse);
  }
}
