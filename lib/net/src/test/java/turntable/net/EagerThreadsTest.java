package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.Supplier;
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
    countDownThroughOneNode();
  }

  private static void countDownThroughOneNode() {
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
  void withoutTheJdksHookTheSameHolds() throws IOException, InterruptedException {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                EagerThreadsTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  static void main() {
    assertThat(Thread.class.getModule().isOpen("java.lang", Loop.class.getModule())).isFalse();
    countDownThroughOneNode();
  }

  @Test
  void aThreadsCallsKeepTheirOrderAndComeBackOnItsOwnLoopWhereverItRuns() {
    Method<Long, Long> perLoop = COUNT_DOWN.perLoop();
    List<Long> arrived = new CopyOnWriteArrayList<>();
    Address any = new Address("127.0.0.1", 0);
    try (Network server = new Network(any, new Credentials(SECRET, null), 4);
        Network client = new Network(null, new Credentials(SECRET, null), 4)) {
      server.serve(perLoop, n -> CompletableFuture.completedFuture(arrived.add(n) ? n : 0));
      for (EventExecutor loop : client.loops()) {
        arrived.clear();
        Supplier<List<CompletableFuture<Boolean>>> calls =
            () ->
                LongStream.range(0, 200)
                    .mapToObj(n -> {
                      Loop home = Loop.current();
                      EagerThreads.giveWay();
                      return client
                          .call(server.address(), perLoop, n, Deadline.after(Duration.ofMinutes(1)))
                          .thenApply(_ -> home != null && home.equals(Loop.current()));
                    })
                    .toList();
        Executor fromLoop = work -> loop.execute(() -> EagerThreads.start(work));
        assertThat(CompletableFuture.supplyAsync(calls, fromLoop).join())
            .allMatch(CompletableFuture::join);
        assertThat(arrived).hasSize(200).isSorted();
      }
    }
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
