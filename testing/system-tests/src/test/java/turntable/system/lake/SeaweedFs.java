package turntable.system.lake;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import turntable.blob.BlobException;
import turntable.cli.cluster.FreePorts;
import turntable.net.Deadline;
import turntable.s3.Bucket;
import turntable.s3.S3Store;
import turntable.system.Installed;
import turntable.system.Shell;

/** An S3 server on loopback, with one bucket. */
public final class SeaweedFs implements AutoCloseable {
  public static final S3Store.Key KEY =
      new S3Store.Key("test-key-id", "test-secret-" + UUID.randomUUID());

  /** It comes after two ports for each of the four parts. */
  private static final int CATALOG_PORT = 8;

  private final int port = FreePorts.block();
  private final Process process;

  public SeaweedFs(Path directory) throws IOException, InterruptedException {
    this(directory, false);
  }

  private SeaweedFs(Path directory, boolean withCatalog) throws IOException, InterruptedException {
    Files.createDirectories(directory);
    Path identities =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}], "actions": ["Admin"]}]}\
            """
                .formatted(KEY.id(), KEY.secret()));
    List<String> command =
        new ArrayList<>(
            List.of(
                Installed.program("weed"),
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-s3.config=" + identities,
                "-s3.port.iceberg=" + (withCatalog ? port + CATALOG_PORT : 0),
                "-volume.max=32"));
    int next = port;
    for (String part : List.of("s3", "master", "volume", "filer")) {
      command.addAll(List.of("-" + part + ".port=" + next++, "-" + part + ".port.grpc=" + next++));
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    // It makes a second volume only after 15 seconds, and holds uploads until then.
    builder.environment().put("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
    process = builder.start();
    Deadline deadline = Deadline.after(Duration.ofSeconds(60));
    // An administrator's first upload makes the bucket.
    try (S3Store store = new S3Store(bucket(), KEY)) {
      while (!works(store)) {
        if (deadline.passed() || !process.isAlive()) {
          close();
          throw new IllegalStateException(Files.readString(directory.resolve("log")));
        }
        Thread.sleep(100);
      }
    }
  }

  /** It also serves an Iceberg REST catalog, whose tables are in the bucket "warehouse". */
  static SeaweedFs withCatalog(Path directory) throws IOException, InterruptedException {
    SeaweedFs server = new SeaweedFs(directory, true);
    Shell.run(
            Map.of(),
            List.of(
                "sh",
                "-c",
                "echo s3tables.bucket -create -name warehouse -account admin | \"$0\" shell -master=127.0.0.1:$1.$2",
                Installed.program("weed"),
                String.valueOf(server.port + 2),
                String.valueOf(server.port + 3)))
        .checked();
    return server;
  }

  String catalog() {
    return "http://127.0.0.1:" + (port + CATALOG_PORT);
  }

  private static boolean works(S3Store store) {
    try {
      store.probe();
      return true;
    } catch (BlobException _) {
      return false;
    }
  }

  public Bucket bucket() {
    return new Bucket("http://127.0.0.1:" + port, "us-east-1", "tests", "a/b");
  }

  public void signal(String signal) {
    Shell.run(Map.of(), List.of("sh", "-c", "kill -s " + signal + " " + process.pid())).checked();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
