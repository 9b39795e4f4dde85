package turntable.s3;

import static java.util.Objects.requireNonNull;
import static turntable.s3.Connection.PATIENCE;

import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;
import turntable.blob.BlobException;
import turntable.blob.BlobException.Reason;
import turntable.blob.BlobStore;
import turntable.blob.FileToken;

/**
 * Objects in a bucket. Each is one PUT, which S3 makes visible whole or not at all, so no upload is
 * ever left half done.
 */
public final class S3Store implements BlobStore {
  /** An access key. A temporary one has a session token. */
  public record Key(String id, String secret, @Nullable String token) {
    public Key(String id, String secret) {
      this(id, secret, null);
    }

    AwsCredentials credentials() {
      return token == null
          ? AwsBasicCredentials.create(id, secret)
          : AwsSessionCredentials.create(id, secret, token);
    }

    @Override
    public String toString() {
      return "Key";
    }
  }

  /** A server that has just started may hold its first uploads. */
  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(30);

  /** A server may take longer to answer a larger upload, once it has it all. */
  private static final long SLOWEST_BYTES_PER_SECOND = 4 << 20;

  private static final int MAX_KEYS_PER_PAGE = 1_000;

  /**
   * S3 serves one range a request. Fetching a gap of this size takes less time than another
   * request.
   */
  private static final int MAX_GAP_BYTES = 512 << 10;

  private static final int RANGES_AT_ONCE = 8;

  private static final Key NO_KEY = new Key("", "");

  /** Bytes of an object from {@code start}. */
  private record Slice(int start, byte[] bytes) {}

  private record Span(int start, int end) {}

  private final Bucket bucket;
  private final Connection connection;
  private final S3Client client;
  private final Supplier<Key> keys;
  private final boolean guest;

  public S3Store(Bucket bucket, Key key) {
    this(bucket, () -> key);
  }

  /** Makes no request. It asks {@code keys} now, and again whenever S3 refuses the key. */
  public S3Store(Bucket bucket, Supplier<Key> keys) {
    this(bucket, keys, List.of());
  }

  /** For a process with no key. It can only get and put what {@code signer} allows. */
  public static S3Store ofGuest(
      Bucket bucket, Function<Presigning.Wish, Presigning.Signed> signer) {
    return new S3Store(bucket, () -> NO_KEY, List.of(new Presigning.Asking(bucket, signer)));
  }

  private S3Store(Bucket bucket, Supplier<Key> keys, List<ExecutionInterceptor> signers) {
    this.bucket = bucket;
    this.keys = keys;
    guest = !signers.isEmpty();
    connection = new Connection(bucket.endpoint(), bucket.region(), keys, signers);
    client = connection.client();
  }

  public Bucket bucket() {
    return bucket;
  }

  /** Signs a guest's request, if its rights cover that. */
  public Presigning.Signed presign(Presigning.Wish wish, FileToken.Rights rights) {
    if (!rights.allow(wish.name(), wish.sums() != null)) {
      throw new BlobException(Reason.DENIED, "the job may not use this file");
    }
    return Presigning.sign(bucket, wish, keys.get().credentials());
  }

  /**
   * Tries each kind of request that the store makes, so that a wrong setting or a missing right
   * shows at once.
   */
  public void probe() {
    String name = "probe-" + UUID.randomUUID();
    put(name, new byte[1], PROBE_PATIENCE);
    get(name, 0, 1);
    list("", 1);
    delete(name);
  }

  /** Loads the client's classes and opens a connection, so that no statement waits for that. */
  public S3Store warmingUp() {
    Thread.startVirtualThread(() -> {
      try {
        list("", 1);
      } catch (BlobException _) { // Whoever needs the store will be told.
      }
    });
    return this;
  }

  @Override
  public void put(String name, byte[] contents) {
    put(name, contents, patienceFor(contents.length));
  }

