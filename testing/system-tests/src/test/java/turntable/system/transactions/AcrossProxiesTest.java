package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.catalog.protocol.Request.Submit;
import turntable.catalog.state.Command;
import turntable.system.RestlessSessions;

/** What a session has fixed through one proxy holds through the other. */
class AcrossProxiesTest extends TappedCluster {
  private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

  @Test
  void aPieceUsesAForeignKeysPresentTiming() {
    one.must("CREATE TABLE child (id int PRIMARY KEY CONSTRAINT k REFERENCES t)");
    String childFirst = "INSERT INTO child VALUES (%1$d); INSERT INTO t VALUES (%1$d)";
    for (int id = 10; id < 100; ) {
      one.must("ALTER TABLE child ALTER CONSTRAINT k DEFERRABLE INITIALLY DEFERRED");
      for (int i = 0; i < 12; i++) {
        two.must(childFirst.formatted(id++));
      }
      one.must("ALTER TABLE child ALTER CONSTRAINT k NOT DEFERRABLE");
      assertThat(two.run(childFirst.formatted(id++))).isEqualTo("error 23503");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TABLE t", "LOCK t IN ACCESS SHARE MODE"})
  void anImporterOfASnapshotLocksWhatItReads(String read) {
    String adopt = export();
    two.must("ALTER TABLE t ADD later int", "DELETE FROM t", BEGIN, adopt, read);
    assertThat(one.run("LOCK t NOWAIT")).isEqualTo("error 55P03");
    assertThat(two.must(read, "SELECT count(*) FROM t")).isEqualTo("2");
    two.must("COMMIT");
    one.must("ROLLBACK", "DROP TABLE t");
  }

  @Test
  void aSnapshotIsNotInvalidBecauseItsExportersProxyIsSilent() {
    String adopt = export();
    two.must(BEGIN);
    tap("proxy-1").whileFrozen(() -> assertThat(two.run(adopt)).isEqualTo("error 40001"));
    two.must("ROLLBACK", BEGIN, adopt);
  }

  /** The flip to A finds nothing to do, and would otherwise undo the other with no record. */
  @Test
  void overlappingFlipsAreAllRecorded() {
    Tap.Trap flip =
        tap("proxy-1")
            .holdRequest(message ->
                message instanceof Submit submit
                    && submit.commands().list().stream().anyMatch(Command.Flip.class::isInstance));
    CompletableFuture<String> toA = one.start("ALTER TABLE t SET ENGINE a");
    CompletableFuture.anyOf(toA, flip.sprung()).join();
    two.must("ALTER TABLE t SET ENGINE b");
    flip.open();
    toA.join();
    String count = "SELECT count(*) FROM turntable.%s WHERE table_schema = current_schema %s";
    assertThat(two.must(count.formatted("moves", "")))
        .isEqualTo(two.must(count.formatted("commits", "AND operation = 'route'")));
  }

  @Test
  void aTimeMeansTheSameRowsAfterAMove() throws SQLException, IOException {
    try (Client reader = new Client(cluster.connect(), schema)) {
      Instant ahead = Instant.now().plusMillis(900);
      String before =
          reader.must("SET turntable.as_of = '" + ahead + "'", "SELECT count(*) FROM t");
      one.must("DELETE FROM t");
      try (RestlessSessions _ = new RestlessSessions(cluster.directory())) {
        for (int i = 0; i < 30; i++) {
          LockSupport.parkNanos(30_000_000);
          assertThat(reader.must("SELECT count(*) FROM t")).isEqualTo(before);
        }
      }
    }
  }

  private String export() {
    return "SET TRANSACTION SNAPSHOT '" + one.must(BEGIN, "SELECT pg_export_snapshot()") + "'";
  }
}
