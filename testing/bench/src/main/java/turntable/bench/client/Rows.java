package turntable.bench.client;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** An answer's rows, as the checks read them. The methods mean what those of a ResultSet do. */
public interface Rows {
  boolean next() throws SQLException;

  boolean isNull(int column) throws SQLException;

  long getLong(int column) throws SQLException;

  double getDouble(int column) throws SQLException;

  boolean getBoolean(int column) throws SQLException;

  @Nullable BigDecimal getBigDecimal(int column) throws SQLException;

  // The rest are for columns that are not null.

  String getString(int column) throws SQLException;

  LocalDate getDate(int column) throws SQLException;

  /** In UTC. */
  OffsetDateTime getTime(int column) throws SQLException;
}
