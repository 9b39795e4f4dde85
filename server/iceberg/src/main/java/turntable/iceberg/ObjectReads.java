package turntable.iceberg;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.net.http.Exchange;
import turntable.table.export.Export;

/** S3's GetObject and HeadObject, for one bucket that is named in the path. */
final class ObjectReads implements Requests.Service {
  static final String BUCKET = "turntable";

  /** With the number of turns, this bounds the memory that readers hold. */
  private static final int PIECE_BYTES = 1 << 20;

  private static final int READS_AT_ONCE = 32;
  private static final int MAX_KNOWN_SIZES = 100_000;
  private static final Pattern RANGE = Pattern.compile("bytes=([0-9]{0,18})-([0-9]{0,18})");

  /** From {@code start} up to but not including {@code end}. */
  record Range(int start, int end) {
    /** Empty for a header that S3 would ignore, as it does one that asks for several ranges. */
    static Optional<Range> parse(@Nullable String header, int size) {
      Matcher parts = RANGE.matcher(requireNonNullElse(header, ""));
      if (!parts.matches() || (parts.group(1) + parts.group(2)).isEmpty()) {
        return Optional.empty();
      }
      boolean suffix = parts.group(1).isEmpty();
      long start =
          suffix
              ? Math.max(0, size - Long.parseLong(parts.group(2)))
              : Long.parseLong(parts.group(1));
      long end = suffix || parts.group(2).isEmpty() ? size : Long.parseLong(parts.group(2)) + 1;
      if (start >= size) {
        throw new Refusal(Refusal.Kind.BAD_RANGE, "the range starts past the object's end");
      }
      return end <= start
          ? Optional.empty()
          : Optional.of(new Range((int) start, (int) Math.min(end, size)));
    }
  }

  private final Logins logins;
  private final BlobStore blobs;
  private final Turns turns = new Turns(READS_AT_ONCE);
  private final Turns measuring = new Turns(2);
  private final Cache<String, Integer> sizes =
      Caffeine.newBuilder().maximumSize(MAX_KNOWN_SIZES).build();

  ObjectReads(Logins logins, BlobStore blobs) {
    this.logins = logins;
    this.blobs = blobs;
  }

  /** Saves fetching the whole object to learn its size. */
  void noteSize(String name, int bytes) {
    sizes.put(name, bytes);
  }

  @Override
  public void answer(Exchange exchange) {
    String method = exchange.method();
    long tableId = logins.tableOf(SignedRequest.of(method, exchange.uri(), exchange.headers()));
    String path = exchange.uri().getPath();
    String name = path.startsWith("/" + BUCKET + "/") ? path.substring(BUCKET.length() + 2) : "";
    if (!List.of("GET", "HEAD").contains(method) || !Export.isReadable(tableId, name)) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN, "this key only reads the files of the table that it came with");
    }
    try (var _ = turns.take()) {
      send(exchange, name);
    } catch (BlobException e) {
      if (e.reason() != BlobException.Reason.MISSING) {
        throw e;
      }
      throw new Refusal(
          Refusal.Kind.NOT_FOUND,
          "there is no such file, or its snapshot is past the retention time; load the table again");
    }
  }

  private void send(Exchange exchange, String name) {
    int size = sizeOf(name);
    Optional<Range> asked = Range.parse(exchange.headers().get("Range"), size);
    Range range = asked.orElse(new Range(0, size));
    boolean head = exchange.method().equals("HEAD");
    // Fetched before the status is sent, so that a failure can still be told.
    byte[] first = head ? new byte[0] : piece(name, range.start(), range);
    HttpHeaders headers = exchange.responseHeaders();
    headers.set("Accept-Ranges", "bytes");
    // A name never has two contents.
    headers.set("ETag", "\"" + name + "\"");
    headers.set("Last-Modified", "Thu, 01 Jan 1970 00:00:00 GMT");
    if (asked.isPresent()) {
      headers.set("Content-Range", "bytes " + range.start() + "-" + (range.end() - 1) + "/" + size);
    }
    exchange.begin(
        asked.isPresent() ? 206 : 200, "application/octet-stream", range.end() - range.start());
    boolean taken = exchange.write(first);
    for (int at = range.start() + first.length;
        !head && taken && at < range.end();
        at += PIECE_BYTES) {
      taken = exchange.write(piece(name, at, range));
    }
    if (taken) {
      exchange.end(new byte[0]);
    }
  }

  private byte[] piece(String name, int start, Range range) {
    return blobs.get(name, start, Math.min(PIECE_BYTES, range.end() - start));
  }

  private int sizeOf(String name) {
    Integer size = sizes.getIfPresent(name);
    if (size == null) {
      try (var _ = measuring.take()) {
        size = blobs.getWhole(name).length;
      }
      noteSize(name, size);
    }
    return size;
  }

  @Override
  public void refuse(Exchange exchange, Refusal refusal) {
    exchange.send(
        refusal.kind().status,
        "application/xml",
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<Error><Code>%s</Code><Message>%s</Message></Error>"
            .formatted(
                refusal.kind().s3Name,
                String.valueOf(refusal.getMessage()).replace("&", "&amp;").replace("<", "&lt;")));
  }
}
