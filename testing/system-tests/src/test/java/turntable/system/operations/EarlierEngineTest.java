package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.ClusterDirectory;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.protocol.Psql;

@ToleratesPauses
class EarlierEngineTest {
  /** Refuses what engine A of release fd38b102 does not know. */
  private record Earlier(Transport network) implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, Method<Q, R> method, Q request, Deadline deadline) {
      return network.call(to, method, request, deadline);
    }

    @Override
    public <Q> void send(Address to, Method<Q, ?> method, Q request) {
      network.send(to, method, request);
    }

    @Override
    public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      if (!method.name().equals(EngineProtocol.DIVISION.name())) {
        network.serve(
            method,
            request -> {
              DIVISION
                  .matcher(request.toString())
                  .results()
                  .forEach(found -> SENT.add(found.group(1)));
              return handler.apply(request);
            });
      }
    }
  }

  private static final Pattern DIVISION = Pattern.compile("division=(\\w+)");
  private static final Set<String> SENT = ConcurrentHashMap.newKeySet();

  @Test
  void aTriggeredWriteIsCutAsTheOldestEngineCutsIt(@TempDir Path root) throws IOException {
    new ClusterDirectory(root).create(Layouts.smallest());
    try (EmbeddedCluster cluster =
        new EmbeddedCluster(
            root,
            (name, transport) -> name.equals("engine-a-1") ? new Earlier(transport) : transport)) {
      Psql.run(
          cluster,
          "-c",
          """
          CREATE TABLE t (id int PRIMARY KEY, n int);
          INSERT INTO t VALUES (1, 1);
          CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.n := 2 * new.n; RETURN new; END';
          CREATE TRIGGER twice BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION twice();
          """,
          "-c",
          "UPDATE t SET n = n + (SELECT id FROM t WHERE random() < 2)");
      assertThat(Psql.query(cluster, "SELECT n FROM t")).isEqualTo("4");
      assertThat(SENT).containsExactly("FIRST");
    }
  }
}
