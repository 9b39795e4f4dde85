package turntable.spark.engine;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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
public final class Driver implements AutoCloseable {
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
  private final Supplier<SparkSession> starter;
  private volatile SparkSession session;
  private final InlineTasks inline;

  static Driver local(Path directory) {
    return new Driver(directory, Sessions::local);
  }

  /** {@code started} is told of each new context. */
  public static Driver ofCluster(
      Path directory, Map<String, String> settings, Consumer<SparkContext> started) {
    return new Driver(
        directory,
        scratch -> {
          SparkSession session = Sessions.onCluster(scratch, settings);
          started.accept(session.sparkContext());
          return session;
        });
  }

  private Driver(Path directory, Function<Path, SparkSession> sessions) {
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
    starter =
        () ->
            Transport.await(CompletableFuture.supplyAsync(() -> sessions.apply(scratch), threads));
    session = starter.get();
    inline = new InlineTasks(context());
  }

  /** For a cluster's driver. The queries under way fail with AgainException. */
  public void restart() {
    session.stop();
    session = starter.get();
  }

  /** For rows that wait to be read. */
  public Resources resources() {
    return resources;
  }

  InlineTasks inline() {
    return inline;
  }

  public SparkContext context() {
    return session.sparkContext();
  }

  /**
   * Does the work on one of the threads, and calls {@code whileWaiting} now and then, which may
   * throw.
   */
  <T> T call(Function<SparkSession, T> work, Runnable whileWaiting) {
    SparkSession used = session;
    CompletableFuture<T> done;
    try {
      done = CompletableFuture.supplyAsync(() -> used.withActive(() -> work.apply(used)), threads);
    } catch (RejectedExecutionException _) {
      throw new AgainException(Reply.Why.UNAVAILABLE);
    }
    while (!Futures.awaitFor(done, CANCEL_CHECK_NANOS)) {
      whileWaiting.run();
    }
    try {
      return done.join();
    } catch (CompletionException failure) {
      throw used.sparkContext().isStopped()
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
