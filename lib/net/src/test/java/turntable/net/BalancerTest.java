package turntable.net;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.junit.jupiter.api.*;

@Timeout(120)
class BalancerTest {
  private static final Credentials CREDENTIALS = new Credentials(new byte[32], null);

  record Numbered(int caller, int number) {}

  private static final Method<Numbered, Integer> PREVIOUS =
      Method.of("test.previous", Numbered.class, Integer.class);

  /** Three callers on two loops, of which the one with two always seems full. */
  @Test
  void requestsKeepTheirOrderAndTheirRepliesWhileConnectionsMove() {
    Map<Integer, Integer> last = new ConcurrentHashMap<>();
    Map<Integer, Loop> loopOf = new ConcurrentHashMap<>();
    try (Network server = new Network(new Address("127.0.0.1", 0), CREDENTIALS, 2);
        Network one = new Network(null, CREDENTIALS);
        Network two = new Network(null, CREDENTIALS);
        Network three = new Network(null, CREDENTIALS)) {
      server.serve(
          PREVIOUS,
          request -> {
            loopOf.put(request.caller(), requireNonNull(Loop.current()));
            int previous =
                Objects.requireNonNullElse(last.put(request.caller(), request.number()), -1);
            return CompletableFuture.supplyAsync(() -> previous);
          });
      List<Network> callers = List.of(one, two, three);
      Queue<CompletableFuture<?>> checks = new ArrayDeque<>();
      Map<Integer, Loop> before = Map.of();
      for (int number = 0, moves = 0; moves < 50; number++) {
        int expected = number - 1;
        for (int caller = 0; caller < callers.size(); caller++) {
          checks.add(
              callers
                  .get(caller)
                  .call(
                      server.address(),
                      PREVIOUS,
                      new Numbered(caller, number),
                      Deadline.after(Duration.ofSeconds(60)))
                  .thenAccept(previous -> assertThat(previous).isEqualTo(expected)));
        }
        while (checks.size() > 12) {
          checks.remove().join();
        }
        if (number % 10 == 0) {
          int full = number / 10 % 2;
          server.balancer().balance(new LoopLoads.Window(1, new double[] {full, 1 - full}));
          moves += before.equals(loopOf) ? 0 : 1;
          before = Map.copyOf(loopOf);
        }
        assertThat(number).as("requests before connections had moved enough").isLessThan(100_000);
      }
      checks.forEach(CompletableFuture::join);
    }
  }
}
