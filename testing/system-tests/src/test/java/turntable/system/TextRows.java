package turntable.system;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A query's result as the text that a client sees. */
public final class TextRows {
  private TextRows() {}

  public static List<List<String>> of(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      List<List<String>> rows = new ArrayList<>();
      while (results.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          row.add(Objects.requireNonNullElse(results.getString(column), "NULL"));
        }
        rows.add(row);
      }
      return rows;
    }
  }
}
