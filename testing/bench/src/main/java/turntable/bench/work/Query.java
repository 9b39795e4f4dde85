package turntable.bench.work;

import java.sql.SQLException;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import turntable.bench.check.Books;
import turntable.bench.client.Rows;

/** A read that can be sent without the driver, and whose answer has the same check either way. */
public interface Query extends Operation {
  Books books();

  String sql();

  /** Its parameters. Null if it needs the driver, for a transaction or another type. */
  long @Nullable [] plainValues();

  /** The {@code read} was opened before the query was sent, by a session in that zone. */
  void check(Rows rows, Books.Read read, ZoneId zone, Observer observer) throws SQLException;
}
