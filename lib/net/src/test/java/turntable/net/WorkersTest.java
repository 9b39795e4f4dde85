package turntable.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WorkersTest {
  @Test
  void lateTurnsGetEveryOtherPlaceAndRunOnce() {
    Workers workers = new Workers("test-", 1);
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> over = new CompletableFuture<>();
    workers.execute(() -> {
      List.of("a", "b", "c").forEach(name -> workers.execute(() -> order.add(name)));
      List.of("X", "Y").forEach(name -> workers.executeLate(() -> order.add(name)));
      workers.execute(() -> over.complete(null));
    });
    over.join();
    assertThat(order).containsExactly("X", "a", "Y", "b", "c");
  }
}
