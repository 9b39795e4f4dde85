package turntable.blob;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Hard links to what a blob disk held when it was taken for the cluster's own. */
public record UnprovenFiles(Path disk) {
  Path directory() {
    return disk.resolve("unproven");
  }

  public boolean exist() {
    return Files.exists(directory());
  }

  /** Lets go of those that are proven, and keeps the rest aside. Returns where, if any are left. */
  public Optional<Path> sortOut(Function<List<String>, Set<String>> proven) throws IOException {
    ObjectDirectory links = new ObjectDirectory(directory());
    proven.apply(links.list("", Integer.MAX_VALUE)).forEach(links::delete);
    Optional<Path> aside =
        links.list("", 1).stream().findAny().map(_ -> disk.resolve(IdleDisk.ASIDE));
    if (aside.isPresent()) {
      links.linkAllInto(aside.get());
    }
    try (Stream<Path> all = Files.walk(directory())) {
      for (Path each : all.toList().reversed()) {
        Files.delete(each);
      }
    }
    return aside;
  }
}
