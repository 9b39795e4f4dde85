package turntable.system.simulation;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * What the JDK and the product call in place of the clock, the schedulers and the sources of
 * chance. It is on the boot class path, so it knows only the JDK.
 */
public final class Hooks {
  /** Stands in for that class's method of the same name, and takes any receiver first. */
  @Retention(RetentionPolicy.RUNTIME)
  public @interface Replaces {
    String value();
  }

  public interface Host {
    long now();

    long random();

    Executor schedulerOf(Thread thread);

    Future<?> schedule(Runnable task, long nanos);

    /** {@code site} numbers the place in the code. */
    boolean preempts(int site);
  }

  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long SPIN_NANOS = 10_000;
  private static final long SYNC_NANOS = 500_000;
  private static final String PLATFORM = "java/lang/Thread$Builder$OfPlatform";
  private static final String FUTURE = "java/util/concurrent/CompletableFuture";

  /** Static, since a call of System.nanoTime has nothing else to go by. */
  @SuppressWarnings("NonFinalStaticField")
  private static Host host;

  private Hooks() {}

  public static void install(Host next) {
    host = next;
  }

  @Replaces("java/lang/System")
  public static long nanoTime() {
    return host == null ? System.nanoTime() : host.now();
  }

  @Replaces("java/lang/System")
  public static long currentTimeMillis() {
    return START_MILLIS + nanoTime() / 1_000_000;
  }

  @Replaces("java/lang/management/ThreadMXBean")
  public static long getCurrentThreadCpuTime(Object clocks) {
    return nanoTime();
  }

  @Replaces("java/time/Instant")
  public static Instant now() {
    return Instant.ofEpochMilli(currentTimeMillis());
  }

  @Replaces("java/time/InstantSource")
  public static InstantSource system() {
    return Hooks::now;
  }

  @Replaces("java/util/concurrent/ThreadLocalRandom")
  public static long nextSeed(Object generator) {
    return host == null ? System.nanoTime() : host.random();
  }

  @Replaces("java/security/SecureRandom")
  public static long nextLong(SecureRandom generator) {
    return host.random();
  }

  @Replaces("java/util/Collections")
  public static void shuffle(List<?> list) {
    Collections.shuffle(list, new SplittableRandom(host.random()));
  }

  @Replaces("java/util/UUID")
  public static UUID randomUUID() {
    return new UUID(host.random(), host.random());
  }

  @Replaces("java/lang/VirtualThread")
  public static Future<?> schedule(Thread thread, Runnable task, long delay, TimeUnit unit) {
    return host.schedule(task, unit.toNanos(delay));
  }

  /**
   * The JDK wakes threads that wait for a monitor from a real thread. The host retries them
   * instead.
   */
  @Replaces("java/lang/VirtualThread")
  public static void unblock(Thread thread) {}

  /** Time stands still while a thread runs, so a spin would never end. */
  @Replaces("java/lang/Thread")
  public static void onSpinWait() {
    if (Thread.currentThread().isVirtual()) {
      LockSupport.parkNanos(SPIN_NANOS);
    }
  }

  @Replaces(PLATFORM)
  public static ThreadFactory factory(Thread.Builder builder) {
    return Thread.ofVirtual().factory();
  }

  @Replaces(PLATFORM)
  public static Thread unstarted(Thread.Builder builder, Runnable task) {
    return Thread.ofVirtual().unstarted(task);
  }

  @Replaces(PLATFORM)
  public static Thread start(Thread.Builder builder, Runnable task) {
    return Thread.startVirtualThread(task);
  }

  @Replaces(FUTURE)
  public static Executor delayedExecutor(long delay, TimeUnit unit) {
    return task ->
        Thread.startVirtualThread(() -> {
          LockSupport.parkNanos(unit.toNanos(delay));
          task.run();
        });
  }

  @Replaces(FUTURE)
  public static <T> CompletableFuture<T> orTimeout(
      CompletableFuture<T> future, long delay, TimeUnit unit) {
    delayedExecutor(delay, unit)
        .execute(() -> future.completeExceptionally(new TimeoutException()));
    return future;
  }

  @Replaces(FUTURE)
  public static <T> CompletableFuture<T> completeOnTimeout(
      CompletableFuture<T> future, T value, long delay, TimeUnit unit) {
    delayedExecutor(delay, unit).execute(() -> future.complete(value));
    return future;
  }

  @Replaces(FUTURE)
  public static CompletableFuture<Void> runAsync(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  @Replaces(FUTURE)
  public static <T> CompletableFuture<T> supplyAsync(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  @Replaces("java/util/concurrent/Executors")
  public static ThreadFactory defaultThreadFactory() {
    return Thread.currentThread().isVirtual()
        ? Thread.ofVirtual().factory()
        : Executors.defaultThreadFactory();
  }

  /** No simulated power cut reaches a real file, so a sync only takes its time. */
  @Replaces("java/nio/channels/FileChannel")
  public static void force(Object file, boolean metadata) {
    LockSupport.parkNanos(SYNC_NANOS);
  }

  @Replaces("com/sun/management/OperatingSystemMXBean")
  public static double getCpuLoad(Object system) {
    return 0;
  }

  /** Clients reach a proxy through pipes. */
  @Replaces("turntable/proxy/wire/Listener")
  public static int listen(Object listener, String host, int port, boolean shared) {
    return port;
  }

  public static Executor schedulerOf(Thread thread) {
    return host.schedulerOf(thread);
  }

  @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, yielding is the way to requeue.
  public static void mayPreempt(int site) {
    if (Thread.currentThread().isVirtual() && host.preempts(site)) {
      Thread.yield();
    }
  }
}
