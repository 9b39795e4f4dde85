package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.FaultyEngineB;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.witness.Sample;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ForwardingTransport;
import turntable.system.simulation.InVirtualTime;

/** Engine B is not blamed by a build of engine A that has planned the statement differently. */
@InVirtualTime
class OtherBuildOfATest {
  private volatile boolean plansDifferently = true;

  @Test
  void aMismatchIsReportedOnlyOnceEngineAPlansAsTheProxyDoes(@TempDir Path directory)
      throws Exception {
    FaultyEngineB fault = RareFault.planted();
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                directory,
                (node, network) ->
                    node.startsWith("engine-a")
                        ? new OtherBuild(network)
                        : fault.apply(node, network));
        Sql sql = new Sql(cluster.connect())) {
      String table = RareFault.createTable(sql);
      sql.run("INSERT INTO " + table + " VALUES (2, " + RareFault.CARD + ", 7)");
      sql.run("CALL turntable.verify_table('public', '" + table + "', true)");
      sql.run("SET turntable.result_cache = off");
      String total = "SELECT sum(cents) FROM " + table;

      assertThat(sql.run(total)).isEqualTo("107");
      assertThat(sql.run(RareFault.reportsOn(table))).isEmpty();

      plansDifferently = false;
      assertThat(sql.run(total)).isEqualTo("107");
      assertThat(sql.run(RareFault.reportsOn(table))).isNotEmpty();
    }
  }

  private final class OtherBuild extends ForwardingTransport {
    OtherBuild(Transport network) {
      super(network);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      super.serve(
          method,
          message ->
              plansDifferently
                      && message instanceof Request request
                      && request.work() instanceof Request.Read read
                      && read.purpose() == Request.Purpose.SAMPLE
                  ? handler.apply(message).thenApply(reply -> (R) admitting((Reply) reply))
                  : handler.apply(message));
    }
  }

  private static Reply admitting(Reply reply) {
    if (!(reply.withoutTimes() instanceof Reply.Rows rows)) {
      return reply;
    }
    Sample own = Sample.CODEC.fromBytes(rows.dataRows());
    return new Reply.Rows(
        Sample.CODEC.toBytes(
            new Sample(
                own.answers(),
                own.cpuMicros(),
                own.usualCpuMicros(),
                own.ofRecomputations(),
                false)),
        1,
        false);
  }
}
