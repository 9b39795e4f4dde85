package turntable.engine;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.apply.Preview;
import turntable.engineapi.Request;
import turntable.engineapi.witness.Sample;
import turntable.kernel.Resources;

/**
 * The processor time that this node spends on clients' statements and on drift checks. Neither
 * figure has the network threads, the compiler or the collector in it.
 */
public final class Costs {
  /**
   * Reading a thread's processor clock is a system call, so only one request in 2^this is timed.
   */
  private static final int TIMED_BITS = 4;

  private static final int STATEMENTS_PER_ESTIMATE = 2_000;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A check's result, and what it took. */
  record Priced<T>(T result, long nanos) {}

  private final boolean computesElsewhere;
  private final LongAdder statements = new LongAdder();
  private final LongAdder earlyReads = new LongAdder();
  private final LongAdder discarded = new LongAdder();
  private final LongAdder statementNanos = new LongAdder();
  private final LongAdder sampleNanos = new LongAdder();
  private final LongAdder witnessNanos = new LongAdder();

  /** A virtual thread has no processor clock. Proxies bound how many checks run at once. */
  private final ExecutorService checks =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("check-", 1).factory());

  // Guarded by this object's lock.
  private long statementsBefore;
  private long nanosBefore;
  private double usualMicros;

  Costs(boolean computesElsewhere) {
    this.computesElsewhere = computesElsewhere;
  }

  void countStatement() {
    statements.increment();
  }

  void countRead(boolean early) {
    statements.increment();
    if (early) {
      earlyReads.increment();
    }
  }

  void addStatementNanos(long nanos) {
    statementNanos.add(nanos);
  }

  public long earlyReads() {
    return earlyReads.sum();
  }

  void countDiscarded() {
    discarded.increment();
  }

  /** How many of its {@link #statements} were early reads whose rows went to no client. */
  public long discarded() {
    return discarded.sum();
  }

  /** Where this request's processor time is to be told, if it is one of those timed. */
  @Nullable LongConsumer timerFor(Request request) {
    boolean chosen = (request.id() * GOLDEN_RATIO) >>> (Long.SIZE - TIMED_BITS) == 0;
    return chosen
            && !(request.work() instanceof Request.Read read
                && read.purpose() != Request.Purpose.CLIENT)
        ? nanos -> statementNanos.add(nanos << TIMED_BITS)
        : null;
  }

  CompletableFuture<Sample> sample(Supplier<Preview> work) {
    return price(work, sampleNanos)
        .thenApply(priced -> priced.result().toSample(priced.nanos() / 1_000, usualMicros()));
  }

  <T> CompletableFuture<T> witness(Supplier<T> work) {
    return price(work, witnessNanos).thenApply(Priced::result);
  }

  private <T> CompletableFuture<Priced<T>> price(Supplier<T> work, LongAdder account) {
    return CompletableFuture.supplyAsync(
        () -> {
          long start = clock();
          T result = Resources.withoutHelpers(work);
          long nanos = clock() - start;
          account.add(nanos);
          return new Priced<>(result, nanos);
        },
        checks);
  }

  private long clock() {
    return computesElsewhere ? System.nanoTime() : THREADS.getCurrentThreadCpuTime();
  }

  private synchronized double usualMicros() {
    long count = statements.sum();
    long nanos = statementNanos.sum();
    boolean enough = count - statementsBefore >= STATEMENTS_PER_ESTIMATE;
    if (enough || statementsBefore == 0) {
      usualMicros = (nanos - nanosBefore) / 1e3 / Math.max(1, count - statementsBefore);
    }
    if (enough) {
      statementsBefore = count;
      nanosBefore = nanos;
    }
    return usualMicros;
  }

  public long statements() {
    return statements.sum();
  }

  /** Processor time since the node started, by what it was for. */
  public Map<String, Double> seconds() {
    return Map.of(
        "statements",
        statementNanos.sum() / 1e9,
        "samples",
        sampleNanos.sum() / 1e9,
        "witnesses",
        witnessNanos.sum() / 1e9);
  }

  void close() {
    checks.shutdownNow();
  }
}
