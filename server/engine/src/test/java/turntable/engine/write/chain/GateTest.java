package turntable.engine.write.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class GateTest {
  @Test
  void largeCommitsTakeItInTheOrderThatTheyCame() throws InterruptedException {
    Gate gate = new Gate();
    List<Long> order = new CopyOnWriteArrayList<>();
    List<Thread> commits = new ArrayList<>();
    gate.close(1);
    for (long owner : List.of(2L, 3L, 4L, 5L)) {
      Thread commit =
          Thread.ofPlatform()
              .start(() -> {
                gate.close(owner);
                order.add(owner);
                gate.leave(owner);
              });
      commits.add(commit);
      while (commit.isAlive() && commit.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
    }
    gate.leave(1);
    for (Thread commit : commits) {
      commit.join();
    }
    assertThat(order).containsExactly(2L, 3L, 4L, 5L);
    assertThat(gate.isClosed()).isFalse();
  }
}
