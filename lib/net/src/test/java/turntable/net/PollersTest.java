package turntable.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PollersTest {
  private static final Credentials CREDENTIALS = new Credentials("secret".getBytes(UTF_8), null);
  private static final Method<Long, Long> COUNT = Method.of("count", Long.class, Long.class);
  private static final int LOOPS = 4;

  @Test
  void loopsKeepTheirOrderAndTimersWhilePollersComeAndGo() {
    Pollers pollers = new Pollers(0);
    List<Network> clients =
        IntStream.range(0, LOOPS).mapToObj(_ -> new Network(null, CREDENTIALS)).toList();
    try (Network server = new Network(new Address("127.0.0.1", 0), CREDENTIALS, LOOPS, pollers)) {
      Set<Thread> threads = ConcurrentHashMap.newKeySet();
      long[] counts = new long[LOOPS];
      AtomicInteger timers = new AtomicInteger();
      server.serve(
          COUNT,
          client -> {
            threads.add(Thread.currentThread());
            long count = ++counts[client.intValue()];
            CompletableFuture<Long> reply = new CompletableFuture<>();
            java.util.Objects.requireNonNull(Loop.current())
                .unlessDoneWithin(
                    Duration.ofNanos(100_000),
                    reply,
                    () -> {
                      timers.incrementAndGet();
                      EagerThreads.start(() -> reply.complete(count));
                    });
            return reply;
          });
      long sent = 0;
      for (int wanted : new int[] {0, 1, 2, 0, 2, 1, 0, 1}) {
        pollers.want(wanted);
        for (int round = 0; round < 50; round++) {
          List<CompletableFuture<Long>> replies =
              IntStream.range(0, LOOPS)
                  .mapToObj(i ->
                      clients
                          .get(i)
                          .call(
                              server.address(),
                              COUNT,
                              (long) i,
                              Deadline.after(Duration.ofSeconds(30))))
                  .toList();
          sent++;
          assertThat(replies.stream().map(CompletableFuture::join)).containsOnly(sent);
          if (round == 25) {
            threads.clear();
          }
        }
        assertThat(threads.size()).isBetween(wanted == 0 ? LOOPS : 1, wanted == 0 ? LOOPS : wanted);
      }
      assertThat(timers).hasValue((int) sent * LOOPS);
      pollers.want(0);
    } finally {
      clients.forEach(Network::close);
    }
  }
}
