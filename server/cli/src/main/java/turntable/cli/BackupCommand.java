package turntable.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import turntable.blob.BlobStore;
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

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = where.cluster();
    BackupInfo info =
        cluster.withCatalog((transport, catalog) -> {
          try (BlobStore store = where.directory().openStore(transport, catalog)) {
            return new BackupWriter(catalog, store, target).write(cluster.description());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    System.out.printf(
        Locale.ROOT,
        "Backed up %,d tables and %,d files at position %d to %s.%n",
        info.tables(),
        info.objects(),
        info.position(),
        target);
    return 0;
  }
}
