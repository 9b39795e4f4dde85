package turntable.bench.client;

import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** Rows that the driver has received. */
public record DriverRows(ResultSet rows) implements Rows {
  @Override
  public boolean next() throws SQLException {
    return rows.next();
  }

  @Override
  public boolean isNull(int column) throws SQLException {
    return rows.getBytes(column) == null;
  }

  @Override
  public long getLong(int column) throws SQLException {
    return rows.getLong(column);
  }

  @Override
  public double getDouble(int column) throws SQLException {
    return rows.getDouble(column);
  }

  @Override
  public boolean getBoolean(int column) throws SQLException {
    return rows.getBoolean(column);
  }

  @Override
  public @Nullable BigDecimal getBigDecimal(int column) throws SQLException {
    return rows.getBigDecimal(column);
  }

  @Override
  public String getString(int column) throws SQLException {
    return rows.getString(column);
  }

  @Override
  public LocalDate getDate(int column) throws SQLException {
    return rows.getObject(column, LocalDate.class);
  }

  @Override
  public OffsetDateTime getTime(int column) throws SQLException {
    return rows.getObject(column, OffsetDateTime.class);
  }
}
