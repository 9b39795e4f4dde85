package turntable.kernel;

import java.nio.file.Path;

/** The memory, scratch disk and spare threads that all the queries on one node share. */
public final class Resources implements AutoCloseable {
  private final long memoryBytes;
  private final Path spillDirectory;
  private final int threads;

  /**
   * @param memoryBytes what sorts, joins and aggregates may hold together before they spill
   * @param threads how many threads may help large queries; with 0, each runs on its caller's
   *     thread alone
   */
  public Resources(long memoryBytes, Path spillDirectory, int threads) {
    this.memoryBytes = memoryBytes;
    this.spillDirectory = spillDirectory;
    this.threads = threads;
  }

  /** A quarter of the heap, and helpers for half of the cores. */
  public static Resources ofMachine(Path spillDirectory) {
    Runtime runtime = Runtime.getRuntime();
    return new Resources(
        runtime.maxMemory() / 4, spillDirectory, runtime.availableProcessors() / 2);
  }

  /** No threads, so it needs no closing. It spills to the system's temporary directory. */
  public static Resources serial() {
    return new Resources(
        Runtime.getRuntime().maxMemory() / 4, Path.of(System.getProperty("java.io.tmpdir")), 0);
  }

  public long memoryBytes() {
    return memoryBytes;
  }

  public Path spillDirectory() {
    return spillDirectory;
  }

  public int threads() {
    return threads;
  }

  @Override
  public void close() {}
}
