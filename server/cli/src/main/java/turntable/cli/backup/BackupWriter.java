package turntable.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.catalog.CatalogClient;
import turntable.catalog.CatalogImage;
import turntable.catalog.api.TableLog;
import turntable.cli.cluster.ClusterDescription;
import turntable.cli.cluster.ClusterDirectory;
import turntable.control.ControllerNode;
import turntable.control.backup.SideBySide;
import turntable.net.Deadline;
import turntable.table.TableFiles;
import turntable.table.upkeep.BackupHold;
import turntable.table.upkeep.TailFlusher;
import turntable.table.upkeep.Upkeep;

/** Copies a running cluster to a directory. */
public final class BackupWriter {
  /**
   * A sweep that was under way when the hold began can take a file; a later position no longer
   * needs it.
   */
  private static final int MAX_ATTEMPTS = 3;

  private static final Duration MAX_CATALOG_WAIT = Duration.ofMinutes(2);

  private final CatalogClient catalog;
  private final BlobStore store;
  private final BackupFiles files;
  private final @Nullable Backup earlier;
  private final AtomicInteger shared = new AtomicInteger();
  private final Map<String, String> copied = new ConcurrentHashMap<>();

  /** The tables' files that {@code earlier} has are shared with it, and not copied again. */
  public BackupWriter(
      CatalogClient catalog, BlobStore store, Path target, @Nullable Backup earlier) {
    this.earlier = earlier;
    this.catalog = catalog;
    this.store = store;
    files = new BackupFiles(target);
  }

  /** The backup holds every commit that was acknowledged before this call. */
  public BackupInfo write(ClusterDescription cluster) throws IOException {
    if (!BackupFiles.isVacant(files.root())) {
      throw new IllegalArgumentException(
          files.root() + " is not empty; give each backup a new directory");
    }
    try (var _ = new BackupHold(catalog)) {
      Files.setPosixFilePermissions(
          Files.createDirectories(files.root()), PosixFilePermissions.fromString("rwx------"));
      for (int attempt = 1; ; attempt++) {
        Instant takenAt = Instant.now();
        CatalogImage image = catalog.export(Deadline.after(MAX_CATALOG_WAIT));
        try {
          return attempt(cluster, image, takenAt);
        } catch (BlobException e) {
          if (attempt == MAX_ATTEMPTS) {
            throw e;
          }
          if (e.reason() == BlobException.Reason.MISSING) {
            flushUntidy(image.tables());
          }
        }
      }
    }
  }

  private void flushUntidy(List<TableLog> tables) {
    TailFlusher.tidy(
        catalog,
        store,
        tables.stream().filter(Upkeep::isUntidy).map(log -> log.head().id()).toList());
  }

  private BackupInfo attempt(ClusterDescription cluster, CatalogImage image, Instant takenAt)
      throws IOException {
    List<TableLog> tables = image.tables();
    Map<String, String> checksums = new ConcurrentSkipListMap<>();
    SideBySide.Task<String> copy = name -> checksums.put(BackupFiles.OBJECTS + name, copy(name));
    // The controller replaces these without waiting for clean-up, so they go first.
    SideBySide.forEach(ControllerNode.savedObjects(store), copy);
    TableFiles needed = new TableFiles(store);
    Queue<String> names = new ConcurrentLinkedQueue<>();
    SideBySide.forEach(tables, table -> names.addAll(needed.of(table)));
    SideBySide.forEach(names, this::share);
    SideBySide.forEach(names, copy);

    BackupInfo info =
        new BackupInfo(
            BackupInfo.FORMAT,
            image.position(),
            takenAt.toString(),
            cluster.database(),
            cluster.administrator(),
            tables.size(),
            checksums.size());
    checksums.put(BackupFiles.CATALOG, files.write(BackupFiles.CATALOG, image::write));
    checksums.put(
        BackupFiles.INFO,
        files.write(
            BackupFiles.INFO,
            out ->
                out.write(
                    (ClusterDirectory.JSON.writeValueAsString(info) + "\n").getBytes(UTF_8))));
    files.finish(checksums);
    return info;
  }

  public int shared() {
    return shared.get();
  }

  /** A table's file never changes, and its name has 64 random bits. */
  private void share(String name) throws IOException {
    String checksum =
        earlier == null || copied.containsKey(name)
            ? null
            : earlier.share(BackupFiles.OBJECTS + name, files);
    if (checksum != null) {
      copied.put(name, checksum);
      shared.incrementAndGet();
    }
  }

  /** Objects never change, so an earlier attempt's copy will do. */
  private String copy(String name) throws IOException {
    String checksum = copied.get(name);
    if (checksum == null) {
      byte[] contents = store.getWhole(name);
      checksum = files.write(BackupFiles.OBJECTS + name, out -> out.write(contents));
      copied.put(name, checksum);
    }
    return checksum;
  }
}
