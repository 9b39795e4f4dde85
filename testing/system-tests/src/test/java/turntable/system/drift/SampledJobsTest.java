package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.system.EmbeddedCluster;
import turntable.system.indexes.InterceptingTransport;
import turntable.system.simulation.InVirtualTime;

/** SparkClusterTest shows that a comparison with these terms runs on the Spark cluster. */
@InVirtualTime
class SampledJobsTest {
  @Test
  void aSampleOnBGoesToTheSparkClusterByItsClientsRule(@TempDir Path directory)
      throws SQLException {
    CompletableFuture<Long> batchRows = new CompletableFuture<>();
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                directory,
                (node, network) ->
                    new InterceptingTransport(network) {
                      @Override
                      public <Q, R> CompletableFuture<R> call(
                          Address to, Method<Q, R> method, Q request, Deadline deadline) {
                        return network.call(to, method, request, deadline);
                      }

                      @Override
                      public <Q, R> void serve(
                          Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
                        network.serve(
                            method,
                            message -> {
                              if (node.startsWith("engine-b")
                                  && message instanceof Request request
                                  && request.work() instanceof Request.Read read
                                  && read.purpose() == Request.Purpose.SAMPLE) {
                                batchRows.complete(request.terms().batchRows());
                              }
                              return handler.apply(message);
                            });
                      }
                    });
        Sql sql = new Sql(cluster.connect())) {
      sql.run("CREATE TABLE t (id int)");
      sql.run("ALTER TABLE t SET ENGINE b");
      sql.run("SET turntable.batch_rows = 12345");
      sql.run("SELECT sum(id) FROM t");
      assertThat(batchRows).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(12_345L);
    }
  }
}
