package turntable.system.sql;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;

/** Runs tasks side by side, each with a {@link ThreeWays} of its own. */
final class Sessions {
  @FunctionalInterface
  interface Task {
    void run(ThreeWays ways) throws Exception;
  }

  private Sessions() {}

  /**
   * Each embedded node sizes its caches for the whole heap, so an endless stream of new statements
   * would overfill it. A long run therefore gets a new cluster after every {@code tasksPerCluster}
   * tasks.
   */
  static void run(
      List<Task> tasks, int threads, int tasksPerCluster, Path directory, Runnable progress)
      throws Exception {
    try (Postgres postgres = new Postgres()) {
      for (int from = 0; from < tasks.size(); from += tasksPerCluster) {
        try (Server own =
            tasks.size() > tasksPerCluster
                ? new EmbeddedCluster(Files.createTempDirectory(directory, "cluster"))
                : null) {
          run(
              tasks.subList(from, Math.min(tasks.size(), from + tasksPerCluster)),
              threads,
              postgres,
              own != null ? own : EmbeddedCluster.shared());
        }
        progress.run();
      }
    }
  }

  static void run(List<Task> tasks, int threads, Server postgres, Server cluster) throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<Callable<Task>> calls =
          tasks.stream()
              .<Callable<Task>>map(task ->
                  () -> {
                    try (ThreeWays ways = new ThreeWays(postgres, cluster)) {
                      task.run(ways);
                    }
                    return task;
                  })
              .toList();
      for (Future<Task> done : pool.invokeAll(calls)) {
        done.get();
      }
    }
  }
}
