package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import turntable.system.*;
import turntable.system.ToleratesPauses;

/**
 * Each script must print the same rows, tags, notices and SQLSTATEs as on PostgreSQL, with its
 * tables on either engine.
 */
@ToleratesPauses
final class ScriptsTest {
  private static Postgres postgres;
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void start(@TempDir Path directory) {
    postgres = new Postgres();
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    postgres.close();
  }

  static List<String> scripts() {
    return List.of(
        "tables",
        "definitions",
        "shown",
        "views",
        "transactions",
        "settings",
        "cursors",
        "copy",
        "rights",
        "grants",
        "sequences",
        "alterations",
        "zones",
        "modes",
        "generated",
        "foreign_keys",
        "row_types",
        "enums",
        "domains",
        "refreshes",
        "databases",
        "partitions",
        "chained_writes",
        "addresses");
  }

  @ParameterizedTest
  @SplitSource("scripts")
  void printsWhatPostgresPrints(String script) {
    String expected = transcript(postgres, script);
    for (String engine : List.of("a", "b")) {
      Psql.run(cluster, "-c", "ALTER SYSTEM SET turntable.default_engine = " + engine);
      assertThat(transcript(cluster, script)).as("on engine " + engine).isEqualTo(expected);
    }
  }

  @Test
  void aDumpOfEitherRestoresIntoTheOther(@TempDir Path directory) {
    String dump = directory.resolve("dump.sql").toString();
    Psql.run(postgres, "-f", Psql.resource("dumped.sql"));
    postgres.client(Postgres.BIN + "/pg_dump", "--schema=books", "--file", dump).checked();
    Psql.run(cluster, "-c", "CREATE ROLE postgres", "--single-transaction", "-f", dump);
    compareBooks();

    Stream.of(postgres, cluster)
        .forEach(server -> Psql.run(server, "-c", "DROP SCHEMA books CASCADE"));
    Psql.run(cluster, "-f", Psql.resource("dumped.sql"));
    cluster
        .client(Postgres.BIN + "/pg_dump", "--schema=books", "--no-owner", "--file", dump)
        .checked();
    Psql.run(postgres, "--single-transaction", "-f", dump);
    compareBooks();
  }

  @Test
  @InEveryPart
  void aDumpOfEverythingLeavesOutTurntablesOwnSchema() {
    assertThat(cluster.client(Postgres.BIN + "/pg_dump", "--schema-only").checked())
        .contains("dump complete")
        .doesNotContain("turntable.routes", "SCHEMA turntable");
  }

  @Test
  @InEveryPart
  void aDumpCanBeAnArchive(@TempDir Path directory) {
    String dump = directory.resolve("dump").toString();
    cluster.client(Postgres.BIN + "/pg_dump", "-Fc", "--schema-only", "--file", dump).checked();
    assertThat(cluster.client(Postgres.BIN + "/pg_restore", "-C", "--file=-", dump).checked())
        .contains("CREATE DATABASE");
  }

  private static void compareBooks() {
    for (String check :
        List.of(
            "SELECT * FROM books.accounts ORDER BY id",
            "SELECT * FROM books.\"Entries\" ORDER BY id",
            "SELECT * FROM books.balances ORDER BY name",
            "SELECT * FROM books.a_count ORDER BY account",
            "SELECT * FROM books.a_few, books.all_tags",
            "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f' AND connamespace = 'books'::regnamespace ORDER BY 1",
            "SELECT nextval('books.invoice')",
            "INSERT INTO books.lines (booked) VALUES ('2025-03-01') RETURNING *",
            "SELECT * FROM books.a_half ORDER BY id",
            "SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits WHERE inhparent::regclass::text LIKE 'books.%' ORDER BY 1",
            "SELECT * FROM books.staged ORDER BY 1",
            "SELECT *, enum_range(stage) FROM books.payouts ORDER BY stage",
            "INSERT INTO books.payouts DEFAULT VALUES RETURNING *",
            "INSERT INTO books.labels (title) VALUES ('two') RETURNING *",
            "INSERT INTO books.accounts (name) VALUES ('next') RETURNING id, kind",
            "INSERT INTO books.\"Entries\" (account_id) VALUES (1) RETURNING id")) {
      assertThat(Psql.query(cluster, check)).as(check).isEqualTo(Psql.query(postgres, check));
    }
  }

  private static String transcript(Server server, String script) {
    Psql.run(
        server,
        "-c",
        "DROP SCHEMA IF EXISTS " + script + " CASCADE",
        "-c",
        "CREATE SCHEMA " + script);
    return server
        .client(
            "psql",
            "-X",
            "-A",
            "-e",
            "-v",
            "VERBOSITY=sqlstate",
            "-d",
            "options=--search_path=" + script,
            "-f",
            Psql.resource(script + ".sql"))
        .checked();
  }
}
