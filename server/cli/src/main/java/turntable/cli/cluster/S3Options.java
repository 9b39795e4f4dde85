package turntable.cli.cluster;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import turntable.s3.Bucket;

/** Chooses S3 for a new cluster's files. */
final class S3Options {

  /**
   * Saves running blob nodes; no gain in speed was measured. Off, since it needs a bucket and a
   * key. Use it where the company keeps its data in S3 already. See journal/decisions/s3-store.md.
   */
  @Option(
      names = "--s3",
      paramLabel = "s3://BUCKET/PREFIX",
      description =
          "Keep a new cluster's files here, and start no blob nodes. The key comes from "
              + S3KeyFile.ID_VARIABLE
              + " and "
              + S3KeyFile.SECRET_VARIABLE
              + ".")
  private @Nullable String location;

  @Mixin private S3Service service = new S3Service();

  S3Service service() {
    return service;
  }

  @Nullable Bucket bucket() {
    if (location == null && !service.isUnused()) {
      return null;
    }
    if (location == null || service.endpoint() == null) {
      throw new IllegalArgumentException(
          "S3 needs both --s3 s3://BUCKET/PREFIX and --s3-endpoint URL");
    }
    return Bucket.at(location, service.endpoint(), service.region());
  }
}
