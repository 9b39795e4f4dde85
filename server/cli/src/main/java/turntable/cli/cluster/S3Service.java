package turntable.cli.cluster;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say where S3 is. */
public final class S3Service {
  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "Such as https://s3.eu-west-1.amazonaws.com.")
  private @Nullable String endpoint;

  @Option(names = "--s3-region", paramLabel = "REGION", description = "The bucket's region.")
  private String region = "us-east-1";

  private boolean used;

  @Nullable String endpoint() {
    used = true;
    return endpoint;
  }

  String region() {
    return region;
  }

  /** Whether an endpoint was given, and nothing has asked for it. */
  public boolean isUnused() {
    return endpoint != null && !used;
  }
}
