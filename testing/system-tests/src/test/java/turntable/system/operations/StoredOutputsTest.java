package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.cli.cluster.LocalCluster;
import turntable.metadata.Entries;
import turntable.metadata.Mirror;
import turntable.net.Deadline;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.Outline;
import turntable.system.EmbeddedCluster;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

@ToleratesPauses
class StoredOutputsTest {
  @Test
  void whatTheLastReleaseSpreadStillRunsAndCanBeMadeFromItsText(@TempDir Path root)
      throws Exception {
    try (EmbeddedCluster cluster = DamagedCluster.restore("outputs.zip", root);
        Client client = new Client(cluster.connect())) {
      String all = "SELECT *, total() FROM every_field, numbered";
      String rows = "1|500|7|2|500|8|1|507";
      assertThat(client.run(all)).isEqualTo(rows);
      for (String view : List.of("every_field", "numbered")) {
        String query = client.must("SELECT pg_get_viewdef('" + view + "'::regclass)");
        client.must("CREATE OR REPLACE VIEW " + view + " AS " + query);
      }
      client.must(client.must("SELECT pg_get_functiondef('total'::regproc)"));
      assertThat(client.run(all)).isEqualTo(rows);
    }
  }

  /** Without the mark, fd38b102 answers with the row's first field in its place. */
  @Test
  void aViewSaysThatARowAmongItsFunctionsOutputsIsOneColumn(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root);
        Client client = new Client(cluster.connect())) {
      client.must(
          "CREATE TYPE pair AS (a int, b text)",
          "CREATE FUNCTION outputs(OUT p pair, OUT k int) LANGUAGE sql AS $$ SELECT (7, 'x')::pair, 1 $$",
          "CREATE FUNCTION whole() RETURNS pair LANGUAGE sql AS $$ SELECT 1, 'y' $$",
          "CREATE VIEW v AS SELECT * FROM outputs()",
          "CREATE VIEW w AS SELECT p, a FROM ROWS FROM (outputs(), whole())");
      assertThat(client.run("TABLE v UNION ALL TABLE w")).isEqualTo("(7,x)|1, (7,x)|1");
      long id = Long.parseLong(client.must("SELECT 'v'::regclass::oid"));
      Entries entries =
          new LocalCluster(cluster.directory())
              .withCatalog((_, catalog) ->
                  new Mirror(catalog).confirmed(Deadline.after(Duration.ofSeconds(10))));
      Definition.View view = (Definition.View) entries.byId(id).rel().definition();
      assertThat(view.query().all(Outline.class)).anyMatch(Outline::wholeRecords);
    }
  }
}
