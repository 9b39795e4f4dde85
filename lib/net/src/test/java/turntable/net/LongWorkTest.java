package turntable.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LongWorkTest {
  private static Thread startLong(Runnable work) {
    Thread thread =
        EagerThreads.unstarted(
            "long",
            () -> {
              EagerThreads.leaveForLongWork();
              EagerThreads.giveWay();
              work.run();
            });
    thread.start();
    return thread;
  }

  @Test
  void workThatNeverGivesWayDoesNotStopTheRest() {
    AtomicBoolean over = new AtomicBoolean();
    CompletableFuture<Void> ran = new CompletableFuture<>();
    try {
      for (int i = 0; i < 2 * Runtime.getRuntime().availableProcessors() + 2; i++) {
        EagerThreads.start(() -> {
          while (!over.get()) {
            Thread.onSpinWait();
          }
        });
      }
      EagerThreads.start(() -> ran.complete(null));
      assertThat(ran).succeedsWithin(Duration.ofSeconds(20));
    } finally {
      over.set(true);
    }
  }

  @Test
  void oneWhoseTurnAtAMonitorHasComeDoesNotQueueBehindLongWork() throws InterruptedException {
    Object monitor = new Object();
    CompletableFuture<Void> entered = new CompletableFuture<>();
    AtomicBoolean over = new AtomicBoolean();
    try {
      synchronized (monitor) {
        Thread heir =
            startLong(() -> {
              synchronized (monitor) {
                entered.complete(null);
              }
            });
        while (heir.getState() != Thread.State.BLOCKED) {
          Thread.sleep(1);
        }
        for (int i = 0; i < Runtime.getRuntime().availableProcessors() + 2; i++) {
          startLong(() -> {
            while (!over.get()) {
              Thread.onSpinWait();
            }
          });
        }
        Thread.sleep(100);
      }
      assertThat(entered).succeedsWithin(Duration.ofSeconds(10));
    } finally {
      over.set(true);
    }
  }
}
