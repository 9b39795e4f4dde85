package turntable.spark.engine;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.classic.SparkSession;
import turntable.engine.run.AgainException;
import turntable.engineapi.Reply;
import turntable.kernel.Resources;
import turntable.net.Transport;
import turntable.sql.memory.Futures;

/**
 * The Spark session, and the threads that call it. Spark neither gives way nor suits the small
 * stacks of virtual threads, so callers only wait.
 */
final class Driver implements AutoCloseable {
  /**
   * Queries that plan or run at once. More than there are cores, so that a few long ones hold up no
   * others.
   */
  static final int CONCURRENT_QUERIES = 32;

  /** Catalyst recurses over deep plans. */
  private static final long STACK_BYTES = 64 << 20;

  private static final long CANCEL_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  private final Path scratch;
  private final Resources resources;
  private final ExecutorService threads;
  private final SparkSession session;
  private final InlineTasks inline;

  Driver(Path directory) {
    scratch = directory.resolve("spark");
    // What a killed node left behind.
    FileUtils.deleteQuietly(scratch.toFile());
    resources = new Resources(Runtime.getRuntime().maxMemory() / 10, scratch, 0);
    ThreadFactory factory =
        Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name("spark-driver-", 1).factory();
    threads =
        Executors.newFixedThreadPool(
            CONCURRENT_QUERIES,
            work -> {
              Thread thread = factory.newThread(work);
              thread.setContextClassLoader(Driver.class.getClassLoader());
              return thread;
            });
    session =
        Transport.await(CompletableFuture.supplyAsync(() -> Sessions.start(scratch), threads));
    inline = new InlineTasks(context());
  }

  /** For rows that wait to be read. */
  Resources resources() {
    return resources;
  }

  InlineTasks inline() {
    return inline;
  }

  SparkContext context() {
    return session.sparkContext();
  }

  /**
   * Does the work on one of the threads, and calls {@code whileWaiting} now and then, which may
   * throw.
   */
  <T> T call(Function<SparkSession, T> work, Runnable whileWaiting) {
    CompletableFuture<T> done;
    try {
      done =
          CompletableFuture.supplyAsync(
              () -> session.withActive(() -> work.apply(session)), threads);
    } catch (RejectedExecutionException _) {
      throw new AgainException(Reply.Why.UNAVAILABLE);
    }
    while (!Futures.awaitFor(done, CANCEL_CHECK_NANOS)) {
      whileWaiting.run();
    }
    try {
      return done.join();
    } catch (CompletionException failure) {
      throw context().isStopped()
          ? new AgainException(Reply.Why.UNAVAILABLE)
          : SparkErrors.translate(requireNonNull(failure.getCause()));
    }
  }

  @Override
  public void close() {
    threads.shutdown();
    session.stop();
    resources.close();
    FileUtils.deleteQuietly(scratch.toFile());
  }
}
