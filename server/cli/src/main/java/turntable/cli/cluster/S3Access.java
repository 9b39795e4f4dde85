package turntable.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.s3.Bucket;
import turntable.s3.S3Store;

/** The files with which a cluster's directory reaches its bucket. */
public record S3Access(ClusterDirectory directory, Bucket bucket) {
  static final String ID_VARIABLE = "TURNTABLE_S3_KEY_ID";
  static final String SECRET_VARIABLE = "TURNTABLE_S3_SECRET";

  private static final String KEY = "s3-key";

  /**
   * Clean-up deletes every file that its own catalog does not know, so no two clusters may share a
   * folder.
   */
  private static final String FOLDER = "s3-folder";

  /** Chooses a folder unless there is one, and takes the key. */
  void establish(Map<String, String> environment) throws IOException {
    if (!directory.has(FOLDER)) {
      directory.write(FOLDER, UUID.randomUUID().toString());
    }
    takeKey(environment);
  }

  /** Stores the key that the variables give, if they give one and it works. */
  public void takeKey(Map<String, String> environment) throws IOException {
    String id = environment.getOrDefault(ID_VARIABLE, "").strip();
    String secret = environment.getOrDefault(SECRET_VARIABLE, "").strip();
    if (id.isEmpty() && secret.isEmpty() && directory.has(KEY)) {
      return;
    }
    if (id.isEmpty() || secret.isEmpty()) {
      throw new IllegalArgumentException(
          "set " + ID_VARIABLE + " and " + SECRET_VARIABLE + " to a key for " + bucket);
    }
    String text = id + "\n" + secret + "\n";
    if (directory.has(KEY) && directory.read(KEY).equals(text)) {
      return;
    }
    try (S3Store store = new S3Store(folder(), new S3Store.Key(id, secret))) {
      store.probe();
    } catch (BlobException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    directory.write(KEY, text);
  }

  void copyTo(ClusterDirectory other) throws IOException {
    for (String name : List.of(KEY, FOLDER)) {
      other.write(name, directory.read(name));
    }
  }

  public Bucket folder() throws IOException {
    return bucket.within(required(FOLDER).strip());
  }

  public BlobStore open() throws IOException {
    List<String> lines = required(KEY).lines().toList();
    if (lines.size() != 2) {
      throw new IllegalArgumentException(
          directory.root().resolve(KEY) + " must have two lines: the key's id, and its secret");
    }
    return new S3Store(folder(), new S3Store.Key(lines.getFirst(), lines.getLast())).warmingUp();
  }

  private String required(String name) throws IOException {
    if (!directory.has(name)) {
      throw new IllegalArgumentException(
          "the cluster's files are in S3, but "
              + directory.root().resolve(name)
              + " is missing; only machines with an engine or the controller get it");
    }
    return directory.read(name);
  }
}
