package turntable.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A request with an AWS Signature Version 4 in its Authorization header.
 *
 * @param scope the date, region and service that the signing key is derived for
 * @param digest of the request in its canonical form
 */
record SignedRequest(String keyId, String scope, String time, String digest, String signature) {
  private static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          ALGORITHM
              + " +Credential=([^/]+)/([0-9]{8}/[^/]*/s3/aws4_request), *SignedHeaders=([a-z0-9;-]+), *Signature=([0-9a-f]{64})");
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmssX", Locale.ROOT);

  /** As at AWS. */
  private static final Duration MAX_SKEW = Duration.ofMinutes(15);

  static SignedRequest of(String method, URI uri, HttpHeaders headers) {
    Matcher parts = AUTHORIZATION.matcher(values(headers, "Authorization"));
    if (!parts.matches()) {
      throw new Refusal(
          Refusal.Kind.FORBIDDEN, "sign the request with the key that came with the table");
    }
    String canonical =
        String.join(
            "\n",
            method,
            uri.getRawPath(),
            canonicalQuery(uri),
            Arrays.stream(parts.group(3).split(";", -1))
                .map(name -> name + ":" + values(headers, name) + "\n")
                .collect(Collectors.joining()),
            parts.group(3),
            values(headers, "x-amz-content-sha256"));
    return new SignedRequest(
        parts.group(1),
        parts.group(2),
        values(headers, "x-amz-date"),
        sha256(canonical),
        parts.group(4));
  }

  private static String sha256(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String canonicalQuery(URI uri) {
    return uri.getRawQuery() == null
        ? ""
        : Arrays.stream(uri.getRawQuery().split("&", -1))
            .map(pair -> pair.contains("=") ? pair : pair + "=")
            .sorted()
            .collect(Collectors.joining("&"));
  }

  private static String values(HttpHeaders headers, String name) {
    return headers.getAll(name).stream()
        .map(value -> value.strip().replaceAll(" +", " "))
        .collect(Collectors.joining(","));
  }

  boolean isSignedWith(String secret, Instant now) {
    byte[] key = ("AWS4" + secret).getBytes(UTF_8);
    for (String step : scope.split("/", -1)) {
      key = Logins.hmac(key, step);
    }
    return Logins.same(
            signature,
            HexFormat.of()
                .formatHex(Logins.hmac(key, String.join("\n", ALGORITHM, time, scope, digest))))
        && isNear(now);
  }

  private boolean isNear(Instant now) {
    try {
      return Duration.between(TIME.parse(time, Instant::from), now).abs().compareTo(MAX_SKEW) <= 0;
    } catch (DateTimeException _) {
      return false;
    }
  }
}
