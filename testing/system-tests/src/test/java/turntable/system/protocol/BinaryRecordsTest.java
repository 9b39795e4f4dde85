package turntable.system.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import turntable.system.EmbeddedCluster;
import turntable.system.transactions.Client;

class BinaryRecordsTest {
  /** After COPY's header, the row's count of columns, the record's length and its count. */
  private static final int FIRST_FIELD = 19 + 2 + 4 + 4;

  @Test
  @ExpectedToFail(value = "binary-record-ids", withExceptions = AssertionError.class)
  void aFieldHasTheIdOfItsDomain() throws SQLException, IOException {
    Connection connection = EmbeddedCluster.shared().connect();
    try (Client client = new Client(connection, "binary_records")) {
      client.must("CREATE DOMAIN cents AS int");
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT ROW(1::cents)) TO STDOUT (FORMAT binary)", bytes);
      assertThat(ByteBuffer.wrap(bytes.toByteArray()).getInt(FIRST_FIELD))
          .hasToString(client.must("SELECT 'cents'::regtype::oid"));
    }
  }
}
