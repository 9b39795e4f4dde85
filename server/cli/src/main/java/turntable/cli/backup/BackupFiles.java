package turntable.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import turntable.control.backup.LocalFolder;
import turntable.control.backup.SideBySide;

/**
 * A backup's directory, in which every file has a checksum. docs/formats/backup.md gives the
 * layout.
 */
record BackupFiles(Path root) {
  static final String INFO = "backup.json";
  static final String CATALOG = "catalog";
  static final String OBJECTS = "objects/";
  static final String SUMS = "SHA256SUMS";

  interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Returns the checksum once the file is on the disk. */
  String write(String name, Contents contents) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    MessageDigest digest = sha256();
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      OutputStream out =
          new BufferedOutputStream(
              new DigestOutputStream(Channels.newOutputStream(channel), digest));
      contents.writeTo(out);
      out.flush();
      channel.force(true);
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  String checksumOf(String name) throws IOException {
    MessageDigest digest = sha256();
    try (InputStream in = new DigestInputStream(Files.newInputStream(root.resolve(name)), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Publishes the checksums, which is what marks the backup as finished. */
  void finish(Map<String, String> checksums) throws IOException {
    String draft = SUMS + ".unfinished";
    write(
        draft,
        out -> {
          for (Map.Entry<String, String> each : checksums.entrySet()) {
            out.write((each.getValue() + "  " + each.getKey() + "\n").getBytes(UTF_8));
          }
        });
    try (Stream<Path> all = Files.walk(root)) {
      SideBySide.forEach(all.filter(Files::isDirectory).toList(), LocalFolder::sync);
    }
    LocalFolder.publish(root.resolve(draft), root.resolve(SUMS));
    LocalFolder.sync(Objects.requireNonNullElse(root.toAbsolutePath().getParent(), root));
  }

  static boolean isVacant(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return true;
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.findAny().isEmpty();
    }
  }

  private static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
