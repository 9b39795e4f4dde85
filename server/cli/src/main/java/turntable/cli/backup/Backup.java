package turntable.cli.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogImage;
import turntable.cli.cluster.ClusterDirectory;
import turntable.control.backup.SideBySide;

/** A finished backup, every byte of which has been checked. */
public final class Backup extends Restorable {
  private static final Pattern LINE =
      Pattern.compile("([0-9a-f]{64})  (?!.*\\.\\.)([a-z0-9][a-z0-9._/-]*)");

  private final BackupFiles files;
  private final BackupInfo info;
  private final List<String> objects;
  private final Map<String, String> checksums = new TreeMap<>();

  /** Reads the whole backup, and throws IllegalArgumentException to say what is wrong with it. */
  public Backup(Path root) throws IOException {
    files = new BackupFiles(root);
    if (!Files.isDirectory(root)) {
      throw new IllegalArgumentException("there is no backup in " + root);
    }
    checkFormat(root);
    if (!Files.exists(root.resolve(BackupFiles.SUMS))) {
      throw new IllegalArgumentException(
          root
              + " has no "
              + BackupFiles.SUMS
              + ", so it is an unfinished backup, or not a backup");
    }
    for (String line :
        Files.readAllLines(root.resolve(BackupFiles.SUMS), StandardCharsets.ISO_8859_1)) {
      Matcher parts = LINE.matcher(line);
      if (!parts.matches()) {
        throw damaged(root, BackupFiles.SUMS + " has a line that cannot be read");
      }
      checksums.put(parts.group(2), parts.group(1));
    }
    if (!checksums.keySet().containsAll(List.of(BackupFiles.INFO, BackupFiles.CATALOG))) {
      throw damaged(root, BackupFiles.SUMS + " is incomplete");
    }
    verify(files, checksums);
    info =
        ClusterDirectory.JSON.readValue(root.resolve(BackupFiles.INFO).toFile(), BackupInfo.class);
    objects =
        checksums.keySet().stream().filter(name -> name.startsWith(BackupFiles.OBJECTS)).toList();
    if (objects.size() != info.objects()) {
      throw damaged(root, BackupFiles.SUMS + " is incomplete");
    }
  }

  /** Comes first, because a newer format may differ in everything else. */
  private static void checkFormat(Path root) throws IOException {
    Path file = root.resolve(BackupFiles.INFO);
    try {
      int format =
          Files.exists(file)
              ? ClusterDirectory.JSON.readTree(file.toFile()).path("format").asInt()
              : 0;
      if (format > BackupInfo.FORMAT) {
        throw new IllegalArgumentException(
            "the backup in %s has format %d, and this release reads format %d; use a newer release"
                .formatted(root, format, BackupInfo.FORMAT));
      }
    } catch (JsonProcessingException _) {
      // The checksums will say whether it is damaged or unfinished.
    }
  }

  private static void verify(BackupFiles files, Map<String, String> checksums) {
    SideBySide.forEach(
        checksums.entrySet(),
        each -> {
          if (!Files.isRegularFile(files.root().resolve(each.getKey()))) {
            throw damaged(files.root(), each.getKey() + " is missing");
          }
          if (!files.checksumOf(each.getKey()).equals(each.getValue())) {
            throw damaged(files.root(), each.getKey() + " fails its checksum");
          }
        });
  }

  private static IllegalArgumentException damaged(Path root, String how) {
    return new IllegalArgumentException("the backup in " + root + " is damaged: " + how);
  }

  @Override
  public BackupInfo info() {
    return info;
  }

  /**
   * Gives another backup a hard link to this file, and returns its checksum. Null if it has none.
   */
  @Nullable String share(String name, BackupFiles other) throws IOException {
    String checksum = checksums.get(name);
    if (checksum != null) {
      Path link = other.root().resolve(name);
      Files.createDirectories(link.getParent());
      try {
        Files.createLink(link, files.root().resolve(name));
      } catch (FileSystemException e) {
        throw new IllegalArgumentException(
            "both backups must be on one file system, with hard links: " + e.getMessage(), e);
      }
    }
    return checksum;
  }

  @Override
  CatalogImage catalog() throws IOException {
    try (InputStream in =
        new BufferedInputStream(Files.newInputStream(files.root().resolve(BackupFiles.CATALOG)))) {
      return CatalogImage.read(in);
    }
  }

  @Override
  String identity() {
    return "backup " + checksums.get(BackupFiles.CATALOG);
  }

  @Override
  void copyObjects(Destination destination) {
    SideBySide.forEach(
        objects,
        name ->
            destination.put(
                name.substring(BackupFiles.OBJECTS.length()),
                Files.readAllBytes(files.root().resolve(name))));
  }
}
