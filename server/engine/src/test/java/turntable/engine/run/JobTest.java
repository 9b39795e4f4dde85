package turntable.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.net.Address;

class JobTest {
  @Test
  void aRequestThatHasNoThreadYetIsWaiting() throws InterruptedException {
    Job job =
        new Job(
            new Request(1, 1, new Address("proxy", 1), new Request.Recall(null, 1, 1), Terms.NONE));
    Thread.sleep(250);
    assertThat(job.progress(new EngineProtocol.Probe(1, 0, false)).stalledNanos()).isPositive();
  }
}
