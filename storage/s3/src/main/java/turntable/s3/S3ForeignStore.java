package turntable.s3;

import static java.util.Objects.requireNonNullElse;
import static turntable.s3.Connection.PATIENCE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import turntable.blob.BlobException;
import turntable.blob.BlobException.Reason;
import turntable.blob.ForeignStore;

/** Others' objects in any bucket of one endpoint. An object's version is its ETag. */
public final class S3ForeignStore implements ForeignStore {
  /** Hadoop has two more names for the scheme. Writers do not escape the key. */
  private static final Pattern URL =
      Pattern.compile("s3[an]?://([\\w][\\w.-]*)/(.*)", Pattern.DOTALL);

  private record Name(String bucket, String key) {}

  private final Connection connection;

  /** Makes no request. It asks {@code keys} now, and again whenever S3 refuses the key. */
  public S3ForeignStore(String endpoint, String region, Supplier<S3Store.Key> keys) {
    Bucket.requireService(endpoint, region);
    connection = new Connection(endpoint, region, keys, List.of());
  }

  private static Name nameOf(String location) {
    Matcher url = URL.matcher(location);
    if (!url.matches()) {
      throw new BlobException(Reason.DENIED, "it is not of the form s3://BUCKET/KEY");
    }
    return new Name(url.group(1), url.group(2));
  }

  /** Some servers quote the tag in a header and not in a listing. */
  private static String versionOf(@Nullable String tag) {
    if (tag == null || tag.isEmpty()) {
      throw new BlobException(Reason.DENIED, "S3 gave no ETag, so a change would go unnoticed");
    }
    return tag.replace("\"", "");
  }

  @Override
  public Entry stat(String location) {
    Name name = nameOf(location);
    if (name.key().isEmpty()) {
      throw new BlobException(Reason.MISSING, "it is not a file");
    }
    HeadObjectResponse head =
        connection.call(
            "",
            PATIENCE,
            () -> connection.client().headObject(ask -> ask.bucket(name.bucket()).key(name.key())));
    return new Entry(location, head.contentLength(), versionOf(head.eTag()));
  }

  @Override
  public List<Dated> list(String folder, Predicate<Dated> wanted) {
    Name name = nameOf(folder);
    List<Dated> entries = new ArrayList<>();
    connection.list(
        "",
        ListObjectsV2Request.builder().bucket(name.bucket()).prefix(name.key()),
        page -> {
          // Some programs store an empty object for each folder.
          page.stream()
              .filter(object -> !object.key().endsWith("/"))
              .map(object ->
                  new Dated(
                      new Entry(
                          folder + object.key().substring(name.key().length()),
                          object.size(),
                          versionOf(object.eTag())),
                      requireNonNullElse(object.lastModified(), Instant.MAX)))
              .filter(wanted)
              .forEach(entries::add);
          return true;
        });
    return entries;
  }

  /** The answer's own tag decides, since not every server heeds If-Match. */
  @Override
  public void read(Entry file, long position, byte[] into, int start, int length) {
    if (length == 0) {
      return;
    }
    Name name = nameOf(file.location());
    String range = position + "-" + (position + length - 1);
    ResponseBytes<GetObjectResponse> got =
        connection.call(
            "",
            PATIENCE,
            () ->
                connection
                    .client()
                    .getObjectAsBytes(
                        get -> get.bucket(name.bucket()).key(name.key()).range("bytes=" + range)));
    if (!versionOf(got.response().eTag()).equals(file.version())) {
      throw ForeignStore.changed();
    }
    String served = got.response().contentRange();
    if (got.asByteArrayUnsafe().length != length
        || (served == null ? length != file.size() : !served.startsWith("bytes " + range + "/"))) {
      throw new BlobException(Reason.DENIED, "S3 answered with other bytes than those asked for");
    }
    System.arraycopy(got.asByteArrayUnsafe(), 0, into, start, length);
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public void close() {
    connection.close();
  }
}
