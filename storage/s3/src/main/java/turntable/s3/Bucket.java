package turntable.s3;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where in S3 objects go.
 *
 * @param endpoint the only address that is ever called; the bucket's name goes in the path
 * @param prefix folders within the bucket, if any
 */
public record Bucket(String endpoint, String region, String bucket, @Nullable String prefix) {
  private static final Pattern LOCATION = Pattern.compile("s3://([^/]+)(?:/(.*?))??/?");

  public Bucket {
    requireService(endpoint, region);
    // Directory buckets do not list in order, which clean-up relies on.
    if (bucket == null
        || !bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")
        || bucket.endsWith("--x-s3")) {
      throw new IllegalArgumentException(
          "\"" + bucket + "\" is not the name of a general purpose S3 bucket");
    }
    if (prefix != null && !prefix.matches("[\\w-][\\w.-]*(/[\\w-][\\w.-]*)*")) {
      throw new IllegalArgumentException(
          "the S3 prefix must be folder names of letters, digits, dots, hyphens and underscores, with slashes between");
    }
  }

  public static Bucket at(String location, String endpoint, String region) {
    Matcher parts = LOCATION.matcher(location);
    if (!parts.matches()) {
      throw new IllegalArgumentException("a place in S3 is written s3://BUCKET/PREFIX");
    }
    return new Bucket(endpoint, region, parts.group(1), parts.group(2));
  }

  public static void requireService(String endpoint, String region) {
    if (endpoint == null
        || !endpoint.matches(
            "(https://[A-Za-z0-9.-]+|http://(localhost|127(\\.[0-9]+){3}))(:[0-9]{1,5})?/?")) {
      throw new IllegalArgumentException(
          "the S3 endpoint must be https://HOST[:PORT], or http:// on loopback");
    }
    if (region == null || !region.matches("[A-Za-z0-9-]+")) {
      throw new IllegalArgumentException("the S3 region must be a name such as us-east-1");
    }
  }

  /** The same bucket, one folder further down. */
  public Bucket within(String folder) {
    return new Bucket(endpoint, region, bucket, keyOf(folder));
  }

  String keyOf(String name) {
    return prefix == null ? name : prefix + "/" + name;
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + keyOf("");
  }
}
