package turntable.system.operations;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.catalog.CatalogClient;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.net.Transport;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.transactions.Client;

/** Object ids in wide tables, and in a cluster that has made many objects in its life. */
class ObjectIdsTest {
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('calm');
      CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
      CREATE TABLE narrow (id serial PRIMARY KEY, moods mood[], amount cents CHECK (amount < 9));
      CREATE VIEW paid AS SELECT id FROM narrow;
      CREATE TABLE wide (%s)\
      """
          .formatted(
              IntStream.range(0, 200)
                  .mapToObj("c%1$d int DEFAULT %1$d CHECK (c%1$d <> %1$d + 1)"::formatted)
                  .collect(joining(", ")));

  private static final List<String> QUESTIONS =
      List.of(
          """
          SELECT conname, pg_get_constraintdef(oid), (SELECT count(*) FROM pg_constraint WHERE oid = c.oid)
          FROM pg_constraint c WHERE connamespace = 'public'::regnamespace ORDER BY 1\
          """,
          """
          SELECT count(*), count(DISTINCT a.oid) FROM pg_attrdef a
          JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid AND deptype = 'a'\
          """,
          """
          SELECT typname, format_type(oid, NULL) FROM pg_type
          WHERE typnamespace = 'public'::regnamespace ORDER BY 1\
          """,
          "SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE ev_class = 'paid'::regclass");

  @Test
  void theCatalogsAndTheirDumpHoldWhateverTheIds(@TempDir Path root) throws Exception {
    for (int used : new int[] {0, 20_000_000}) {
      try (EmbeddedCluster cluster = afterUsing(used, root.resolve("after-" + used));
          Postgres postgres = new Postgres();
          Client here = new Client(cluster.connect("proxy-1"));
          Client there = new Client(postgres.connect())) {
        here.must(SCHEMA);
        String dump = root.resolve("dump.sql").toString();
        cluster.client(Postgres.BIN + "/pg_dump", "--no-owner", "--file", dump).checked();
        postgres.client(Postgres.BIN + "/psql", "-v", "ON_ERROR_STOP=1", "-f", dump).checked();
        QUESTIONS.forEach(sql -> assertThat(here.must(sql)).isEqualTo(there.must(sql)));
      }
    }
  }

  @Test
  void noObjectIsMadeOnceTheIdsAreUsedUp(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = afterUsing(1 << 29, root);
        Client client = new Client(cluster.connect("proxy-1"))) {
      assertThat(client.run("CREATE TABLE t (n int)")).isEqualTo("error 54000");
    }
  }

  private static EmbeddedCluster afterUsing(int ids, Path root) throws IOException {
    EmbeddedCluster cluster = new EmbeddedCluster(root);
    try (Network network =
            new Network(new Address("127.0.0.1", 0), cluster.directory().credentials());
        CatalogClient catalog =
            CatalogClient.connect(network, cluster.description().catalogAddresses())) {
      Transport.await(catalog.reserve(1, ids + 1, Deadline.after(Duration.ofSeconds(30))));
    }
    cluster.stop("proxy-1");
    cluster.start("proxy-1");
    return cluster;
  }
}
