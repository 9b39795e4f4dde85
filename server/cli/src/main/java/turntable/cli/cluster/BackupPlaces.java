package turntable.cli.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.control.backup.BucketFolder;
import turntable.control.backup.Folder;
import turntable.control.backup.LocalFolder;
import turntable.controlapi.ContinuousBackup.Place;
import turntable.s3.Bucket;
import turntable.s3.S3Store;

/** How a cluster's directory reaches the destination of a continuous backup. */
public record BackupPlaces(ClusterDirectory directory) {
  private static final String KEY = "backup-key";
  private static final String ORDERED = "backup-ordered";

  public static boolean isInS3(String location) {
    return location.startsWith("s3:");
  }

  /** Unless the options name an endpoint, it is that of the cluster's own files. */
  public Place named(String location, S3Service service) {
    if (!isInS3(location)) {
      if (location.isEmpty() || location.matches("\\w+://.*")) {
        throw new IllegalArgumentException("a backup is in a directory, or at s3://BUCKET/PREFIX");
      }
      return new Place(Path.of(location).toAbsolutePath().normalize().toString(), null, null);
    }
    String endpoint = service.endpoint();
    Bucket own = ownBucket();
    Bucket bucket;
    if (endpoint != null) {
      bucket = Bucket.at(location, endpoint, service.region());
    } else if (own != null) {
      bucket = Bucket.at(location, own.endpoint(), own.region());
    } else {
      throw new IllegalArgumentException("a backup in S3 needs --s3-endpoint URL");
    }
    return new Place(bucket.toString(), bucket.endpoint(), bucket.region());
  }

  /** Makes the directory, or takes the key that the variables give. */
  public void prepare(Place place, Map<String, String> environment) throws IOException {
    Bucket bucket = bucketOf(place);
    if (bucket == null) {
      Path root = Path.of(place.location());
      Files.createDirectories(
          root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      LocalFolder.sync(root.resolve(".."));
    } else {
      (S3KeyFile.isIn(environment) ? new S3KeyFile(directory, KEY) : keyFor(bucket))
          .take(environment, bucket);
    }
  }

  /** It reads the key's file again when S3 refuses it, so a new key needs no restart. */
  public Folder open(Place place) {
    Bucket bucket = bucketOf(place);
    return bucket == null
        ? new LocalFolder(Path.of(place.location()))
        : new BucketFolder(new S3Store(bucket, () -> keyFor(bucket).stored()));
  }

  /** For a restore, which stores no key. */
  public Folder openToRead(Place place, Map<String, String> environment) {
    Bucket bucket = bucketOf(place);
    return bucket == null
        ? open(place)
        : new BucketFolder(new S3Store(bucket, keyFor(bucket).givenOrStored(environment, bucket)));
  }

  /** For a time when no node can say whether the cluster has a backup. */
  public void noteOrder() {
    try {
      directory.write(ORDERED, "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean hasNotedOrder() {
    return directory.has(ORDERED);
  }

  public void forget() throws IOException {
    Files.deleteIfExists(directory.root().resolve(ORDERED));
    Files.deleteIfExists(directory.root().resolve(KEY));
  }

  /** The cluster's own key serves only at the cluster's own endpoint. */
  private S3KeyFile keyFor(Bucket bucket) {
    Bucket own = ownBucket();
    boolean shares = !directory.has(KEY) && own != null && own.endpoint().equals(bucket.endpoint());
    return new S3KeyFile(directory, shares ? S3Access.KEY : KEY);
  }

  private @Nullable Bucket ownBucket() {
    try {
      return directory.exists() ? directory.description().s3() : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Bucket bucketOf(Place place) {
    return place.endpoint() == null
        ? null
        : Bucket.at(place.location(), place.endpoint(), requireNonNull(place.region()));
  }
}
