package turntable.bench.faults.inject;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to the data directory of a stopped node. */
public final class Disks {
  private Disks() {}

  public static void delete(Path directory) throws IOException {
    for (Path path : tree(directory).reversed()) {
      Files.delete(path);
    }
  }

  public static void copy(Path from, Path to) throws IOException {
    for (Path path : tree(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /**
   * Changes a byte, zeroes a block or cuts off the end, in the largest file and about a third of
   * the others.
   */
  static void corrupt(Path directory, RandomGenerator random) throws IOException {
    List<Path> files =
        tree(directory).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
            .sorted(Comparator.comparingLong(path -> -path.toFile().length()))
            .toList();
    for (int i = 0; i < files.size(); i += random.nextInt(1, 6)) {
      try (RandomAccessFile file = new RandomAccessFile(files.get(i).toFile(), "rw")) {
        // A log may end in space that is not used yet, so the start is favoured.
        long at = random.nextLong(random.nextLong(file.length()) + 1);
        file.seek(at);
        switch (random.nextInt(3)) {
          case 0 -> {
            int old = file.read();
            file.seek(at);
            file.write(old ^ 0x10);
          }
          case 1 -> file.write(new byte[(int) Math.min(4096, file.length() - at)]);
          default -> file.setLength(at);
        }
      }
    }
  }

  private static List<Path> tree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
