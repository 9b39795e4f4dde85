package turntable.proxy.drift;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;

/**
 * Before a migration's first wave, repeats some statements on engine B and drops the answers. B
 * then meets its first clients with its code compiled and the busiest tables and plans cached.
 */
final class Rehearsal {
  /** So few at once that a fleet near its limit is not pushed over it. */
  private static final int MAX_AT_ONCE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** The request lapses unless the controller keeps making it. */
  private static final Duration LAPSE = Duration.ofSeconds(1);

  private static final long MAX_MICROS = 50_000;

  /** Repeating every read would double this proxy's messages, and slow its clients' statements. */
  private static final int READS_PER_REPEAT = 3;

  private final AtomicLong offeredReads = new AtomicLong();
  private final Dispatcher dispatcher;
  private final Meter meter;
  private final Semaphore places = new Semaphore(MAX_AT_ONCE);
  private volatile @Nullable Deadline askedUntil;

  Rehearsal(Dispatcher dispatcher, Meter meter) {
    this.dispatcher = dispatcher;
    this.meter = meter;
  }

  void ask(boolean wanted) {
    askedUntil = wanted ? Deadline.after(LAPSE) : null;
  }

  /** Whether it could take up an offer now. */
  boolean isOpen() {
    Deadline until = askedUntil;
    return until != null && !until.passed() && places.availablePermits() > 0;
  }

  /** Offers a statement that has just taken {@code micros} on engine A. */
  void offer(Statement statement, Invocation invocation, ReadPoint point, long micros) {
    Deadline until = askedUntil;
    if (until != null
        && (statement.target() != null || offeredReads.getAndIncrement() % READS_PER_REPEAT == 0)
        && !until.passed()
        && suits(statement, invocation, point, micros)
        && places.tryAcquire()) {
      Thread.startVirtualThread(() -> repeat(statement, invocation, point));
    }
  }

  /** Whether it is short, and can be repeated with no effect. */
  static boolean suits(Statement statement, Invocation invocation, ReadPoint point, long micros) {
    return micros < MAX_MICROS
        && statement.bound().volatility() != ScalarFunction.Volatility.VOLATILE
        && Shadow.repeatable(statement, invocation, point);
  }

  static void runOn(
      Engine engine,
      Dispatcher dispatcher,
      Statement statement,
      Invocation invocation,
      ReadPoint point) {
    List<Boolean> binary = statement.target() != null ? List.of() : invocation.binary();
    try (TimeBox box = new TimeBox(Shadow.LEAST_ON_B)) {
      dispatcher
          .dryRun(statement, Shadow.on(engine, invocation, binary, box.cancellation()), point)
          .close();
    }
  }

  private void repeat(Statement statement, Invocation invocation, ReadPoint point) {
    try {
      runOn(Engine.B, dispatcher, statement, invocation, point);
      meter.rehearsed();
    } catch (SqlException e) {
      meter.failed(Engine.B, e);
    } catch (RpcException | RerunException _) {
      // No client waits for it.
    } finally {
      places.release();
    }
  }
}
