package turntable.bench.work;

import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import turntable.bench.check.WrongAnswer;
import turntable.bench.client.Client;
import turntable.bench.data.LedgerTable;

/** A question about one table, as the driver's own metadata calls and BI tools ask it. */
record CatalogQuery(LedgerTable table, Question question) implements Operation {
  enum Question {
    TABLES,
    COLUMNS,
    PRIMARY_KEY,
    INFORMATION_SCHEMA
  }

  @Override
  public Kind kind() {
    return Kind.CATALOG;
  }

  @Override
  public void run(Client client, Observer observer) throws SQLException {
    DatabaseMetaData metadata = client.connection().getMetaData();
    String schemaPattern = table.schema().replace("_", "\\_");
    String tablePattern = table.name().replace("_", "\\_");
    List<String> names =
        switch (question) {
          case TABLES ->
              names(
                  metadata.getTables(null, schemaPattern, tablePattern, new String[] {"TABLE"}),
                  "TABLE_NAME");
          case COLUMNS ->
              names(metadata.getColumns(null, schemaPattern, tablePattern, "%"), "COLUMN_NAME");
          case PRIMARY_KEY ->
              names(metadata.getPrimaryKeys(null, table.schema(), table.name()), "COLUMN_NAME");
          case INFORMATION_SCHEMA -> {
            try (PreparedStatement statement =
                client.prepare(
                    "SELECT column_name, data_type, is_nullable FROM information_schema.columns WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position",
                    table.schema(),
                    table.name())) {
              yield names(statement.executeQuery(), "column_name");
            }
          }
        };
    observer.answered();
    List<String> expected =
        switch (question) {
          case TABLES -> List.of(table.name());
          case COLUMNS, INFORMATION_SCHEMA -> table.layout().columnNames();
          case PRIMARY_KEY -> List.of("id");
        };
    WrongAnswer.expect(expected, names, this::toString);
  }

  private static List<String> names(ResultSet rows, String column) throws SQLException {
    try (rows) {
      List<String> names = new ArrayList<>();
      while (rows.next()) {
        names.add(rows.getString(column));
      }
      return names;
    }
  }
}
