package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;
import turntable.system.ToleratesPauses;
import turntable.system.transactions.Client;

/** An array's binary form names its elements' type, which need not be the column's own. */
@ToleratesPauses
class BinaryArraysTest {
  private record Load(String value, String column) {}

  private static final List<Load> LOADS =
      List.of(
          new Load("'{1,NULL}'::int[]", "cents[]"),
          new Load("'{-1}'::int[]", "cents[]"),
          new Load("'{4294967296}'::bigint[]", "cents[]"),
          new Load("'{1}'::cents[]", "int[]"),
          new Load("'{b}'::theirs[]", "ours[]"),
          new Load("'{a}'::theirs[]", "ours[]"),
          new Load("'{c}'::text[]", "ours[]"),
          new Load("'{1}'::int[]", "real[]"));

  @Test
  void onlyBuiltInTypesMustAgree() throws SQLException, IOException {
    try (Postgres postgres = new Postgres()) {
      assertThat(load(EmbeddedCluster.shared().connect())).isEqualTo(load(postgres.connect()));
    }
  }

  private static List<String> load(Connection connection) throws SQLException, IOException {
    List<String> outcomes = new ArrayList<>();
    CopyManager copy = connection.unwrap(PGConnection.class).getCopyAPI();
    try (Client client = new Client(connection, "binary_arrays")) {
      client.must("CREATE DOMAIN cents AS int CHECK (VALUE > 0)");
      client.must("CREATE TYPE theirs AS ENUM ('a', 'b'); CREATE TYPE ours AS ENUM ('b', 'c')");
      for (Load load : LOADS) {
        client.must("DROP TABLE IF EXISTS t; CREATE TABLE t (v " + load.column() + ")");
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        copy.copyOut("COPY (SELECT " + load.value() + ") TO STDOUT (FORMAT binary)", bytes);
        try {
          copy.copyIn(
              "COPY t FROM STDIN (FORMAT binary)", new ByteArrayInputStream(bytes.toByteArray()));
          outcomes.add(load + ": " + client.must("SELECT v::text FROM t"));
        } catch (SQLException refusal) {
          outcomes.add(load + ": " + refusal.getSQLState());
        }
      }
    }
    return outcomes;
  }
}
