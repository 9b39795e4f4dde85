package turntable.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.net.Address;
import turntable.net.EagerThreads;

class JobTest {
  private final Job job =
      new Job(
          new Request(1, 1, new Address("proxy", 1), new Request.Recall(null, 1, 1), Terms.NONE));

  @Test
  void aStallCountsFromTheLastAnswerOfStorage() throws InterruptedException {
    CompletableFuture<Long> answer = new CompletableFuture<>();
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    CompletableFuture<Boolean> served = new CompletableFuture<>();
    CompletableFuture<Boolean> nextAnswer = new CompletableFuture<>();
    EagerThreads.start(() -> {
      job.runsOnThisThread();
      started.complete(true);
      EagerThreads.countAsWork(answer.join());
      served.complete(true);
      nextAnswer.join();
    });
    started.join();
    Thread.sleep(250);
    long answeredAt = System.nanoTime();
    answer.complete(1L);
    served.join();
    Thread.sleep(20);
    long stalled = job.progress(new EngineProtocol.Probe(1, 0, false)).stalledNanos();
    assertThat(stalled).isLessThan(System.nanoTime() - answeredAt);
    nextAnswer.complete(true);
  }

  @Test
  void aRequestThatHasNoThreadYetIsWaiting() throws InterruptedException {
    Thread.sleep(250);
    assertThat(job.progress(new EngineProtocol.Probe(1, 0, false)).stalledNanos()).isPositive();
  }
}
