package turntable.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import turntable.blob.BlobStore;
import turntable.blob.ClaimedStore;
import turntable.catalog.CatalogClient;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.s3.Bucket;
import turntable.s3.S3Store;

/** The files with which a cluster's directory reaches its bucket. */
public record S3Access(ClusterDirectory directory, Bucket bucket) {
  static final String KEY = "s3-key";

  /**
   * Clean-up deletes every file that its own catalog does not know, so no two clusters may share a
   * folder.
   */
  private static final String FOLDER = "s3-folder";

  /** Where the directory was when its nodes last started. */
  private static final String HOME = "s3-home";

  /** Chooses a folder unless there is one, and takes the key. */
  void establish(Map<String, String> environment) throws IOException {
    if (!directory.has(FOLDER)) {
      directory.write(FOLDER, UUID.randomUUID().toString());
    }
    takeKey(environment);
  }

  /** Stores the key that the variables give, if they give one and it works. */
  public void takeKey(Map<String, String> environment) throws IOException {
    key().take(environment, folder());
  }

  void copyTo(ClusterDirectory other) throws IOException {
    for (String name : List.of(KEY, FOLDER)) {
      other.write(name, directory.read(name));
    }
  }

  public Bucket folder() throws IOException {
    return bucket.within(required(FOLDER).strip());
  }

  /** The store reads the key's file again when S3 refuses it, so a new key needs no restart. */
  public BlobStore open() throws IOException {
    return new S3Store(folder(), key()::stored).warmingUp();
  }

  /** For the controller, which is the only node that deletes. */
  BlobStore openToCleanUp(CatalogClient catalog) throws IOException {
    return new ClaimedStore(
            open(),
            () -> {
              Transport.await(catalog.readPoint(new long[0], Deadline.after(TimeLimits.STATEMENT)));
              return catalog.witness().current();
            },
            seen -> Transport.await(catalog.holds(seen, Deadline.after(TimeLimits.STATEMENT))))
        .renewing();
  }

  /** An original that is stopped leaves no marks in the bucket, so it is looked for here. */
  void refuseCopy() throws IOException {
    if (!directory.has(FOLDER)) {
      return;
    }
    if (directory.has(HOME)) {
      ClusterDirectory home = new ClusterDirectory(Path.of(directory.read(HOME)));
      if (home.has(FOLDER) && home.read(FOLDER).equals(directory.read(FOLDER))) {
        if (Files.isSameFile(home.root(), directory.root())) {
          return;
        }
        throw new IllegalStateException(
            "%s is a copy of %s, and would delete its files in S3; for a second cluster, restore a backup, or else remove the original"
                .formatted(directory.root(), home.root()));
      }
    }
    directory.write(HOME, directory.root().toRealPath().toString());
  }

  private S3KeyFile key() {
    return new S3KeyFile(directory, KEY);
  }

  private String required(String name) throws IOException {
    if (!directory.has(name)) {
      throw new IllegalArgumentException(
          "the cluster's files are in S3, but "
              + directory.root().resolve(name)
              + " is missing; only machines with an engine, the controller or the batch node get it");
    }
    return directory.read(name);
  }
}
