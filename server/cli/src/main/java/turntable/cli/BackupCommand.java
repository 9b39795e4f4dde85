package turntable.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.blob.BlobStore;
import turntable.cli.backup.Backup;
import turntable.cli.backup.BackupInfo;
import turntable.cli.backup.BackupWriter;
import turntable.cli.cluster.LocalCluster;

@Command(
    name = "backup",
    description = "Copy the running cluster, as of one moment, to a new directory.")
final class BackupCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Parameters(paramLabel = "BACKUP", description = "A new or empty directory.")
  private Path target = Path.of("");

  @Option(
      names = "--since",
      paramLabel = "EARLIER",
      description =
          "Copy only what this earlier backup lacks, and share its other files by hard links.")
  private @Nullable Path since;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = where.cluster();
    Backup earlier = since == null ? null : new Backup(since);
    String summary =
        cluster.withCatalog((transport, catalog) -> {
          try (BlobStore store = where.directory().openStore(transport, catalog)) {
            BackupWriter writer = new BackupWriter(catalog, store, target, earlier);
            return summaryOf(writer.write(cluster.description()), writer.shared());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    System.out.println(summary);
    return 0;
  }

  private String summaryOf(BackupInfo info, int shared) {
    return String.format(
            Locale.ROOT,
            "Backed up %,d tables and %,d files at position %d to %s.",
            info.tables(),
            info.objects(),
            info.position(),
            target)
        + (since == null
            ? ""
            : String.format(Locale.ROOT, " It shares %,d files with %s.", shared, since));
  }
}
