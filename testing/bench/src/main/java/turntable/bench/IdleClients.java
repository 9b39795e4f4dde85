package turntable.bench;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import turntable.bench.Arrivals.Due;
import turntable.bench.client.Client;

/**
 * Pairs statements with free clients, each in turn. It takes no lock, which could be a queue too.
 */
final class IdleClients {
  private final Queue<Client> idle;
  private final Queue<Due> waiting = new ConcurrentLinkedQueue<>();

  /** Idle clients less waiting statements. Each is counted just before it joins its queue. */
  private final AtomicInteger spare;

  IdleClients(List<Client> clients) {
    idle = new ConcurrentLinkedQueue<>(clients);
    spare = new AtomicInteger(clients.size());
  }

  /** Null if all are busy, and the statement is left for the next that finishes. */
  @Nullable Client takeOrQueue(Due due) {
    if (spare.getAndDecrement() > 0) {
      return take(idle);
    }
    waiting.add(due);
    return null;
  }

  /** Null if no statement waits, and the client is idle again. */
  @Nullable Due nextOrRest(Client client) {
    if (spare.getAndIncrement() < 0) {
      return take(waiting);
    }
    idle.add(client);
    return null;
  }

  private static <T> T take(Queue<T> queue) {
    T item;
    while ((item = queue.poll()) == null) {
      LockSupport.parkNanos(1);
    }
    return item;
  }
}
