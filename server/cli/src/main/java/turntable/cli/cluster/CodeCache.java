package turntable.cli.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * An ahead-of-time cache of the JDK's: the classes and profiles of a rehearsal, which a process
 * then need not load or gather. A JVM ignores one that fits neither it nor the libraries.
 */
public enum CodeCache {
  /** For references of 32 bits. */
  NARROW,

  /** For ZGC, and for heaps that narrow references cannot span. */
  WIDE;

  /** The system property that names the folder with this JDK's caches. The launcher sets it. */
  private static final String FOLDER = "turntable.caches";

  private static final int MOST_NARROW_MB = 32_000;

  static CodeCache of(Collector collector, int heapMb) {
    return collector == Collector.CONCURRENT || heapMb > MOST_NARROW_MB ? WIDE : NARROW;
  }

  public Optional<Path> file() {
    return Optional.ofNullable(System.getProperty(FOLDER))
        .map(folder -> Path.of(folder, name().toLowerCase(Locale.ROOT) + ".aot"));
  }

  /** For a JVM that is to use it, and may start others. */
  List<String> options() {
    return file()
        .filter(Files::exists)
        .map(file -> List.of("-XX:AOTCache=" + file, "-D" + FOLDER + "=" + file.getParent()))
        .orElse(List.of());
  }

  /** For a JVM that is to write it as it exits. */
  List<String> optionsToMake(Path output) {
    return List.of(this == WIDE ? "-XX:+UseZGC" : "-XX:+UseG1GC", "-XX:AOTCacheOutput=" + output);
  }
}
