package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.*;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.system.*;

/** What another session can do while a client holds back the rest of its request. */
@ToleratesPauses
final class SlowSendersTest {
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  private static Postgres postgres;

  private interface Script {
    List<String> play(RawClient slow, RawClient other, String schema) throws IOException;
  }

  @BeforeAll
  static void start() {
    postgres = new Postgres();
  }

  @AfterAll
  static void stop() {
    postgres.close();
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN; UPDATE t SET id = 2, COMMIT, SELECT id FROM t FOR UPDATE",
    "BEGIN; UPDATE t SET id = 2, ROLLBACK, SELECT id FROM t FOR UPDATE",
    "SELECT pg_advisory_lock(5417), SELECT pg_advisory_unlock(5417), SELECT pg_advisory_xact_lock(5417)"
  })
  void anExecuteRunsBeforeItsSync(String take, String free, String want) throws IOException {
    same((slow, other, _) -> {
      ask(slow, take);
      slow.send(run(free));
      List<String> replies = ask(other, "SET lock_timeout = '8s'; " + want);
      slow.send(SYNC);
      replies.addAll(slow.repliesUntil("Z"));
      return replies;
    });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER INDEX t_pkey RENAME TO k",
        "ALTER SCHEMA @ RENAME TO @_2; SET search_path = @_2"
      })
  void aCopyOutlastsWhatItsLockLetsPass(String change) throws IOException {
    same((slow, other, schema) -> {
      slow.send(query("COPY t FROM STDIN"));
      slow.repliesUntil("G");
      List<String> replies = ask(other, change.replace("@", schema));
      slow.send(copyData("2\n"), message('c'));
      replies.addAll(slow.repliesUntil("Z"));
      replies.addAll(ask(other, "SELECT id FROM t ORDER BY id"));
      return replies;
    });
  }

  private static List<String> ask(RawClient client, String sql) throws IOException {
    client.send(query(sql));
    return client.repliesUntil("Z");
  }

  private static void same(Script script) throws IOException {
    String schema = "slow_" + SCHEMAS.incrementAndGet();
    assertThat(play(script, EmbeddedCluster.shared(), schema))
        .containsExactlyElementsOf(play(script, postgres, schema));
  }

  private static List<String> play(Script script, Server server, String schema) throws IOException {
    try (RawClient slow = loggedIn(server.endpoint());
        RawClient other = loggedIn(server.endpoint())) {
      String setUp =
          "CREATE SCHEMA @; CREATE TABLE @.t (id int PRIMARY KEY); INSERT INTO @.t VALUES (1)";
      assertThat(ask(slow, setUp.replace("@", schema))).contains("C INSERT 0 1");
      for (RawClient each : List.of(slow, other)) {
        ask(each, "SET search_path = " + schema);
      }
      return script.play(slow, other, schema);
    }
  }
}
