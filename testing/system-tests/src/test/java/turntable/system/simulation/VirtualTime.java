package turntable.system.simulation;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.platform.commons.support.AnnotationSupport;
import turntable.catalog.simulation.World;

/** Runs each method of a test on a simulated thread. One world serves all classes of the JVM. */
final class VirtualTime implements InvocationInterceptor {
  private static final Duration STEP = Duration.ofMillis(1);

  /** Ends a method that hangs, as JUnit's limit would in real time. */
  private static final Duration LONGEST = Duration.ofMinutes(20);

  private static final World WORLD = new World(Long.getLong("simulation.first", 0));
  private static final Threads THREADS = new Threads(WORLD, Weather.RACING);
  private static final Threads.Group PROCESS = THREADS.new Group("tests");
  private static final Wires WIRES = new Wires(WORLD, Weather.RACING);

  private static final Semaphore FREE = new Semaphore(1);
  private static final ScopedValue<Boolean> DRIVING = ScopedValue.newInstance();

  /** Fails once the world can no longer be trusted. So does every later method. */
  private static final CompletableFuture<Void> SPOILED = new CompletableFuture<>();

  static {
    Hooks.install(new BesideRealThreads());
  }

  static Wired newNetwork() {
    return new Wired(WIRES, PROCESS);
  }

  /** Fails the test, which might otherwise pass without having tried what it is about. */
  static void refuse(String what) {
    SPOILED.completeExceptionally(
        new IllegalStateException(
            what + " needs real time, so take @InVirtualTime off this class"));
  }

  @Override
  public <T> T interceptTestClassConstructor(
      Invocation<T> call, ReflectiveInvocationContext<Constructor<T>> what, ExtensionContext test)
      throws Throwable {
    if (!AnnotationSupport.findAnnotatedFields(test.getRequiredTestClass(), AutoClose.class)
        .isEmpty()) {
      throw new IllegalStateException("JUnit would run @AutoClose on a real thread; use @AfterAll");
    }
    THREADS.setStallsInRareCode(
        test.getRequiredTestClass().isAnnotationPresent(StallsInRareCode.class));
    return simulate(call);
  }

  @Override
  public void interceptBeforeAllMethod(
      Invocation<Void> call, ReflectiveInvocationContext<Method> what, ExtensionContext test)
      throws Throwable {
    simulate(call);
  }

  @Override
  public void interceptBeforeEachMethod(
      Invocation<Void> call, ReflectiveInvocationContext<Method> what, ExtensionContext test)
      throws Throwable {
    simulate(call);
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> call, ReflectiveInvocationContext<Method> what, ExtensionContext test)
      throws Throwable {
    simulate(call);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> call, ReflectiveInvocationContext<Method> what, ExtensionContext test)
      throws Throwable {
    simulate(call);
  }

  @Override
  public void interceptAfterEachMethod(
      Invocation<Void> call, ReflectiveInvocationContext<Method> what, ExtensionContext test)
      throws Throwable {
    simulate(call);
  }

  @Override
  public void interceptAfterAllMethod(
      Invocation<Void> call, ReflectiveInvocationContext<Method> what, ExtensionContext test)
      throws Throwable {
    simulate(call);
  }

  private static <T> T simulate(Invocation<T> call) throws Throwable {
    if (!FREE.tryAcquire()) {
      throw new IllegalStateException("an earlier method never gave way, so time stands still");
    }
    CompletableFuture<T> outcome = new CompletableFuture<>();
    PROCESS.start(() -> {
      try {
        outcome.complete(call.proceed());
      } catch (Throwable failure) {
        outcome.completeExceptionally(failure);
      }
    });
    try {
      return ScopedValue.where(DRIVING, true).call(() -> runUntil(outcome));
    } catch (ExecutionException wrapped) {
      throw wrapped.getCause();
    } finally {
      FREE.release();
    }
  }

  private static <T> T runUntil(Future<T> outcome) throws Exception {
    long end = WORLD.now() + LONGEST.toNanos();
    while (!outcome.isDone() && !SPOILED.isDone()) {
      if (WORLD.now() > end || Thread.interrupted()) {
        throw new TimeoutException(String.join("\n", PROCESS.stacks()));
      }
      WORLD.runFor(STEP);
    }
    SPOILED.getNow(null);
    return outcome.get();
  }

  /** JUnit and Surefire have threads of their own, which keep the real clock. */
  private static final class BesideRealThreads implements Hooks.Host {
    private static boolean isSimulated() {
      return Thread.currentThread().isVirtual() || DRIVING.isBound();
    }

    @Override
    public long now() {
      return isSimulated() ? THREADS.now() : System.nanoTime();
    }

    @Override
    public long random() {
      return isSimulated() ? THREADS.random() : System.nanoTime();
    }

    @Override
    public Executor schedulerOf(Thread thread) {
      Executor simulated = THREADS.schedulerOf(thread);
      return turn -> {
        if (isSimulated()) {
          simulated.execute(turn);
        } else {
          refuse("the real thread " + Thread.currentThread().getName());
        }
      };
    }

    @Override
    public Future<?> schedule(Runnable task, long nanos) {
      return THREADS.schedule(task, nanos);
    }

    @Override
    public boolean preempts(int site) {
      return THREADS.preempts(site);
    }
  }
}
