package turntable.s3;

import static java.util.Objects.requireNonNullElse;
import static turntable.s3.Connection.PATIENCE;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

  /** An object as a table knows it, and the tag that it has now. */
  private record Retagged(Entry file, String tag) {}

  /** Past this many, each is compared once more. */
  private static final int MAX_COMPARED = 100_000;

  /** For a comparison. */
  private static final int BYTES_PER_REQUEST = 4 * ContentTag.PIECE_BYTES;

  private final Connection connection;
  private final Map<Retagged, Boolean> compared = new ConcurrentHashMap<>();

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
  public void requireUnchanged(Entry file) {
    Entry now = stat(file.location());
    if (now.size() != file.size() || !isOf(file, now.version())) {
      throw ForeignStore.changed(file);
    }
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
    if (length > 0) {
      read(file, position, into, start, length, tag -> isOf(file, tag));
    }
  }

  /** The same bytes get another tag if they are uploaded in other parts. */
  private boolean isOf(Entry file, String tag) {
    if (tag.equals(file.version())) {
      return true;
    }
    if (compared.size() > MAX_COMPARED) {
      compared.clear();
    }
    Retagged key = new Retagged(file, tag);
    Boolean same = compared.get(key);
    if (same == null) {
      same = hasItsFirstBytes(file, tag);
      compared.put(key, same);
    }
    return same;
  }

  private boolean hasItsFirstBytes(Entry file, String tag) {
    List<ContentTag> sums = ContentTag.candidatesFor(file.version(), file.size());
    byte[] bytes = new byte[(int) Math.min(file.size(), BYTES_PER_REQUEST)];
    for (long at = 0; at < file.size() && !sums.isEmpty(); at += bytes.length) {
      int length = (int) Math.min(bytes.length, file.size() - at);
      read(file, at, bytes, 0, length, tag::equals);
      for (int start = 0; start < length; start += ContentTag.PIECE_BYTES) {
        for (ContentTag sum : sums) {
          sum.add(bytes, start, Math.min(ContentTag.PIECE_BYTES, length - start));
        }
      }
    }
    return sums.stream().anyMatch(sum -> sum.finish().equals(file.version()));
  }

  private void read(
      Entry file, long position, byte[] into, int start, int length, Predicate<String> isItsTag) {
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
    String served = got.response().contentRange();
    boolean resized =
        served != null && served.matches(".*/\\d+") && !served.endsWith("/" + file.size());
    if (resized || !isItsTag.test(versionOf(got.response().eTag()))) {
      throw ForeignStore.changed(file);
    }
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
