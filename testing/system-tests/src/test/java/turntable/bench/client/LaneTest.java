package turntable.bench.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;

class LaneTest {
  @Test
  void aTaskMayWaitForALockThatAThreadOfItsLaneHolds() {
    ReentrantLock lock = new ReentrantLock();
    CompletableFuture<Void> passed = new CompletableFuture<>();
    try (Lane lane = new Lane()) {
      Runnable task =
          () -> {
            lock.lock();
            try {
              passed.complete(null);
            } finally {
              lock.unlock();
            }
          };
      lane.start(
          () -> {
            lock.lock();
            try {
              lane.atEachTick(task);
              while (!lock.hasQueuedThreads()) {
                LockSupport.parkNanos(1_000_000);
              }
            } finally {
              lock.unlock();
            }
          },
          false);
      assertThat(passed).succeedsWithin(Duration.ofSeconds(20));
    }
  }
}
