package turntable.kernel;

import java.nio.file.Path;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.memory.WorkMemory;

/** The memory, scratch disk and spare threads that all the queries on one node share. */
public final class Resources implements AutoCloseable {
  /** With less, an operator would spill nearly every batch. */
  private static final long LEAST_OPERATOR_BYTES = 1 << 20;

  /** More streams than threads even out streams of unequal cost. */
  private static final int STREAMS_PER_THREAD = 3;

  /** A helper has batches in flight, and each of its streams has operators of its own. */
  private static final long BYTES_PER_HELPER = 32 << 20;

  private static final long MIN_VECTOR_BYTES = 16 << 20;

  /** All the threads of a query together must have room for this many columns each. */
  private static final int VECTORS_PER_THREAD = 6;

  private static final int IDLE_SECONDS = 30;

  private static final ScopedValue<Boolean> ALONE = ScopedValue.newInstance();

  private final ScratchDisk disk;
  private final int threads;
  private final MemoryAccount memory;
  private final ThreadPoolExecutor helpers;

  /**
   * @param memoryBytes what sorts, joins and aggregates may hold together
   * @param threads how many threads may help large queries; with 0, each runs on its caller's
   *     thread alone
   */
  public Resources(long memoryBytes, Path spillDirectory, int threads) {
    this(new MemoryAccount(memoryBytes), spillDirectory, threads);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Only the latency of short statements depends on it.
  private Resources(MemoryAccount memory, Path spillDirectory, int threads) {
    this.memory = memory;
    this.disk = new ScratchDisk(spillDirectory);
    this.threads = threads;
    // No queue: a query that finds no free helper does the work itself, and never waits for another
    // query.
    this.helpers =
        new ThreadPoolExecutor(
            0,
            Math.max(threads, 1),
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform()
                .daemon()
                .priority(Thread.MIN_PRIORITY)
                .name("query-helper-", 0)
                .factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** The node's memory account, and helpers for half of the cores if it has room for them. */
  public static Resources ofMachine(Path spillDirectory) {
    MemoryAccount memory = MemoryAccount.ofHeap();
    long threads =
        Math.min(
            Runtime.getRuntime().availableProcessors() / 2, memory.capacity() / BYTES_PER_HELPER);
    return new Resources(memory, spillDirectory, (int) threads);
  }

  /** No threads, so it needs no closing. It spills to the system's temporary directory. */
  public static Resources serial() {
    return new Resources(MemoryAccount.ofHeap(), Path.of(System.getProperty("java.io.tmpdir")), 0);
  }

  /** As {@link #serial}, but a statement stops waiting for a disk that hangs. */
  public static Resources ofProxy() {
    Resources resources = serial();
    resources.disk.callApart();
    return resources;
  }

  public ScratchDisk disk() {
    return disk;
  }

  public long memoryBytes() {
    return memory.largestCharge();
  }

  public int threads() {
    return threads;
  }

  /** Into how many streams a query of the calling thread should divide its rows. */
  public int maxStreams() {
    return threads == 0 || ALONE.isBound() ? 1 : (threads + 1) * STREAMS_PER_THREAD;
  }

  /**
   * The most that one computed column of a batch may take. Beyond it rows are computed singly, or
   * the query fails.
   */
  public long maxVectorBytes() {
    long alone = Math.max(MIN_VECTOR_BYTES, memory.capacity() / 16);
    long share = memory.capacity() / (threads + 1) / VECTORS_PER_THREAD;
    return threads == 0 ? alone : Math.clamp(share, LEAST_OPERATOR_BYTES, alone);
  }

  public long leastOperatorBytes() {
    return Math.min(LEAST_OPERATOR_BYTES, memory.capacity() / 16);
  }

  /** The memory that running queries hold. */
  public long reservedBytes() {
    return memory.used();
  }

  public MemoryAccount memory() {
    return memory;
  }

  /** Runs the work on a helper thread if one is free, and otherwise not at all. */
  public void offer(Runnable work) {
    if (!ALONE.isBound()) {
      WorkMemory statement = WorkMemory.current();
      helpers.execute(statement == null ? work : () -> statement.during(work));
    }
  }

  /**
   * Keeps the work's queries on the calling thread, whose processor time is then all that they
   * cost.
   */
  public static <T> T withoutHelpers(Supplier<T> work) {
    return ScopedValue.where(ALONE, true).call(work::get);
  }

  @Override
  public void close() {
    helpers.shutdown();
    disk.retire();
  }
}
