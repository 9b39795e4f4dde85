package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.CLOSED;
import static turntable.system.protocol.RawClient.SYNC;
import static turntable.system.protocol.RawClient.bind;
import static turntable.system.protocol.RawClient.copyData;
import static turntable.system.protocol.RawClient.execute;
import static turntable.system.protocol.RawClient.loggedIn;
import static turntable.system.protocol.RawClient.message;
import static turntable.system.protocol.RawClient.parse;
import static turntable.system.protocol.RawClient.query;
import static turntable.system.protocol.RawClient.run;
import static turntable.system.protocol.RawClient.together;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.Server;
import turntable.system.ToleratesPauses;

/** A statement means the same whatever else its request or its session holds. */
@ToleratesPauses
final class WholeRequestsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, note text, at timestamptz);
      CREATE TABLE old AS SELECT 500::bigint AS n;
      CREATE FUNCTION f() RETURNS SETOF bigint LANGUAGE sql AS 'SELECT n FROM old'
      """;

  private static Postgres postgres;

  @BeforeAll
  static void start() {
    postgres = new Postgres();
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  @TestFactory
  Stream<DynamicTest> requests() {
    String stamped = "INSERT INTO t VALUES (%d, current_query(), statement_timestamp())";
    byte[] stamps = query("SELECT note, rank() OVER (ORDER BY at) FROM t ORDER BY id");
    return Stream.of(
        same(
            "what follows a Parse is saved",
            parse("later", "SELECT f() FROM t"),
            run("TRUNCATE old"),
            run("ANALYZE t"),
            SYNC,
            query("TABLE old")),
        same(
            "a string that starts with PREPARE fails whole",
            query("CREATE TABLE large AS SELECT g % 29999 AS a FROM generate_series(1, 30000) g"),
            query("PREPARE q AS TABLE large; DROP TABLE old; CREATE UNIQUE INDEX ON large (a)"),
            query("TABLE old")),
        same(
            "a client does not get a function's rows",
            query("SELECT f()"),
            parse("", "SELECT n FROM old"),
            bind("", "", 1),
            execute("", 0),
            SYNC),
        same(
            "each statement of a pipeline has its own text and time",
            run(stamped.formatted(1)),
            run(stamped.formatted(2)),
            SYNC,
            stamps),
        same(
            "the statements of a string share their text",
            query(stamped.formatted(1) + "; " + stamped.formatted(2)),
            query("SELECT note FROM t")));
  }

  @Test
  void aSessionIsIdleAfterTheRestOfAFailedCopy() throws IOException {
    try (RawClient client = loggedIn(EmbeddedCluster.shared().endpoint())) {
      client.send(
          query("SET idle_session_timeout = 200"), copyData("y\n"), message('c'), message('H'));
      assertThat(client.repliesUntil(CLOSED)).endsWith("E 57P05", CLOSED);
    }
  }

  private static DynamicTest same(String name, byte[]... messages) {
    return DynamicTest.dynamicTest(
        name,
        () ->
            assertThat(replies(EmbeddedCluster.shared(), messages))
                .containsExactlyElementsOf(replies(postgres, messages)));
  }

  private static List<String> replies(Server server, byte[]... messages) throws IOException {
    String schema = "requests_" + UUID.randomUUID().toString().substring(0, 8);
    try (RawClient client = loggedIn(server.endpoint())) {
      client.send(
          query("CREATE SCHEMA " + schema + "; SET search_path = " + schema + "; " + TABLES));
      client.repliesUntil("Z");
      client.send(
          together(messages),
          query("SET client_min_messages = error; DROP SCHEMA " + schema + " CASCADE"),
          message('X'));
      return client.repliesUntil(CLOSED);
    }
  }
}
