package turntable.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.s3.Bucket;
import turntable.s3.S3Store;

/** A file of a cluster's directory that holds a key for S3. */
record S3KeyFile(ClusterDirectory directory, String name) {
  static final String ID_VARIABLE = "TURNTABLE_S3_KEY_ID";
  static final String SECRET_VARIABLE = "TURNTABLE_S3_SECRET";
  private static final String TOKEN_VARIABLE = "TURNTABLE_S3_SESSION_TOKEN";

  boolean exists() {
    return directory.has(name);
  }

  /** The key that the variables give, or else this file's. */
  S3Store.Key givenOrStored(Map<String, String> environment, Bucket bucket) {
    String text = textIn(environment, bucket);
    return text == null ? stored() : parse(text);
  }

  /** Stores the key that the variables give, if they give one and it works. */
  void take(Map<String, String> environment, Bucket bucket) throws IOException {
    String text = textIn(environment, bucket);
    if (text == null || (exists() && directory.read(name).equals(text))) {
      return;
    }
    try (S3Store store = new S3Store(bucket, parse(text))) {
      store.probe();
    } catch (BlobException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    directory.write(name, text);
  }

  /** Null if the variables leave it to the file. */
  private @Nullable String textIn(Map<String, String> environment, Bucket bucket) {
    if (!isIn(environment) && exists()) {
      return null;
    }
    String id = environment.getOrDefault(ID_VARIABLE, "").strip();
    String secret = environment.getOrDefault(SECRET_VARIABLE, "").strip();
    String token = environment.getOrDefault(TOKEN_VARIABLE, "").strip();
    if (id.isEmpty() || secret.isEmpty()) {
      throw new IllegalArgumentException(
          "set " + ID_VARIABLE + " and " + SECRET_VARIABLE + " to a key for " + bucket);
    }
    return id + "\n" + secret + "\n" + (token.isEmpty() ? "" : token + "\n");
  }

  static boolean isIn(Map<String, String> environment) {
    return List.of(ID_VARIABLE, SECRET_VARIABLE, TOKEN_VARIABLE).stream()
        .anyMatch(variable -> !environment.getOrDefault(variable, "").isBlank());
  }

  S3Store.Key stored() {
    try {
      if (!exists()) {
        throw new IllegalArgumentException(directory.root().resolve(name) + " is missing");
      }
      return parse(directory.read(name));
    } catch (IOException | IllegalArgumentException e) {
      throw new BlobException(
          BlobException.Reason.DENIED, "could not read the S3 key: " + e.getMessage());
    }
  }

  private S3Store.Key parse(String text) {
    List<String> lines = text.strip().lines().map(String::strip).toList();
    if (lines.size() < 2 || lines.size() > 3 || lines.contains("")) {
      throw new IllegalArgumentException(
          directory.root().resolve(name)
              + " must have a line each for the key's id, its secret, and any session token");
    }
    return new S3Store.Key(lines.get(0), lines.get(1), lines.size() == 3 ? lines.get(2) : null);
  }
}
