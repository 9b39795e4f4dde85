package turntable.net;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopTest {
  @AutoClose private final Network network = Network.client(new byte[32]);

  private final Loop loop = Loop.allOf(network.loops()).getFirst();
  private final BlockingQueue<Noted> ran = new LinkedBlockingQueue<>();

  private record Noted(int number, boolean onLoop) {}

  /** Each outlasts a burst. */
  private record Slow(int number, boolean canWait, BlockingQueue<Noted> ran) implements Loop.Turn {
    @Override
    public void runOn(Loop host) {
      LockSupport.parkNanos(1_100_000);
      ran.add(new Noted(number, true));
    }

    @Override
    public void runInPool() {
      ran.add(new Noted(number, false));
    }
  }

  @Test
  void turnsThatCannotWaitGoFirstAndNoneIsLeftBehindABurst() throws InterruptedException {
    loop.execute(() ->
        List.of(3, 1, 4, 2, 5).forEach(number -> loop.take(new Slow(number, number > 2, ran))));
    List<Noted> all = new ArrayList<>();
    while (all.size() < 5) {
      all.add(ran.take());
    }
    assertThat(all).map(Noted::number).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
    assertThat(all).filteredOn(Noted::onLoop).map(Noted::number).isSorted();
  }

  @Test
  void aTaskThatFailsAtATickStopsNoOther() throws Exception {
    CompletableFuture<Void> later = new CompletableFuture<>();
    loop.execute(() -> {
      loop.afterTick(() -> {
        throw new IllegalStateException("planted");
      });
      loop.afterTick(() -> loop.afterTick(() -> later.complete(null)));
    });
    later.get();
  }

  @Test
  void aTimerEndsInTimeOrWithItsLoop() throws Exception {
    CompletableFuture<?> late = requireNonNull(loop.timer(Duration.ofHours(1).toNanos()));
    requireNonNull(loop.timer(1_000)).get();
    assertThat(late).isNotDone();
    network.close();
    late.get();
    assertThat(loop.timer(1)).isNull();
  }
}
