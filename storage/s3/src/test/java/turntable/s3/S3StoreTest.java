package turntable.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.BlobException;
import turntable.blob.BlobException.Reason;

/**
 * What S3's documentation allows and a healthy server seldom does, from a server that is told to.
 */
final class S3StoreTest {
  private static final String SUMS = "x-amz-meta-" + BlockSums.METADATA_KEY;
  private static final int PIECE_BYTES = 64 << 10;

  private record Stored(byte[] bytes, String sums) {}

  private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger requests = new AtomicInteger();
  private volatile Duration perPiece = Duration.ZERO;
  private volatile Duration perPage = Duration.ZERO;
  private volatile S3Store.Key storedKey = new S3Store.Key("the-id", "the-secret");
  private volatile String validToken = "";
  private HttpServer server;
  private S3Store store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            answer(exchange);
          }
        });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    store =
        new S3Store(
            new Bucket(
                "http://127.0.0.1:" + server.getAddress().getPort(), "us-east-1", "bucket", "a/b"),
            () -> storedKey);
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    requests.incrementAndGet();
    String key = exchange.getRequestURI().getPath().replaceFirst("/bucket/?", "");
    String token =
        requireNonNullElse(exchange.getRequestHeaders().getFirst("x-amz-security-token"), "");
    String failure = token.equals(validToken) ? failures.poll() : "400 ExpiredToken";
    if ("frozen".equals(failure)) {
      pause(Duration.ofMinutes(1));
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    if (token.equals(validToken)) {
      carry(exchange.getRequestBody(), body);
    }
    if ("stuck".equals(failure)) {
      exchange.sendResponseHeaders(200, 2L * PIECE_BYTES);
      exchange.getResponseBody().write(new byte[PIECE_BYTES]);
      pause(Duration.ofMinutes(1));
    } else if ("cut".equals(failure)) {
      exchange.sendResponseHeaders(200, 10);
    } else if (failure != null && failure.startsWith("200")) {
      send(exchange, 200, failure.substring(3));
    } else if ("slow".equals(failure)) {
      LockSupport.parkNanos(Duration.ofMillis(2_300).toNanos());
      exchange.sendResponseHeaders(200, -1);
    } else if (failure != null) {
      send(
          exchange,
          Integer.parseInt(failure.substring(0, 3)),
          "<Error><Code>" + failure.substring(4) + "</Code><Message>the-id</Message></Error>");
    } else if (exchange.getRequestMethod().equals("PUT")) {
      objects.put(key, new Stored(body.toByteArray(), exchange.getRequestHeaders().getFirst(SUMS)));
      exchange.sendResponseHeaders(200, -1);
    } else if (key.isEmpty()) {
      list(exchange);
    } else {
      Stored object = objects.get(key);
      String[] range =
          requireNonNullElse(
                  exchange.getRequestHeaders().getFirst("Range"),
                  "bytes=0-" + object.bytes().length)
              .split("[=-]", -1);
      byte[] part =
          Arrays.copyOfRange(
              object.bytes(),
              Integer.parseInt(range[1]),
              Math.min(object.bytes().length, Integer.parseInt(range[2]) + 1));
      exchange.getResponseHeaders().set(SUMS, object.sums());
      exchange.sendResponseHeaders(206, part.length);
      carry(new ByteArrayInputStream(part), exchange.getResponseBody());
    }
  }

  private void carry(InputStream in, OutputStream out) throws IOException {
    for (byte[] piece = in.readNBytes(PIECE_BYTES);
        piece.length > 0;
        piece = in.readNBytes(PIECE_BYTES)) {
      pause(perPiece);
      out.write(piece);
    }
  }

  private static void pause(Duration time) throws IOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw new IOException(e);
    }
  }

  /** Pages of two keys, and every other page empty unless they are slow. */
  private void list(HttpExchange exchange) throws IOException {
    pause(perPage);
    Map<String, String> query =
        Arrays.stream(exchange.getRequestURI().getQuery().split("&", -1))
            .map(pair -> pair.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    String after = query.getOrDefault("continuation-token", query.getOrDefault("start-after", "a"));
    List<String> rest =
        objects.tailMap(after, false).keySet().stream()
            .filter(key -> key.startsWith(query.get("prefix")))
            .toList();
    List<String> page =
        rest.stream().limit(perPage.isZero() ? requests.get() % 2 * 2L : 2).toList();
    boolean more = page.size() < rest.size();
    send(
        exchange,
        200,
        "<ListBucketResult><IsTruncated>"
            + more
            + "</IsTruncated>"
            + page.stream()
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining())
            + (more
                ? "<NextContinuationToken>"
                    + (page.isEmpty() ? after : page.getLast())
                    + "</NextContinuationToken>"
                : "")
            + "</ListBucketResult>");
  }

  private static void send(HttpExchange exchange, int status, String xml) throws IOException {
    exchange.sendResponseHeaders(status, xml.length());
    exchange.getResponseBody().write(xml.getBytes(UTF_8));
  }

  private byte[] putRandom(String name, int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    store.put(name, bytes);
    return bytes;
  }

  private static void assertFails(Runnable action, Reason reason, String words) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            BlobException.class, failure -> assertThat(failure.reason()).isEqualTo(reason))
        .hasMessageContaining(words)
        .hasMessageNotContaining("the-id");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_536, 65_537, 3_000_000, 40_000_000})
  void anyRangesComeBackInTheOrderAsked(int size) {
    byte[] bytes = putRandom("x", size);
    assertThat(objects.get("a/b/x").sums()).hasSizeLessThan(2_000);
    assertThat(Arrays.equals(store.getWhole("x"), bytes)).isTrue();
    Random random = new Random(size);
    for (int round = 0; round < 10; round++) {
      int[] offsets = random.ints(round, 0, size).toArray();
      int[] lengths =
          Arrays.stream(offsets)
              .map(offset -> Math.min(size - offset, random.nextInt(3) * random.nextInt(200_000)))
              .toArray();
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      IntStream.range(0, round).forEach(i -> expected.write(bytes, offsets[i], lengths[i]));
      assertThat(store.get("x", offsets, lengths)).isEqualTo(expected.toByteArray());
    }
  }

  @Test
  void passingFailuresAreTriedAgain() {
    failures.addAll(List.of("503 SlowDown", "500 InternalError", "400 RequestTimeout"));
    byte[] bytes = putRandom("x", 100);
    failures.addAll(List.of("cut", "503 SlowDown"));
    assertThat(store.get("x", 0, 100)).isEqualTo(bytes);
    assertThat(requests).hasValue(7);
  }

  @Test
  void throttlingIsRiddenOutForAsLongAsThereIsTime() {
    failures.addAll(Collections.nCopies(13, "503 SlowDown"));
    putRandom("x", 100);
    assertThat(objects).containsKey("a/b/x");
  }

  @Test
  void aSlowPutGetsARivalAndIsNotGivenUp() {
    failures.addAll(Collections.nCopies(5, "slow"));
    putRandom("x", 100);
    assertThat(requests).hasValue(2);
  }

  /** Each takes over eight seconds, and the upload would fit in a socket's usual buffer. */
  @Test
  void transfersThatMoveAreNeitherGivenUpNorSentAgain() {
    byte[] bytes = putRandom("x", 56 * PIECE_BYTES);
    perPiece = Duration.ofMillis(150);
    CompletableFuture<byte[]> whole =
        CompletableFuture.supplyAsync(() -> store.getWhole("x"), Thread::startVirtualThread);
    CompletableFuture<byte[]> range =
        CompletableFuture.supplyAsync(
            () -> store.get("x", 0, bytes.length), Thread::startVirtualThread);
    store.put("y", bytes);
    assertThat(List.of(whole.join(), range.join(), objects.get("a/b/y").bytes()))
        .allMatch(copy -> Arrays.equals(copy, bytes));
    assertThat(requests).hasValue(4);
  }

  @Test
  void aDownloadThatStopsHalfwayGetsARival() {
    byte[] bytes = putRandom("x", 100);
    failures.add("stuck");
    assertThat(store.getWhole("x")).isEqualTo(bytes);
  }

  @Test
  void bytesThatOnlyFillABufferAreNoProgress() {
    failures.addAll(Collections.nCopies(4, "frozen"));
    assertFails(() -> putRandom("x", 3_000_000), Reason.UNAVAILABLE, "in time");
  }

  @Test
  void eachPageOfAListingHasItsOwnTime() {
    List<String> names = IntStream.range(10, 32).mapToObj(String::valueOf).toList();
    names.forEach(name -> putRandom(name, 1));
    perPage = Duration.ofMillis(600);
    assertThat(store.list("", 100)).isEqualTo(names);
  }

  @Test
  void aListingThatIsNotWholeIsAnError() {
    for (String body :
        List.of(
            "",
            "<html></html>",
            "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")) {
      failures.add("200" + body);
      assertFails(() -> store.list("", 10), Reason.UNAVAILABLE, "incomplete listing");
    }
  }

  @Test
  void onlyAMissingKeyMeansThatTheObjectIsGone() {
    failures.addAll(
        List.of(
            "404 NoSuchKey",
            "404 NoSuchBucket",
            "403 AccessDenied",
            "301 PermanentRedirect",
            "403 QuotaExceeded"));
    assertFails(() -> store.get("x", 0, 1), Reason.MISSING, "NoSuchKey");
    for (String code : List.of("NoSuchBucket", "AccessDenied", "PermanentRedirect")) {
      assertFails(() -> store.get("x", 0, 1), Reason.DENIED, code);
    }
    assertFails(() -> store.put("x", new byte[1]), Reason.FULL, "QuotaExceeded");
  }

  @ParameterizedTest
  @CsvSource({
    "400 XMinioAdminBucketQuotaExceeded, FULL",
    "400 KMS.DisabledException, DENIED",
    "400 KMS.NotFoundException, DENIED",
    "400 EntityTooLarge, DENIED",
    "400 InvalidRequest, DENIED",
    "405 MethodNotAllowed, DENIED",
    "409 InvalidBucketState, DENIED",
    "'413 ', DENIED",
    "501 NotImplemented, DENIED",
    "400 BadDigest, UNAVAILABLE",
    "400 IncompleteBody, UNAVAILABLE",
    "400 KMS.KMSInternalException, UNAVAILABLE",
    "'404 ', UNAVAILABLE",
    "409 OperationAborted, UNAVAILABLE",
    "307 TemporaryRedirect, UNAVAILABLE"
  })
  void onlyAnAnswerThatMayPassAsksForARetry(String answer, Reason reason) {
    failures.add(answer);
    assertFails(() -> store.put("x", new byte[1]), reason, answer.strip());
  }

  /** The JDK's server would change the names' case again, so this one is a bare socket. */
  @ParameterizedTest
  @ValueSource(strings = {"X-Amz-Meta-Turntable-Sums", "X-AMZ-META-TURNTABLE-SUMS"})
  void theCaseOfAHeadersNameMeansNothing(String header) throws IOException {
    byte[] bytes = "fees".getBytes(UTF_8);
    String answer =
        "HTTP/1.1 200 OK\r\nCONTENT-LENGTH: 4\r\n%s: %s\r\n\r\nfees"
            .formatted(header, BlockSums.of("x", bytes).text());
    try (ServerSocket gateway = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        S3Store behind =
            new S3Store(
                new Bucket("http://127.0.0.1:" + gateway.getLocalPort(), "r", "bucket", null),
                storedKey)) {
      CompletableFuture<byte[]> read =
          CompletableFuture.supplyAsync(() -> behind.getWhole("x"), Thread::startVirtualThread);
      try (Socket client = gateway.accept()) {
        client.getOutputStream().write(answer.getBytes(UTF_8));
        assertThat(read.join()).isEqualTo(bytes);
      }
    }
  }

  @Test
  void aRefusedKeyIsNoOutageAndItsSuccessorIsTakenUp() {
    failures.add("403 InvalidAccessKeyId");
    assertFails(() -> putRandom("x", 100), Reason.DENIED, "InvalidAccessKeyId");
    validToken = "second";
    assertFails(() -> store.list("", 1), Reason.DENIED, "ExpiredToken");
    storedKey = new S3Store.Key("the-id", "another-secret", "second");
    byte[] bytes = putRandom("x", 100);
    assertThat(store.getWhole("x")).isEqualTo(bytes);
  }

  /** A server that refuses an upload need not read it, and the client then sees only a reset. */
  @Test
  void aRefusalThatCutsAnUploadShortIsStillARefusal() {
    validToken = "second";
    assertFails(() -> putRandom("x", 3_000_000), Reason.DENIED, "ExpiredToken");
  }

  @Test
  void aListingThatStaysOnOnePageEnds() {
    failures.addAll(
        Collections.nCopies(
            100,
            "200<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken></ListBucketResult>"));
    assertFails(() -> store.list("", 10), Reason.UNAVAILABLE, "same page");
  }

  @Test
  void wrongBytesAreNeverReturned() {
    byte[] bytes = putRandom("x", 200_000);
    Stored good = objects.get("a/b/x");
    objects.put("a/b/y", good);
    assertFails(() -> store.get("y", 0, 1), Reason.MISSING, "checksum");
    objects.put("a/b/x", new Stored(Arrays.copyOf(bytes, 131_072), good.sums()));
    assertFails(() -> store.getWhole("x"), Reason.MISSING, "checksum");
    objects.put("a/b/x", new Stored(bytes, "2" + good.sums().substring(1)));
    assertFails(() -> store.getWhole("x"), Reason.UNAVAILABLE, "format");
    objects.put("a/b/x", good);
    good.bytes()[70_000] ^= 1;
    assertThat(store.get("x", 5, 1)).containsExactly(bytes[5]);
    assertFails(() -> store.get("x", 69_999, 2), Reason.MISSING, "checksum");
  }

  @Test
  void listsGoOnPastShortAndEmptyPagesAndStayInTheFolder() {
    List.of("1", "2", "3", "4", "5", "6", "7").forEach(name -> putRandom(name, 1));
    objects.put("a/bc/8", new Stored(new byte[1], ""));
    assertThat(store.list("1", 5)).containsExactly("2", "3", "4", "5", "6");
    assertThat(store.list("5", 100)).containsExactly("6", "7");
    assertThat(store.list("7", 100)).isEmpty();
  }

  @Test
  void unsafeSettingsAreRefused() {
    assertThatThrownBy(() -> new Bucket("http://s3.example", "r", "bucket", null))
        .hasMessageContaining("https://");
    assertThatThrownBy(() -> new Bucket("https://id:secret@s3.example", "r", "bucket", null))
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> new Bucket("https://s3.example", "r", "fast--use1-az4--x-s3", null))
        .hasMessageContaining("general purpose");
  }
}
