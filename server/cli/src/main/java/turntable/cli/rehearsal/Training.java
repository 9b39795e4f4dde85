package turntable.cli.rehearsal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import turntable.cli.cluster.CodeCache;
import turntable.cli.cluster.NodeLauncher;

/** Makes each {@link CodeCache} from a rehearsal in which the director plays every role. */
public final class Training {
  private static final int SECONDS = 6;
  private static final Duration LONGEST = Duration.ofMinutes(5);

  private final Path target;
  private final Path work;
  private final Process process;

  private Training(CodeCache cache) throws IOException {
    target =
        cache.file().orElseThrow(() -> new IllegalStateException("run this through ./turntable"));
    work = Files.createTempDirectory(Files.createDirectories(target.getParent()), "training");
    process =
        new ProcessBuilder(NodeLauncher.trainer(cache, work.resolve("cache"), work, SECONDS))
            .redirectErrorStream(true)
            .redirectOutput(work.resolve("log").toFile())
            .start();
  }

  public static void makeCaches() throws IOException, InterruptedException {
    List<Training> runs = new ArrayList<>();
    for (CodeCache cache : CodeCache.values()) {
      runs.add(new Training(cache));
    }
    for (Training run : runs) {
      run.finish();
    }
  }

  /** A JVM trusts a cache's contents, so one gets its name only once it is whole and synced. */
  private void finish() throws IOException, InterruptedException {
    Path made = work.resolve("cache");
    if (!process.waitFor(LONGEST) || process.exitValue() != 0 || !Files.exists(made)) {
      throw new IllegalStateException(
          "could not make %s, so nodes will start more slowly; see %s"
              .formatted(target, work.resolve("log")));
    }
    try (FileChannel file = FileChannel.open(made)) {
      file.force(true);
    }
    Files.move(made, target, StandardCopyOption.ATOMIC_MOVE);
    Stage.delete(work.toFile());
  }
}
