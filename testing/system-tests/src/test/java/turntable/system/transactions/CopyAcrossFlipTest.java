package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import turntable.system.EmbeddedCluster;

/** A client's rows cannot be asked for again, so they are saved before any is locked. */
class CopyAcrossFlipTest {
  @Test
  void wideRowsThatAForeignKeyChecksOutlastAFlip() throws SQLException {
    String note = "x".repeat(20_000);
    String rows =
        IntStream.rangeClosed(1, 1_800)
            .mapToObj(id -> id + "\t1\t" + note + "\n")
            .collect(Collectors.joining());
    try (Client blocker = new Client(EmbeddedCluster.shared().connect(), "copy_flip");
        Client other = new Client(EmbeddedCluster.shared().connect(), "copy_flip");
        Connection loader = EmbeddedCluster.shared().connect()) {
      other.must(
          "CREATE TABLE p (id int PRIMARY KEY)",
          "INSERT INTO p VALUES (1)",
          "CREATE TABLE t (id int PRIMARY KEY, p int REFERENCES p, note text)",
          "ALTER TABLE t SET ENGINE a");
      blocker.must("BEGIN", "INSERT INTO t VALUES (900)");
      CopyManager copies = loader.unwrap(PGConnection.class).getCopyAPI();
      String copy = "COPY " + other.must("SELECT current_schema") + ".t FROM STDIN";
      CompletableFuture<String> load =
          CompletableFuture.supplyAsync(() -> load(copies, copy, rows), Thread::startVirtualThread);
      other.awaitLockWaitOf(load);
      assertThat(load).isNotDone();
      other.must("ALTER TABLE t SET ENGINE b");
      blocker.must("ROLLBACK");
      assertThat(load.join()).isEqualTo("1800 rows");
      assertThat(other.must("SELECT count(*), sum(length(note)) FROM t"))
          .isEqualTo("1800|36000000");
    }
  }

  private static String load(CopyManager copies, String copy, String rows) {
    try {
      return copies.copyIn(copy, new StringReader(rows)) + " rows";
    } catch (SQLException | IOException error) {
      return error.toString();
    }
  }
}
