package turntable.net;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of a sampled request goes. Each call that is made under a trace is traced by the
 * node that serves it, and its reply brings that node's steps back. Safe for several threads.
 */
public final class Trace {
  public static final String WORK = "work";
  private static final String OTHER_WAIT = "other wait";

  /** A longer trace is reduced to its steps so far. */
  private static final int MAX_SPANS = 256;

  private static final ScopedValue<Trace> SERVING = ScopedValue.newInstance();

  /** Time that went to one activity. {@code node} is null for the node that holds the step. */
  public record Step(@Nullable Address node, String activity, long nanos) {
    public Step(String activity, long nanos) {
      this(null, activity, nanos);
    }
  }

  /** A turn on a processor has what its thread waited for {@code next}; any other span has null. */
  private record Span(long start, long end, List<Step> steps, @Nullable String next) {}

  private final long start;
  private final List<Span> spans = new ArrayList<>();
  private @Nullable String turnActivity;
  private long turnBegan;

  /** Of the part of the turn that is not yet a span. */
  private long turnStart;

  private long lastTurnEnd;
  private String awaited = OTHER_WAIT;

  public Trace() {
    start = System.nanoTime();
    lastTurnEnd = start;
  }

  /** That of the request which this thread is serving, if it is traced. */
  public static @Nullable Trace current() {
    return SERVING.isBound() ? SERVING.get() : EagerThreads.trace();
  }

  /** Names what this thread is about to wait for. Null ends that. */
  public static void awaiting(@Nullable String what) {
    Trace trace = current();
    if (trace != null) {
      synchronized (trace) {
        trace.awaited = what == null ? OTHER_WAIT : what;
      }
    }
  }

  static @Nullable Trace beingServed() {
    return SERVING.isBound() ? SERVING.get() : null;
  }

  /** The calls that {@code work} makes, and the eager threads that it starts, join this trace. */
  public <T> T during(Supplier<T> work) {
    long began = System.nanoTime();
    beginTurn(WORK, began);
    try {
      return ScopedValue.where(SERVING, this).call(work::get);
    } finally {
      endTurn(began);
    }
  }

  public long nanos() {
    return System.nanoTime() - start;
  }

  /** Notes a wait that has just ended, and the steps that it was made of. */
  synchronized void add(List<Step> steps) {
    long now = System.nanoTime();
    long began = now - steps.stream().mapToLong(Step::nanos).sum();
    String activity = turnActivity;
    // The asker has yet to park, as when it lost its processor. Its turn must not hide the wait.
    if (activity != null && began - turnBegan >= 0) {
      if (began - turnStart > 0) {
        add(turn(activity, began));
      }
      turnStart = now;
    }
    add(new Span(began, now, steps, null));
  }

  /**
   * Notes a wait that began when {@link #nanos} was {@code since}, and has just ended with these
   * steps. The time before them went to {@code first}.
   */
  public void add(long since, String first, List<Step> steps) {
    List<Step> all = new ArrayList<>(steps);
    long known = steps.stream().mapToLong(Step::nanos).sum();
    all.addFirst(new Step(first, Math.max(0, nanos() - since - known)));
    add(all);
  }

  /** For a thread that has stood in a queue since {@code wokenAt}. */
  synchronized void beginTurn(String queue, long wokenAt, String activity, long now) {
    beginTurn(queue, lastTurnEnd - wokenAt > 0 ? lastTurnEnd : wokenAt);
    beginTurn(activity, now);
  }

  synchronized void beginTurn(String activity, long now) {
    closeTurn(now);
    turnActivity = activity;
    turnBegan = now;
    turnStart = now;
  }

  /** The thread's next turn may have begun already, on another carrier. */
  synchronized void endTurn(long began) {
    if (turnBegan == began) {
      closeTurn(System.nanoTime());
    }
  }

  private void closeTurn(long now) {
    String activity = turnActivity;
    if (activity != null) {
      turnActivity = null;
      lastTurnEnd = now;
      add(turn(activity, now));
    }
  }

  private void add(Span span) {
    spans.add(span);
    if (spans.size() > MAX_SPANS) {
      List<Step> steps = stepsUntil(span.start(), spans);
      spans.clear();
      spans.add(new Span(start, span.start(), steps, null));
      spans.add(span);
    }
  }

  /**
   * The steps that decided how long it has taken, which add up to that time. Of calls that ran side
   * by side, only the last to end counts. Each activity is listed once, where it first occurred.
   */
  public synchronized List<Step> steps() {
    long now = System.nanoTime();
    String activity = turnActivity;
    List<Span> all = new ArrayList<>(spans);
    if (activity != null) {
      all.add(turn(activity, now));
    }
    return stepsUntil(now, all);
  }

  private Span turn(String activity, long end) {
    return new Span(turnStart, end, List.of(new Step(activity, end - turnStart)), awaited);
  }

  private List<Step> stepsUntil(long end, List<Span> spans) {
    spans.sort(Comparator.comparingLong(span -> end - span.end()));
    List<Step> backward = new ArrayList<>();
    long at = end;
    for (Span span : spans) {
      boolean turn = span.next() != null;
      if (turn ? span.start() - at > 0 : span.end() - at > 0) {
        continue;
      }
      if (at - span.end() > 0) {
        backward.add(new Step(span.next() == null ? WORK : span.next(), at - span.end()));
      }
      for (Step step : span.steps().reversed()) {
        backward.add(
            turn ? new Step(step.activity(), Math.min(step.nanos(), at - span.start())) : step);
      }
      at = span.start();
    }
    if (at - start > 0) {
      backward.add(new Step(WORK, at - start));
    }
    return merged(backward.reversed());
  }

  private static List<Step> merged(List<Step> steps) {
    Map<Step, Long> nanos = new LinkedHashMap<>();
    steps.forEach(
        step -> nanos.merge(new Step(step.node(), step.activity(), 0), step.nanos(), Long::sum));
    return nanos.entrySet().stream()
        .filter(each -> each.getValue() > 0)
        .map(each -> new Step(each.getKey().node(), each.getKey().activity(), each.getValue()))
        .toList();
  }
}
