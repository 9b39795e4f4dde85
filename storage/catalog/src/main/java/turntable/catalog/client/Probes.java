package turntable.catalog.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Scheduler;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * Asks nodes whether they are there, one question at a time each, and remembers who has been
 * silent.
 */
final class Probes {
  /**
   * Longer than a busy node takes, and short enough to find another way before the fleet drops us.
   */
  static final Duration PATIENCE = Duration.ofMillis(400).plus(TimeLimits.PAUSE);

  private static final Duration MAX_WAIT = Duration.ofSeconds(1);

  private final Transport transport;
  private final Scheduler scheduler;
  private final Duration spacing;

  // Guarded by this.
  private final Map<Address, Deadline> nextQuestion = new HashMap<>();
  private final Map<Address, Deadline> silentAt = new HashMap<>();

  /** {@code spacing} is the least time between an answer and the next question to the same node. */
  Probes(Transport transport, Scheduler scheduler, Duration spacing) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.spacing = spacing;
  }

  /** The node counts as silent after a while, unless {@link #heard} is called. */
  <R> void ask(
      Address node,
      Method<Method.Nothing, R> question,
      BiConsumer<@Nullable R, @Nullable Throwable> then) {
    synchronized (this) {
      Deadline next = nextQuestion.get(node);
      if (next != null && !scheduler.passed(next)) {
        return;
      }
      nextQuestion.put(node, scheduler.after(MAX_WAIT.multipliedBy(2)));
      silentAt.putIfAbsent(node, scheduler.after(PATIENCE));
    }
    var _ =
        transport
            .call(node, question, Method.NOTHING, scheduler.after(MAX_WAIT))
            .whenComplete((answer, failure) -> {
              synchronized (this) {
                nextQuestion.put(node, scheduler.after(spacing));
              }
              then.accept(answer, failure);
            });
  }

  synchronized void heard(Address node) {
    silentAt.remove(node);
  }

  /** For a node whose port is closed, or that says it is of no use. That needs no patience. */
  synchronized void gone(Address node) {
    silentAt.put(node, scheduler.after(Duration.ZERO));
  }

  synchronized boolean isSilent(Address node) {
    Deadline at = silentAt.get(node);
    return at != null && scheduler.passed(at);
  }
}
