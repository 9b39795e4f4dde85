package turntable.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import turntable.blob.ForeignStore;

/** A server with one object, which answers as S3's reference says. */
final class S3ForeignStoreTest {
  private static final int PART_BYTES = 5 << 20;

  private final byte[] object = new byte[PART_BYTES + 17];
  private volatile String tag = "uploaded again";
  private HttpServer server;
  private S3ForeignStore store;

  @BeforeEach
  void start() throws IOException {
    new Random(1).nextBytes(object);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    store =
        new S3ForeignStore(
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "us-east-1",
            () -> new S3Store.Key("the-id", "the-secret"));
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String range = exchange.getRequestHeaders().getFirst("Range");
    byte[] body;
    if (range == null) {
      boolean encodes = exchange.getRequestURI().getQuery().contains("encoding-type=url");
      body =
          "<ListBucketResult><IsTruncated>false</IsTruncated>%s<Contents><Key>t/a%s</Key><Size>1</Size><ETag>x</ETag></Contents></ListBucketResult>"
              .formatted(
                  encodes ? "<EncodingType>url</EncodingType>" : "", encodes ? "%08" : "&#8;")
              .getBytes(UTF_8);
    } else {
      String[] ends = range.split("[=-]", -1);
      body = Arrays.copyOfRange(object, Integer.parseInt(ends[1]), Integer.parseInt(ends[2]) + 1);
      exchange.getResponseHeaders().add("ETag", tag);
      exchange
          .getResponseHeaders()
          .add("Content-Range", range.replace('=', ' ') + "/" + object.length);
    }
    try (exchange) {
      exchange.sendResponseHeaders(range == null ? 200 : 206, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Test
  void aKeyMayHaveAControlCharacter() {
    assertThat(store.list("s3://lake/t/", _ -> true))
        .extracting(file -> file.entry().location())
        .containsExactly("s3://lake/t/a\b");
  }

  private byte readFirst(String version) {
    byte[] first = new byte[1];
    store.read(new ForeignStore.Entry("s3://lake/t/a", object.length, version), 0, first, 0, 1);
    return first[0];
  }

  @Test
  void anObjectThatIsPutBackReadsOnlyIfItHasTheSameBytes() throws Exception {
    MessageDigest md5 = MessageDigest.getInstance("MD5");
    String whole = HexFormat.of().formatHex(md5.digest(object));
    byte[] first = md5.digest(Arrays.copyOf(object, PART_BYTES));
    byte[] second = md5.digest(Arrays.copyOfRange(object, PART_BYTES, object.length));
    md5.update(first);
    String inParts = HexFormat.of().formatHex(md5.digest(second)) + "-2";
    assertThat(readFirst(whole)).isEqualTo(object[0]);
    assertThat(readFirst(inParts)).isEqualTo(object[0]);

    object[object.length - 1]++;
    tag = "changed";
    assertThatThrownBy(() -> readFirst(whole)).hasMessageContaining("has changed");
    assertThatThrownBy(() -> readFirst(inParts)).hasMessageContaining("has changed");
  }
}
