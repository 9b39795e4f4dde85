package turntable.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import turntable.system.ProcessCluster;
import turntable.system.Shell;

/** Somebody else's lake: S3 and an Iceberg REST catalog, with PyIceberg as its writer. */
final class Lake implements AutoCloseable {
  static final Map<String, String> KEYS =
      Map.of(
          "TURNTABLE_LAKE_KEY_ID",
          SeaweedFs.KEY.id(),
          "TURNTABLE_LAKE_SECRET",
          SeaweedFs.KEY.secret());

  private final SeaweedFs s3;
  private final Tools.Reader writer;

  /** Tables on a shared path go into {@code directory} too. */
  Lake(Path directory) throws IOException, InterruptedException {
    s3 = SeaweedFs.withCatalog(directory.resolve("weed"));
    writer =
        Tools.python(
            "writer.py",
            Map.of(
                "LAKE_CATALOG", s3.catalog(),
                "LAKE_S3", s3.bucket().endpoint(),
                "LAKE_KEY_ID", SeaweedFs.KEY.id(),
                "LAKE_SECRET", SeaweedFs.KEY.secret(),
                "LAKE_SCRATCH", directory.toString()));
  }

  SeaweedFs server() {
    return s3;
  }

  /** Evaluates an expression in writer.py. */
  @SuppressWarnings("AnnotateFormatMethod") // A bad format fails the test.
  String run(String python, Object... arguments) {
    try {
      String answer = writer.ask(python.formatted(arguments));
      assertThat(answer).doesNotStartWith("error:").doesNotStartWith("ended:");
      return answer;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Shell.Result adopt(ProcessCluster cluster, String pattern, String... more) {
    return cluster.turntable(
        Stream.concat(
                Stream.of(
                    "adopt",
                    "--catalog",
                    s3.catalog(),
                    "--s3-endpoint",
                    s3.bucket().endpoint(),
                    "--tables",
                    pattern),
                Stream.of(more))
            .toArray(String[]::new));
  }

  @Override
  public void close() {
    writer.close();
    s3.close();
  }
}
