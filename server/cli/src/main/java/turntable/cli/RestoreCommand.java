package turntable.cli;

import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import turntable.cli.backup.Backup;
import turntable.cli.backup.PointInTime;
import turntable.cli.backup.Restorable;
import turntable.cli.cluster.BackupPlaces;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalSize;
import turntable.cli.cluster.NodeDescription;
import turntable.control.backup.Archive;
import turntable.controlapi.ContinuousBackup;

@Command(
    name = "restore",
    showDefaultValues = true,
    description =
        "Make a new cluster from a backup. In a directory from deploy, restore this machine's part of it.")
final class RestoreCommand implements Callable<Integer> {
  @Mixin private DirectoryOption where = new DirectoryOption();

  @Parameters(
      paramLabel = "BACKUP",
      showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
      description = "The backup's directory, or s3://BUCKET/PREFIX.")
  private String source = "";

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "Of a continuous backup, take the commits before this time, and not all. It is in UTC unless it names a zone.")
  private @Nullable String at;

  @Option(
      names = "--port",
      description = "The new endpoint's port. The nodes take the ports after it.")
  private int port = UpCommand.DEFAULT_PORT;

  @Mixin private LocalSize size = new LocalSize();

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = where.directory();
    BackupPlaces places = new BackupPlaces(directory);
    ContinuousBackup.Place place = places.named(source, size.s3Service());
    try (Archive archive = new Archive(places.openToRead(place, System.getenv()))) {
      if (archive.exists()) {
        return restore(new PointInTime(archive, at), directory);
      }
    }
    if (place.endpoint() != null) {
      throw new IllegalArgumentException("there is no backup in " + source);
    }
    Backup backup = new Backup(Path.of(source));
    if (at != null) {
      throw new IllegalArgumentException(
          "--at needs a continuous backup, and %s has only %s; leave --at out"
              .formatted(source, backup.info().takenAt()));
    }
    return restore(backup, directory);
  }

  private int restore(Restorable backup, ClusterDirectory directory) throws IOException {
    if (directory.exists()) {
      ClusterDescription cluster = directory.description();
      List<NodeDescription> here = where.cluster().nodes();
      backup.restore(directory, cluster, here);
      if (cluster.s3() != null && !here.contains(Restorable.uploader(cluster))) {
        System.out.printf(
            "Restored this machine's part, without the tables' files. Before you start any node,"
                + " run restore on %s too, which uploads them to S3.%n",
            Restorable.uploader(cluster).machine());
        return 0;
      }
    } else {
      String password = System.getenv("PGPASSWORD");
      if (password == null) {
        throw new IllegalArgumentException(
            "roles keep their passwords, so set PGPASSWORD to the one that "
                + backup.info().administrator()
                + " had, as the old cluster's env file does");
      }
      backup.restoreAsNew(directory, size.describe(port), password);
    }
    System.out.printf(
        Locale.ROOT,
        "Restored %s as of %s, at position %d. The nodes are not running yet."
            + " Start them with: turntable up --dir %s%n",
        count(backup.info().tables(), "table"),
        backup.info().takenAt(),
        backup.info().position(),
        directory.root());
    return 0;
  }
}
