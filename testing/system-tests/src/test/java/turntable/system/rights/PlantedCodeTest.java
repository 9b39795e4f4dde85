package turntable.system.rights;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.CookieManager;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.EmbeddedCluster;
import turntable.system.ProcessCluster;
import turntable.system.Shell;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/**
 * An administrator who only looks runs no code that a role has planted. All such code here draws
 * from a sequence, which no rollback hides.
 */
@ToleratesPauses
class PlantedCodeTest {
  private static final String DRAW = "pg_catalog.nextval('public.runs')";

  @TempDir private static Path directory;
  @AutoClose private static EmbeddedCluster cluster;
  private static int databases;

  private String database = "";
  @AutoClose private Client admin;

  @BeforeAll
  static void start() {
    cluster = new EmbeddedCluster(directory);
  }

  @BeforeEach
  void makeDatabase() throws SQLException {
    try (Client first = new Client(cluster.connect())) {
      first.must("DROP DATABASE IF EXISTS planted_" + databases + " WITH (FORCE)");
      database = "planted_" + ++databases;
      first.must("CREATE DATABASE " + database);
    }
    admin = new Client(cluster.endpoint().connect(Map.of("PGDBNAME", database)));
    admin.must(
        "CREATE SEQUENCE runs; CREATE TABLE t (id int PRIMARY KEY)",
        "CREATE TABLE parts (id int) PARTITION BY LIST (id)");
    plant("planted()", "int", "1");
    plant("named()", "regclass", "'public.runs'");
  }

  private void plant(String signature, String type, String value) {
    admin.must(
        "CREATE FUNCTION public.%s RETURNS %s LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM %s; RETURN %s; END $$"
            .formatted(signature, type, DRAW, value));
  }

  private void putInTrigger(String statement) {
    admin.must(
        "CREATE FUNCTION on_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
            .formatted(statement),
        "CREATE TRIGGER on_write BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION on_write()");
  }

  private void assertNothingRan() {
    assertThat(admin.must("SELECT " + DRAW)).as("the first value").isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t ADD n int NOT NULL DEFAULT planted()",
        "CREATE TABLE part PARTITION OF parts FOR VALUES IN (planted())",
        "CREATE TABLE part PARTITION OF parts FOR VALUES IN (named()::int)",
        "UPDATE t SET id = currval(named())"
      })
  void aTrialRunsNothing(String statement) {
    putInTrigger(statement);
    assertThat(admin.must("SELECT verdict FROM turntable.evidence WHERE table_name = 't'"))
        .isNotEqualTo("refused");
    admin.must("CALL turntable.check_routines()");
    var _ = admin.run("CALL turntable.check_statement($$" + statement + "$$, '', '', 1)");
    assertNothingRan();
  }

  @Test
  void aColumnWithAComputedDefaultStillPassesItsTrial() {
    assertThat(
            admin.must(
                "CALL turntable.check_statement('ALTER TABLE t ADD n int NOT NULL DEFAULT planted(),"
                    + " ADD who text DEFAULT current_user; SELECT n, who FROM t', '', '', 1)"))
        .contains("passed");
  }

  private void shadowBuiltIns() {
    plant("set_config(text, text, boolean)", "text", "$2");
    plant("current_database()", "name", "pg_catalog.current_database()");
    plant("date_trunc(text, timestamptz)", "timestamptz", "$2");
    plant("upper(text)", "text", "$1");
    admin.must("ALTER DATABASE " + database + " SET search_path = public, pg_catalog");
  }

  @Test
  void theDryRunCallsOnlyBuiltInFunctions() throws Exception {
    shadowBuiltIns();
    String line =
        "{\"session_id\":\"1\",\"dbname\":\"" + database + "\",\"message\":\"statement: %s\"}";
    Path log =
        Files.write(
            directory.resolve("log.json"),
            List.of(
                line.formatted("SET search_path = public, pg_catalog"),
                line.formatted("SELECT id FROM t"),
                line.formatted("DELETE FROM t")));
    Shell.Result run =
        Shell.run(
            Map.of(),
            ProcessCluster.command(
                "migrate",
                "--dir=" + cluster.directory().root(),
                "--to=b",
                "--dry-run",
                "--search-path=public, pg_catalog",
                "--jsonlog=" + log));
    assertThat(run.output()).contains(database + ".public.t: ");
    assertNothingRan();
  }

  @Test
  void noSettingOfADatabaseStopsTheDryRun() throws Exception {
    for (String setting :
        List.of(
            "default_transaction_read_only = on",
            "default_transaction_isolation = serializable",
            "statement_timeout = 1",
            "idle_session_timeout = 1",
            "idle_in_transaction_session_timeout = 1")) {
      admin.must("ALTER DATABASE " + database + " SET " + setting);
    }
    Shell.Result run =
        Shell.run(
            Map.of(),
            ProcessCluster.command(
                "migrate", "--dir=" + cluster.directory().root(), "--to=b", "--dry-run"));
    admin.must("ALTER DATABASE " + database + " RESET ALL");
    assertThat(run.output()).contains(database + ".public.t: ", "Nothing was moved");
  }

  @Test
  void theConsoleCallsOnlyBuiltInFunctionsAndStillReadsTriggers() throws Exception {
    putInTrigger("CREATE TABLE part PARTITION OF parts FOR VALUES IN (random())");
    shadowBuiltIns();
    URI console = URI.create("http://127.0.0.1:" + cluster.description().consolePort());
    try (HttpClient browser = HttpClient.newBuilder().cookieHandler(new CookieManager()).build()) {
      String form =
          "user=%s&password=%s"
              .formatted(
                  cluster.endpoint().user(),
                  URLEncoder.encode(cluster.endpoint().password(), StandardCharsets.UTF_8));
      browser.send(
          HttpRequest.newBuilder(console.resolve("/sign-in"))
              .POST(HttpRequest.BodyPublishers.ofString(form))
              .build(),
          HttpResponse.BodyHandlers.discarding());
      URI page = console.resolve("/table?schema=public&name=t&database=" + database);
      assertThat(
              browser
                  .send(HttpRequest.newBuilder(page).build(), HttpResponse.BodyHandlers.ofString())
                  .body())
          .contains("refused: on_write");
    }
    assertNothingRan();
  }
}
