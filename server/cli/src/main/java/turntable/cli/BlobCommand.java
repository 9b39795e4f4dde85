package turntable.cli;

import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import turntable.blob.BlobException;
import turntable.blob.BlobRepair;
import turntable.catalog.api.Member;
import turntable.controlapi.Retention;
import turntable.net.RpcException;

@Command(name = "blob", description = "Change the blob nodes, and how long they keep old versions.")
final class BlobCommand {
  private static final Duration ROUND_PAUSE = Duration.ofMillis(500);
  private static final int MAX_ATTEMPTS = 6;

  @Command(
      name = "add",
      description = "Give a running blob node, already in cluster.json, its share of the data.")
  int add(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    Member member = where.directory().description().node(name).member(0);
    return move(where, name, repair -> repair.add(member), name + " has its share.");
  }

  @Command(
      name = "remove",
      description =
          "Move the data off a blob node, which may be dead. Then stop it and delete it from cluster.json.")
  int remove(@Parameters(paramLabel = "NAME") String name, @Mixin DirectoryOption where)
      throws IOException {
    return move(where, name, repair -> repair.remove(name), name + " is no longer needed.");
  }

  @Command(
      name = "retention",
      description = "Show or set for how many minutes a replaced version stays readable.")
  int retention(
      @Parameters(paramLabel = "MINUTES", arity = "0..1") @Nullable Long minutes,
      @Mixin DirectoryOption where)
      throws IOException {
    return where
        .cluster()
        .withCatalog((_, catalog) -> {
          if (minutes != null && !new Retention(minutes).save(catalog)) {
            throw new IllegalStateException("the retention changed meanwhile; try again");
          }
          System.out.println(
              "Old versions are kept for "
                  + count(Retention.of(catalog).minutes(), "minute")
                  + ".");
          return 0;
        });
  }

  /** The controller runs the same rounds, so the move goes on if this command is interrupted. */
  private static int move(
      DirectoryOption where, String name, Consumer<BlobRepair> change, String done)
      throws IOException {
    if (where.directory().description().s3() != null) {
      throw new IllegalArgumentException(
          "this cluster keeps its files in S3, and has no blob nodes");
    }
    return where
        .cluster()
        .withCatalog((transport, catalog) -> {
          BlobRepair repair = new BlobRepair(transport, catalog);
          patiently(() -> change.accept(repair));
          patiently(() ->
              repair.finishMoving(
                  name,
                  report -> {
                    System.out.println(
                        count(report.movingGroups(), "group of files is", "groups of files are")
                            + " moving, and "
                            + count(report.shortGroups(), "lacks", "lack")
                            + " a copy"
                            + (report.nodesDown().isEmpty()
                                ? ""
                                : "; down: " + report.nodesDown()));
                    LockSupport.parkNanos(ROUND_PAUSE.toNanos());
                  }));
          System.out.println(done);
          return 0;
        });
  }

  /**
   * A move may take hours, and should outlast a pause of the catalog. Each step is safe to repeat.
   */
  private static void patiently(Runnable step) {
    for (int attempt = 1; ; attempt++) {
      try {
        step.run();
        return;
      } catch (RpcException | BlobException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        System.out.println("Trying again: " + e.getMessage());
      }
    }
  }
}
