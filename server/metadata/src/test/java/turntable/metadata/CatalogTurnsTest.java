package turntable.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.net.Deadline;
import turntable.net.RpcException;

class CatalogTurnsTest {
  @Test
  void aCallerWaitsForAnothersTurnOnlyUntilItsOwnDeadline() {
    CatalogTurns turns = new CatalogTurns();
    CompletableFuture<String> answer = new CompletableFuture<>();
    CompletableFuture<Void> asking = new CompletableFuture<>();
    CompletableFuture<String> first =
        CompletableFuture.supplyAsync(
            () ->
                turns.take(
                    Deadline.after(Duration.ofHours(1)),
                    () -> {
                      asking.complete(null);
                      return answer.join();
                    }),
            Thread::startVirtualThread);
    asking.join();
    Deadline soon = Deadline.after(Duration.ofMillis(10));
    assertThatThrownBy(() -> turns.take(soon, () -> "second")).isInstanceOf(RpcException.class);
    answer.complete("first");
    assertThat(first.join()).isEqualTo("first");
    assertThat(turns.take(soon, () -> "third")).isEqualTo("third");
  }
}
