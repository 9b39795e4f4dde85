package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.TableHead;
import turntable.catalog.protocol.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

class PausedSenderTest extends ThreeMembers {
  private boolean pausesNextBatch;

  /** Lets the client's other threads go on while one is sending. */
  private final class Pausing implements Transport {
    final SimulatedProcess process = new SimulatedProcess(world);
    private final Transport inner = network.attach(new Address("writer", 1), process);

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      if (pausesNextBatch && request instanceof Request.Submit) {
        pausesNextBatch = false;
        world.runFor(LONG.dividedBy(2));
      }
      return inner.call(to, method, request, deadline);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      inner.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      inner.serve(method, handler);
    }
  }

  @Test
  void noBatchReachesTheNewLeaderBeforeOneThatWentToTheOld() {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    Pausing transport = new Pausing();
    CatalogClient writer = CatalogClient.connect(transport, seeds, List.of(), transport.process);
    create(writer, 1);
    TableHead head = finish(writer.allTables(deadline())).tables().get(1L);
    members.stream().filter(SimulatedMember::leads).forEach(leader -> leader.process().kill());
    pausesNextBatch = true;
    var first =
        writer.commit(Commits.write(new CommitId(1, 11), Commits.link(head, 9, 0, 1)), deadline());
    var second =
        writer.commit(Commits.write(new CommitId(1, 12), Commits.link(head, 9, 1, 1)), deadline());
    assertThat(finish(first)).isInstanceOf(Outcome.Committed.class);
    assertThat(finish(second)).isInstanceOf(Outcome.Committed.class);
  }
}