  private void put(String name, byte[] contents, Duration patience) {
    String md5 = Md5Utils.md5AsBase64(contents);
    Map<String, String> metadata =
        Map.of(BlockSums.METADATA_KEY, BlockSums.of(name, contents).text());
    call(
        "store " + name,
        patience,
        () -> {
          try {
            return client.putObject(
                put ->
                    put.bucket(bucket.bucket())
                        .key(bucket.keyOf(name))
                        .contentMD5(md5)
                        .metadata(metadata),
                RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(contents),
                    contents.length,
                    "application/octet-stream"));
          } catch (SdkClientException e) {
            throw guest ? e : refusalBehind(e);
          }
        });
  }

  /** A server may refuse an upload and close before it has it all. An empty one gets the answer. */
  private SdkException refusalBehind(SdkClientException broken) {
    String probe = bucket.keyOf("probe");
    try {
      client.putObject(put -> put.bucket(bucket.bucket()).key(probe), RequestBody.empty());
      client.deleteObject(delete -> delete.bucket(bucket.bucket()).key(probe));
      return broken;
    } catch (SdkException e) {
      return e instanceof S3Exception answer && ErrorAnswers.reasonFor(answer) != Reason.UNAVAILABLE
          ? e
          : broken;
    }
  }

  private static Duration patienceFor(long bytes) {
    return PATIENCE.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    List<Span> spans = spansOf(offsets, lengths);
    NavigableMap<Integer, Slice> pieces = new TreeMap<>();
    Iterator<Slice> fetched =
        (spans.size() == 1
                ? Stream.of(fetch(name, spans.getFirst(), BlockSums.LEAST_BLOCK_BYTES))
                : spans.stream()
                    .gather(
                        Gatherers.mapConcurrent(
                            RANGES_AT_ONCE,
                            span -> fetch(name, span, BlockSums.LEAST_BLOCK_BYTES))))
            .toList()
            .iterator();
    spans.forEach(span -> pieces.put(span.start(), fetched.next()));
    ByteBuffer out = ByteBuffer.allocate(Arrays.stream(lengths).sum());
    for (int i = 0; i < offsets.length; i++) {
      if (lengths[i] > 0) {
        Slice piece = requireNonNull(pieces.floorEntry(offsets[i])).getValue();
        out.put(piece.bytes(), offsets[i] - piece.start(), lengths[i]);
      }
    }
    return out.array();
  }

  private static List<Span> spansOf(int[] offsets, int[] lengths) {
    List<Span> spans = new ArrayList<>();
    IntStream.range(0, offsets.length)
        .filter(i -> lengths[i] > 0)
        .mapToObj(i -> new Span(offsets[i], offsets[i] + lengths[i]))
        .sorted(Comparator.comparingInt(Span::start))
        .forEachOrdered(next -> {
          Span last =
              spans.isEmpty() || next.start() - spans.getLast().end() > MAX_GAP_BYTES
                  ? next
                  : spans.removeLast();
          spans.add(new Span(last.start(), Math.max(last.end(), next.end())));
        });
    return spans;
  }

  /** Fetches whole blocks. Only the answer tells that a large object has larger ones. */
  private Slice fetch(String name, Span span, int blockBytes) {
    int start = span.start() / blockBytes * blockBytes;
    long end = Math.ceilDiv(span.end(), blockBytes) * (long) blockBytes;
    ResponseBytes<GetObjectResponse> got = request(name, "bytes=" + start + "-" + (end - 1));
    BlockSums sums = sumsOf(name, got);
    if (sums.blockBytes() > blockBytes) {
      return fetch(name, span, sums.blockBytes());
    }
    byte[] bytes = got.asByteArrayUnsafe();
    if (!sums.match(name, start, end, bytes) || start + bytes.length < span.end()) {
      throw damaged(name);
    }
    return new Slice(start, bytes);
  }

  @Override
  public byte[] getWhole(String name) {
    ResponseBytes<GetObjectResponse> got = request(name, null);
    if (!sumsOf(name, got).match(name, 0, Integer.MAX_VALUE, got.asByteArrayUnsafe())) {
      throw damaged(name);
    }
    return got.asByteArrayUnsafe();
  }

  private ResponseBytes<GetObjectResponse> request(String name, @Nullable String range) {
    return call(
        "read " + name,
        PATIENCE,
        () ->
            client.getObjectAsBytes(
                get -> get.bucket(bucket.bucket()).key(bucket.keyOf(name)).range(range)));
  }

  private static BlockSums sumsOf(String name, ResponseBytes<GetObjectResponse> got) {
    return BlockSums.parse(name, got.response().metadata().get(BlockSums.METADATA_KEY));
  }

  private static BlobException damaged(String name) {
    return new BlobException(
        Reason.MISSING,
        "could not read " + name + ": the object in S3 is too short, or fails its checksum");
  }

  @Override
  public List<String> list(String after, int limit) {
    String folder = bucket.keyOf("");
    ListObjectsV2Request.Builder next =
        ListObjectsV2Request.builder()
            .bucket(bucket.bucket())
            .prefix(folder)
            .startAfter(after.isEmpty() ? null : folder + after)
            .maxKeys(Math.min(limit, MAX_KEYS_PER_PAGE));
    List<String> names = new ArrayList<>();
    connection.list(
        failureTo("list objects"),
        next,
        page -> {
          page.stream()
              .limit(limit - names.size())
              .forEach(object -> names.add(object.key().substring(folder.length())));
          return names.size() < limit;
        });
    return names;
  }

  @Override
  public void delete(String name) {
    call(
        "delete " + name,
        PATIENCE,
        () ->
            client.deleteObject(delete -> delete.bucket(bucket.bucket()).key(bucket.keyOf(name))));
  }

  private <T> T call(String what, Duration patience, Supplier<T> request) {
    return connection.call(failureTo(what), patience, request);
  }

  private String failureTo(String what) {
    return "could not " + what + " in " + bucket + ": ";
  }

  @Override
  public String toString() {
    return bucket.toString();
  }

  @Override
  public void close() {
    connection.close();
  }
}
