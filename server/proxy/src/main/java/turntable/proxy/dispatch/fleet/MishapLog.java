package turntable.proxy.dispatch.fleet;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import turntable.engineapi.EngineProtocol;

/** One owner's {@link EngineProtocol.Mishaps}, which tell a false deadlock from a real one. */
public final class MishapLog {
  /** Of each kind. A release that is lost is sent again, so only the latest matter. */
  private static final int MAX_KEPT = 64;

  private final Deque<Long> givenUp = new ArrayDeque<>(1);
  private final Deque<Integer> unanswered = new ArrayDeque<>(1);
  private final Deque<EngineProtocol.Release> releases = new ArrayDeque<>(1);
  private final Deque<Long> strays = new ArrayDeque<>(1);

  void addGivenUp(long request) {
    add(givenUp, request);
  }

  void addUnanswered(long request, int step) {
    addGivenUp(request);
    if (step != 0) {
      add(unanswered, step);
    }
  }

  public void addRelease(EngineProtocol.Release release) {
    add(releases, release);
  }

  public void addStray(long request) {
    add(strays, request);
  }

  private synchronized <T> void add(Deque<T> latest, T item) {
    if (!item.equals(latest.peekLast())) {
      latest.addLast(item);
    }
    if (latest.size() > MAX_KEPT) {
      latest.removeFirst();
    }
  }

  synchronized EngineProtocol.Mishaps all() {
    return new EngineProtocol.Mishaps(
        List.copyOf(givenUp), List.copyOf(unanswered), List.copyOf(releases), List.copyOf(strays));
  }
}
