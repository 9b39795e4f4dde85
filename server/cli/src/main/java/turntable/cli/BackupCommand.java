package turntable.cli;

import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.adoption.References;
import turntable.blob.BlobStore;
import turntable.cli.backup.Backup;
import turntable.cli.backup.BackupInfo;
import turntable.cli.backup.BackupWriter;
import turntable.cli.backup.Continuity;
import turntable.cli.cluster.BackupPlaces;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.S3Service;

@Command(
    name = "backup",
    description =
        "Copy the running cluster, as of one moment, to a new directory, or keep a backup current.")
final class BackupCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Parameters(
      paramLabel = "BACKUP",
      arity = "0..1",
      description = "A new or empty directory. With --continuous it may be s3://BUCKET/PREFIX.")
  private @Nullable String target;

  @ArgGroup private Mode mode = new Mode();

  private static final class Mode {
    @Option(
        names = "--since",
        paramLabel = "EARLIER",
        description =
            "Copy only what this earlier backup lacks, and share its other files by hard links.")
    private @Nullable Path since;

    /**
     * Cuts what a lost cluster loses to about the last second; its cost to the p99 was not
     * measured. Off, since it needs a place outside the cluster. Turn it on wherever the rows
     * cannot be replaced. See journal/decisions/continuous-backup.md.
     */
    @Option(
        names = "--continuous",
        description = "Return once BACKUP can be restored. The cluster then keeps it current.")
    private boolean continuous;

    @Option(names = "--status", description = "Show how far the continuous backup has come.")
    private boolean status;

    @Option(
        names = "--stop",
        description = "Copy the last commits, and stop the continuous backup. Its files stay.")
    private boolean stop;
  }

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "How far back a continuous backup goes, such as 90m, 12h or 7d, the default.")
  private @Nullable String retention;

  @Option(names = "--json", description = "With --status, print JSON.")
  private boolean json;

  @Option(names = "--force", description = "With --stop, do not wait for the last commits.")
  private boolean force;

  @Mixin private S3Service s3 = new S3Service();

  @Override
  public Integer call() throws IOException {
    if ((target == null) != (mode.status || mode.stop)) {
      throw new IllegalArgumentException("give either BACKUP, --status or --stop");
    }
    if (json && !mode.status) {
      throw new IllegalArgumentException("--json needs --status");
    }
    if (force && !mode.stop) {
      throw new IllegalArgumentException("--force needs --stop");
    }
    if (!mode.continuous
        && (retention != null
            || s3.isUnused()
            || (target != null && BackupPlaces.isInS3(target)))) {
      throw new IllegalArgumentException("--retention and a backup in S3 need --continuous");
    }
    if (target != null && !mode.continuous) {
      return copyOnce(Path.of(target));
    }
    Continuity continuity = new Continuity(where.directory(), where.cluster());
    if (target != null) {
      continuity.start(target, s3, retention);
    } else if (mode.stop) {
      continuity.stop(force);
    } else {
      return continuity.show(json) ? 0 : 1;
    }
    return 0;
  }

  private int copyOnce(Path directory) throws IOException {
    Path since = mode.since;
    LocalCluster cluster = where.cluster();
    Backup earlier = since == null ? null : new Backup(since);
    String summary =
        cluster.withCatalog((transport, catalog) -> {
          try (BlobStore store = where.directory().openStore(transport, catalog)) {
            BackupWriter writer = new BackupWriter(catalog, store, directory, earlier);
            return summaryOf(writer.write(cluster.description()), writer.shared());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    System.out.println(summary);
    cluster
        .withCatalog((_, catalog) -> References.ofBackup(catalog))
        .ifPresent(System.out::println);
    return 0;
  }

  private String summaryOf(BackupInfo info, int shared) {
    Path since = mode.since;
    return String.format(
            Locale.ROOT,
            "Backed up %s and %s at position %d to %s.",
            count(info.tables(), "table"),
            count(info.objects(), "file"),
            info.position(),
            target)
        + (since == null ? "" : " It shares %s with %s.".formatted(count(shared, "file"), since));
  }
}
