package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.controlapi.ControlProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.indexes.InterceptingTransport;
import turntable.system.transactions.Client;

@ToleratesPauses
class ClosingControllerTest {
  @Test
  void aQuestionThatItFailsIsAskedAgain(@TempDir Path root) throws SQLException {
    AtomicBoolean closing = new AtomicBoolean();
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                root,
                (_, network) ->
                    new InterceptingTransport(network) {
                      @Override
                      public <Q, R> CompletableFuture<R> call(
                          Address to, Method<Q, R> method, Q request, Deadline deadline) {
                        return method.name().equals(ControlProtocol.NEEDS.name())
                                && closing.getAndSet(false)
                            ? CompletableFuture.failedFuture(
                                new RpcException(
                                    RpcException.Reason.HANDLER_FAILED,
                                    "the catalog client is closed"))
                            : network.call(to, method, request, deadline);
                      }
                    });
        Client client = new Client(cluster.connect())) {
      closing.set(true);
      client.must("SELECT count(*) FROM turntable.needs_engine_a");
      assertThat(closing).isFalse();
    }
  }
}
