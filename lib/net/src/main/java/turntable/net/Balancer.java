package turntable.net;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Moves a caller's connection off a full loop. A few connections carry most requests, and which
 * ones is not known when they are accepted.
 */
final class Balancer {
  private static final long WINDOW_NANOS = 100_000_000;

  /** Below this, connections that share a loop also share its wake-ups and warm caches. */
  private static final double FULL = 0.5;

  private static final double LEAST_GAIN = 0.1;

  interface Movable {
    Loop loop();

    /** How many requests it has brought since it was last asked. */
    long takeCount();

    /** It may stay where it is. */
    void moveTo(Loop other);
  }

  private final List<Loop> loops;
  private final LoopLoads loads;
  private final Set<Movable> connections = ConcurrentHashMap.newKeySet();

  Balancer(List<Loop> loops) {
    this.loops = loops;
    this.loads = new LoopLoads(loops, WINDOW_NANOS, this::balance);
  }

  void add(Movable connection) {
    connections.add(connection);
  }

  void remove(Movable connection) {
    connections.remove(connection);
  }

  void balanceIfDue() {
    if (loops.size() > 1) {
      loads.measureIfDue();
    }
  }

  /** Makes the one move from the fullest loop to the idlest that evens them out best. */
  void balance(LoopLoads.Window window) {
    double[] busy = window.busy();
    int fullest = 0;
    int idlest = 0;
    for (int i = 1; i < busy.length; i++) {
      fullest = busy[i] > busy[fullest] ? i : fullest;
      idlest = busy[i] < busy[idlest] ? i : idlest;
    }
    record Counted(Movable connection, long requests) {}
    Loop from = loops.get(fullest);
    List<Counted> sharing =
        connections.stream()
            .map(connection -> new Counted(connection, connection.takeCount()))
            .filter(each -> each.requests() > 0 && each.connection().loop().equals(from))
            .toList();
    long requests = sharing.stream().mapToLong(Counted::requests).sum();
    Movable best = null;
    double bestGain = LEAST_GAIN;
    for (Counted each : sharing) {
      double load = busy[fullest] * each.requests() / requests;
      double gain = Math.min(load, busy[fullest] - busy[idlest] - load);
      if (gain > bestGain) {
        best = each.connection();
        bestGain = gain;
      }
    }
    if (best != null && busy[fullest] > FULL) {
      best.moveTo(loops.get(idlest));
    }
  }
}
