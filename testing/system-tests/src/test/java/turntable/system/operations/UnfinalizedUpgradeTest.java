package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.api.Entry;
import turntable.cli.cluster.LocalCluster;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.net.Versions;
import turntable.net.codec.Codec;
import turntable.sql.schema.StoredObject;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** A cluster of fd38b102 rises to the version of a4f7e0ac, whose nodes may then still join it. */
@ToleratesPauses
class UnfinalizedUpgradeTest {
  private static final Pattern DIVISION = Pattern.compile("division=(\\w+)");

  private static final List<String> NEW_DEFINITIONS =
      List.of(
          "CREATE VIEW hiding WITH (security_barrier) AS TABLE t",
          "CREATE VIEW parts AS SELECT parse_ident(v::text) FROM t",
          "CREATE VIEW words AS SELECT * FROM pg_get_keywords()",
          "CREATE VIEW lakes AS TABLE turntable.adopted",
          "CREATE VIEW members AS TABLE turntable.catalog_members",
          "CREATE VIEW proofs AS TABLE turntable.evidence",
          "CREATE VIEW sets AS TABLE information_schema.character_sets",
          "CREATE TABLE visits (who inet DEFAULT inet_client_addr())");

  /** Notes the divisions that a node is sent. */
  private record Noting(Transport network, Set<String> divisions) implements Transport {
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
      network.serve(
          method,
          request -> {
            DIVISION
                .matcher(request.toString())
                .results()
                .forEach(it -> divisions.add(it.group(1)));
            return handler.apply(request);
          });
    }
  }

  @Test
  void whatIsNewIsSentAndStoredOnlyOnceTheUpgradeIsFinalized(@TempDir Path root) throws Exception {
    Set<String> sent = ConcurrentHashMap.newKeySet();
    try (EmbeddedCluster cluster =
            new EmbeddedCluster(
                DamagedCluster.unpack("outputs.zip", root),
                (name, network) ->
                    name.equals("engine-a-1") ? new Noting(network, sent) : network);
        Client client = new Client(cluster.connect())) {
      client.must(
          "CREATE TABLE t AS SELECT 0 AS v",
          "ALTER TABLE t ADD CHECK (v > 0) NOT VALID",
          "CREATE FUNCTION passes(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'");
      String query = "SELECT count(*) FROM t a JOIN t b USING (v) WHERE passes(a.v)";
      assertThat(client.must(query)).isEqualTo("1");
      assertThat(sent).containsExactly("SECOND");
      for (String definition : NEW_DEFINITIONS) {
        assertThat(client.run(definition)).as(definition).contains("0A000");
      }

      new LocalCluster(cluster.directory())
          .withCatalog(
              (_, catalog) -> catalog.raiseVersion(Versions.THIS_BUILD.newest(), aMinute()).join());
      sent.clear();
      assertThat(client.must(query)).isEqualTo("1");
      assertThat(sent).containsExactly("THIRD");
      NEW_DEFINITIONS.forEach(client::must);
    }
  }

  /** Nodes of a4f7e0ac may run at version 6, and those of e0207af34 at 7. */
  @Test
  void definitionsAreStoredInTheLayoutThatEveryNodeReads(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(DamagedCluster.unpack("outputs.zip", root));
        Client client = new Client(cluster.connect())) {
      client.must("CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'");
      List<String> stored = new ArrayList<>();
      for (int version : List.of(6, 7, 8)) {
        String view = "view_" + version;
        new LocalCluster(cluster.directory())
            .withCatalog((_, catalog) -> catalog.raiseVersion(version, aMinute()).join());
        client.must(
            "CREATE VIEW %s %s AS SELECT 1 AS n"
                .formatted(view, version == 6 ? "" : "WITH (security_barrier)"),
            "CREATE TRIGGER t INSTEAD OF INSERT ON %s FOR EACH ROW EXECUTE FUNCTION f()"
                .formatted(view));
        stored.add(formatAndLayoutOf(view, cluster));
      }
      assertThat(stored).containsExactly("9 as 9", "9 as 10", "10 as 10");
    }
  }

  private static Deadline aMinute() {
    return Deadline.after(Duration.ofMinutes(1));
  }

  private static String formatAndLayoutOf(String name, EmbeddedCluster cluster) throws IOException {
    List<Entry> entries =
        new LocalCluster(cluster.directory())
            .withCatalog((_, catalog) -> {
              long now = catalog.readPoint(new long[0], aMinute()).join().position();
              return catalog.entriesSince(0, now, aMinute()).join().put();
            });
    byte[] bytes =
        entries.stream()
            .filter(each -> each.name().name().equals(name))
            .findAny()
            .orElseThrow()
            .definition();
    int length = bytes.length - 1 - Integer.BYTES;
    boolean isNine =
        Codec.of(StoredObject.class, 9).toBytes(StoredObject.fromBytes(bytes)).length == length;
    return bytes[0] + " as " + (isNine ? 9 : 10);
  }
}
