package turntable.system.operations;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** The zip files that hold stored clusters. */
final class Archives {
  private Archives() {}

  static void unpack(Path archive, Path directory) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copyFiles(zip.getPath("/"), directory);
    }
  }

  static void pack(Path directory, Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
      copyFiles(directory, zip.getPath("/"));
    }
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = to.resolve(from.relativize(file).toString());
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }
    }
  }
}
