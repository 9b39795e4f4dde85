package turntable.proxy.drift;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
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
 * During a migration, repeats some of engine A's statements on B and drops the answers. B then
 * meets its clients with its code compiled and their plans cached.
 */
final class Rehearsal {
  /** So few at once that a fleet near its limit is not pushed over it. */
  private static final int MAX_AT_ONCE =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** The request lapses unless the controller keeps making it. */
  private static final Duration LAPSE = Duration.ofSeconds(1);

  /** A request that comes later than this after the last one is for another move. */
  private static final Duration BETWEEN_MOVES = Duration.ofSeconds(30);

  /** Traffic that has not warmed B's code by then never will. */
  private static final Duration LONGEST_WARMING = Duration.ofSeconds(60);

  private static final long MAX_MICROS = 50_000;

  /** Repeating every read would double this proxy's messages, and slow its clients' statements. */
  private static final int READS_PER_REPEAT = 3;

  private record Request(Ramp ramp, Deadline warming, Deadline lapse) {}

  private final AtomicLong offeredReads = new AtomicLong();
  private final Catalog catalog;
  private final Dispatcher dispatcher;
  private final Meter meter;
  private final Semaphore places = new Semaphore(MAX_AT_ONCE);
  private volatile @Nullable Request request;

  /** Guarded by this. It outlasts a hold, after which the rehearsal goes on where it was. */
  private @Nullable Request last;

  private Deadline sameMove = Deadline.after(Duration.ZERO);

  Rehearsal(Catalog catalog, Dispatcher dispatcher, Meter meter) {
    this.catalog = catalog;
    this.dispatcher = dispatcher;
    this.meter = meter;
  }

  synchronized void ask(boolean wanted) {
    if (wanted) {
      Deadline lapse = Deadline.after(LAPSE);
      last =
          last == null || sameMove.passed()
              ? new Request(newRamp(), Deadline.after(LONGEST_WARMING), lapse)
              : new Request(last.ramp, last.warming, lapse);
      sameMove = Deadline.after(BETWEEN_MOVES);
    }
    request = wanted ? last : null;
  }

  private Ramp newRamp() {
    Fleet fleet = catalog.fleet();
    double nodes = Math.max(1, fleet.withRole(Member.Role.ENGINE_B).size());
    return new Ramp(
        nodes / Math.max(1, fleet.withRole(Member.Role.PROXY).size()), System.nanoTime());
  }

  /** Whether to offer a statement that has just run on engine A. */
  boolean wants(Statement statement, BooleanSupplier isNewToB) {
    Request asked = request;
    if (asked == null || asked.lapse.passed() || places.availablePermits() == 0) {
      return false;
    }
    boolean newPlan = isNewToB.getAsBoolean();
    return asked.ramp.hasTurn(newPlan, System.nanoTime())
        && (newPlan || (!asked.warming.passed() && isSampled(statement)));
  }

  private boolean isSampled(Statement statement) {
    return statement.target() != null || offeredReads.getAndIncrement() % READS_PER_REPEAT == 0;
  }

  /** Offers a statement that has just taken {@code micros} on engine A. */
  void offer(Statement statement, Invocation invocation, ReadPoint point, long micros) {
    Request asked = request;
    if (asked != null
        && !Shapes.isLong(statement)
        && suits(statement, invocation, point, micros)
        && places.tryAcquire()) {
      asked.ramp.take(System.nanoTime());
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
