package turntable.engine.write.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import turntable.engineapi.LockMode;
import turntable.net.Address;

class LockQueueTest {
  private static final List<LockMode> MODES =
      List.copyOf(EnumSet.range(LockMode.ACCESS_SHARE, LockMode.ACCESS_EXCLUSIVE));

  /** Otherwise no one would find its deadlock. */
  @Test
  void whoeverWaitsForATableIsSeenToWaitForAnother() {
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      Lock lock = new Lock(null);
      List<Holder> holders =
          LongStream.range(0, 5).mapToObj(id -> new Holder(id, new Address("proxy", 1))).toList();
      Map<Holder, Lock.Waiter> waiting = new HashMap<>();
      for (int step = 1; step < 40; step++) {
        Holder holder = holders.get(random.nextInt(holders.size()));
        LockMode mode = MODES.get(random.nextInt(MODES.size()));
        Lock.Waiter waiter = waiting.get(holder);
        if (waiter != null) {
          if (random.nextBoolean()) {
            lock.promote(waiter);
          } else {
            lock.dequeue(waiting.remove(holder));
          }
        } else if (random.nextInt(4) == 0) {
          holder.remove(0, step).forEach(use -> lock.release(use.hold()));
        } else if (obstacles(lock, holder, mode).isEmpty()) {
          lock.grant(holder, mode, step);
        } else {
          waiting.put(
              holder,
              new Lock.Waiter(
                  holder, mode, step, true, 0, Waiting.NEVER, new CompletableFuture<>()));
          lock.enqueue(waiting.get(holder));
        }
        waiting.values().removeIf(each -> each.granted().isDone());
        for (Lock.Waiter each : waiting.values()) {
          assertThat(obstacles(lock, each.holder(), each.mode())).as("seed %d", seed).isNotEmpty();
        }
      }
    }
  }

  private static List<Holder> obstacles(Lock lock, Holder holder, LockMode mode) {
    List<Holder> all = new ArrayList<>(lock.blockers(holder, mode));
    all.addAll(lock.ahead(holder, mode, true));
    return all;
  }
}
