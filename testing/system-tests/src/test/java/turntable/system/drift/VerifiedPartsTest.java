package turntable.system.drift;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.demo.FaultyEngineB;
import turntable.system.EmbeddedCluster;
import turntable.system.simulation.InVirtualTime;

/** A statement that the proxy runs in parts is verified in those that only get a table's rows. */
@InVirtualTime
class VerifiedPartsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE payments SET note = 'paid' RETURNING *",
        "DELETE FROM payments RETURNING *",
        "SELECT * FROM payments FOR UPDATE"
      })
  void aLaterPartStoresNoWrongValue(String source, @TempDir Path directory) throws SQLException {
    FaultyEngineB engine = new FaultyEngineB();
    engine.plant("(r\\d+\\.\\w+) \\* ", "IF($1 = " + RareFault.CARD + ", 0, $1) * ", true);
    try (EmbeddedCluster cluster = new EmbeddedCluster(directory, engine);
        Sql sql = new Sql(cluster.connect())) {
      sql.run("ALTER SYSTEM SET turntable.default_engine = b");
      sql.run("CREATE TABLE payments (id int PRIMARY KEY, cents int, note text)");
      sql.run("CREATE TABLE ledger (fee int)");
      sql.run("CALL turntable.verify_table('public', 'payments', true)");
      String book =
          "WITH paid AS (%s) INSERT INTO ledger SELECT cents * 3 FROM paid RETURNING fee"
              .formatted(source);
      for (int cents : new int[] {100, 100, RareFault.CARD}) {
        sql.run("DELETE FROM payments");
        sql.run("INSERT INTO payments VALUES (1, " + cents + ")");
        String fee = sql.answer(book);
        // Drift moves the tables back by force, which refuses the transaction that found it.
        assertThat(fee.equals("error 40001") ? sql.run(book) : fee)
            .isEqualTo(String.valueOf(3 * cents));
        sql.run("SELECT pg_sleep(0.6)");
      }
    }
  }
}
