package turntable.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void lateTurnsGetEveryOtherPlaceAndRunOnce() {
    Workers workers = new Workers("test-", 1);
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> over = new CompletableFuture<>();
    workers.execute(() -> {
      List.of("a", "b", "c").forEach(name -> workers.execute(() -> order.add(name)));
      List.of("X", "Y").forEach(name -> workers.executeLate(Share.OF_NODE, () -> order.add(name)));
      workers.execute(() -> over.complete(null));
    });
    over.join();
    assertThat(order).containsExactly("X", "a", "Y", "b", "c");
  }

  @Test
  void aHighPriorityGoesFirstButCannotStopALowOne() {
    Workers workers = new Workers("test-", 1);
    BlockingQueue<Priority> order = new LinkedBlockingQueue<>();
    workers.execute(() -> {
      for (Priority priority : List.of(Priority.LOW, Priority.HIGH)) {
        for (int i = 0; i < 30; i++) {
          workers.execute(new Share(priority, 1), () -> order.add(priority));
        }
      }
    });
    List<Priority> all = Stream.generate(() -> next(order)).limit(60).toList();
    assertThat(all.subList(0, 32)).filteredOn(Priority.LOW::equals).hasSize(2);
    assertThat(all.indexOf(Priority.LOW)).isEqualTo(15);
  }

  private static Priority next(BlockingQueue<Priority> order) {
    try {
      return order.take();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
