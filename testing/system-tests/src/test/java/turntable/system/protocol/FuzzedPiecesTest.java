package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static turntable.system.protocol.RawClient.FLUSH;
import static turntable.system.protocol.RawClient.SYNC;
import static turntable.system.protocol.RawClient.bind;
import static turntable.system.protocol.RawClient.describe;
import static turntable.system.protocol.RawClient.execute;
import static turntable.system.protocol.RawClient.message;
import static turntable.system.protocol.RawClient.parse;
import static turntable.system.protocol.RawClient.query;
import static turntable.system.protocol.RawClient.run;
import static turntable.system.protocol.RawClient.together;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;

/**
 * Makes up pipelines that hold whole transactions, with odd and failing messages among them.
 * Reading ahead must never make the replies differ from PostgreSQL's.
 */
final class FuzzedPiecesTest {
  private static final String ADD = "UPDATE t SET n = n + $1 WHERE id = 1";
  private static final String READ = "SELECT n FROM t WHERE id = 1";

  private static final List<byte[]> USUAL =
      List.of(
          together(bind("", "add", 0, "3"), execute("", 0)),
          together(bind("", "add", 0, "-7"), execute("", 1)),
          together(bind("", "read", 1), describe('P', ""), execute("", 0)),
          together(
              parse("", ADD + " RETURNING *"),
              describe('S', ""),
              bind("", "", 0, "2"),
              execute("", 0)),
          // The read does not see the suspended write. A write of the same rows would be refused.
          together(
              parse("", "UPDATE t SET n = n + 1 WHERE id IN (1, 2) RETURNING 0"),
              bind("", "", 0),
              execute("", 1),
              bind("", "read", 0),
              execute("", 0)),
          run("INSERT INTO t VALUES (2, 0) ON CONFLICT DO NOTHING"),
          run(READ + " FOR UPDATE"));

  private static final List<byte[]> ODD =
      List.of(
          SYNC,
          FLUSH,
          query(READ),
          query("UPDATE t SET n = n + 5 WHERE id = 1"),
          query("UPDATE t SET n = n + 1 WHERE id = 2; " + READ),
          run("BEGIN"),
          run("COMMIT"),
          run("COMMIT AND CHAIN"),
          run("ROLLBACK"),
          run("SET LOCAL lock_timeout = '1min'"),
          run("INSERT INTO t VALUES (1, 0)"),
          run("UPDATE t SET missing = 1"),
          run(""),
          together(bind("", "add", 0, "x"), execute("", 0)),
          together(bind("", "add", 0), execute("", 0)),
          together(bind("", "missing", 0), execute("", 0)),
          together(parse("once", READ), bind("", "once", 0), execute("", 0)),
          message('C', 'S', "once"),
          describe('S', "missing"),
          bind("early", "read", 0),
          execute("early", 0));

  @Test
  void repliesAreThoseOfPostgres() throws IOException {
    try (Postgres postgres = new Postgres();
        RawClient oracle = RawClient.loggedIn(postgres.endpoint());
        RawClient tested = RawClient.loggedIn(EmbeddedCluster.shared().endpoint())) {
      List<byte[]> setUp =
          List.of(
              query(
                  "CREATE SCHEMA fuzzed_pieces; SET search_path = fuzzed_pieces;"
                      + " CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO t VALUES (1, 0), (2, 0)"),
              parse("add", ADD),
              parse("read", READ));
      assertThat(repliesTo(setUp, tested)).isEqualTo(repliesTo(setUp, oracle));
      Random random = new Random(1);
      for (int round = 0; round < Integer.getInteger("pieces", 500); round++) {
        List<byte[]> messages = pipeline(random);
        assertThat(repliesTo(messages, tested))
            .as(() ->
                new String(together(messages.toArray(byte[][]::new)), StandardCharsets.ISO_8859_1)
                    .replaceAll("\\p{Cntrl}+", "|"))
            .isEqualTo(repliesTo(messages, oracle));
      }
    }
  }

  private static List<byte[]> pipeline(Random random) {
    List<byte[]> messages = new ArrayList<>();
    for (int count = 2 + random.nextInt(5); count > 0; count--) {
      List<byte[]> kind = random.nextInt(4) == 0 ? ODD : USUAL;
      messages.add(kind.get(random.nextInt(kind.size())));
    }
    if (random.nextBoolean()) {
      messages.addFirst(random.nextBoolean() ? run("BEGIN") : query("BEGIN"));
      messages.add(random.nextBoolean() ? run("COMMIT") : query("COMMIT"));
    }
    return messages;
  }

  /** The last request's copy of no rows marks the end. */
  private static List<String> repliesTo(List<byte[]> messages, RawClient client)
      throws IOException {
    client.send(
        together(messages.toArray(byte[][]::new)),
        SYNC,
        query("ROLLBACK"),
        query(
            "UPDATE t SET n = n % 10 WHERE id = 1 RETURNING n; COPY (SELECT WHERE false) TO STDOUT"));
    List<String> replies = new ArrayList<>(client.repliesUntil("c"));
    replies.addAll(client.repliesUntil("Z"));
    return replies;
  }
}
