package turntable.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EagerThreadsTest {
  private static final byte[] SECRET = {1};
  private static final Method<Long, Long> COUNT_DOWN =
      Method.of("countDown", Long.class, Long.class);

  /**
   * Each handler waits for a reply that its own network thread must read, and yields, and contends
   * for a lock.
   */
  @Test
  void aHandlerMayWaitForItsOwnNetworkThread() {
    ReentrantLock lock = new ReentrantLock();
    long[] visits = {0};
    try (Network node = Network.listen(new Address("127.0.0.1", 0), SECRET)) {
      LongFunction<CompletableFuture<Long>> call =
          left ->
              node.call(node.address(), COUNT_DOWN, left, Deadline.after(Duration.ofMinutes(1)));
      node.serve(
          COUNT_DOWN,
          left ->
              CompletableFuture.supplyAsync(
                  () -> {
                    lock.lock();
                    try {
                      EagerThreads.giveWay();
                      visits[0]++;
                    } finally {
                      lock.unlock();
                    }
                    return left == 0 ? 0 : 1 + Transport.await(call.apply(left - 1));
                  },
                  work -> EagerThreads.unstarted("test", work).start()));
      assertThat(LongStream.range(0, 50).mapToObj(_ -> call.apply(99)).toList())
          .allSatisfy(reply -> assertThat(reply.join()).isEqualTo(99));
    }
    assertThat(visits[0]).isEqualTo(5_000);
  }

  @Test
  void longWorkOnEveryCarrierStarvesNoOne() throws InterruptedException {
    AtomicBoolean over = new AtomicBoolean();
    int count = Runtime.getRuntime().availableProcessors();
    CountDownLatch working = new CountDownLatch(count);
    List<Thread> jobs =
        Stream.generate(() ->
                EagerThreads.unstarted(
                    "long",
                    () -> {
                      EagerThreads.leaveForLongWork();
                      working.countDown();
                      while (!over.get()) {
                        Thread.onSpinWait();
                      }
                    }))
            .limit(count)
            .toList();
    jobs.forEach(Thread::start);
    try {
      assertThat(working.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofMinutes(1))).isTrue();
    } finally {
      over.set(true);
    }
  }
}
