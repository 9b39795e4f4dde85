package turntable.catalog.simulation;

import java.time.Duration;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Simulated time. Everything happens on one thread, in an order that the seed fixes. */
public final class World {
  private record Event(long time, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time
          ? Long.compare(time, other.time)
          : Long.compare(number, other.number);
    }
  }

  public final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now;
  private long scheduled;

  /** What every process takes its machine's load to be. */
  double machineLoad;

  public World(long seed) {
    random = new SplittableRandom(seed);
  }

  public long now() {
    return now;
  }

  public long eventCount() {
    return scheduled;
  }

  public void at(long time, Runnable task) {
    events.add(new Event(Math.max(time, now), scheduled++, task));
  }

  public void within(Duration longest, Runnable task) {
    at(now + random.nextLong(longest.toNanos()), task);
  }

  public boolean oneIn(int count) {
    return random.nextInt(count) == 0;
  }

  public <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public void runFor(Duration duration) {
    long end = now + duration.toNanos();
    while (!events.isEmpty() && events.peek().time() <= end) {
      Event event = events.remove();
      now = event.time();
      event.task().run();
    }
    now = end;
  }
}
