package turntable.system.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** The TPC-H tables and queries, from Trino's generator. */
final class Tpch {
  static final int QUERIES = 22;

  /** Each COPY loads this share of scale 1. */
  private static final double SCALE_PER_COPY = 0.1;

  private Tpch() {}

  static void load(Connection connection, double scale) throws SQLException, IOException {
    try (var statement = connection.createStatement()) {
      statement.execute(resource(Tpch.class, "schema.sql"));
      int parts = (int) Math.ceil(scale / SCALE_PER_COPY);
      for (TpchTable<?> table : TpchTable.getTables()) {
        for (int part = 1; part <= parts; part++) {
          StringBuilder lines = new StringBuilder();
          for (TpchEntity row : table.createGenerator(scale, part, parts)) {
            String line = row.toLine();
            lines.append(line, 0, line.length() - 1).append('\n');
          }
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "COPY " + table.getTableName() + " FROM STDIN (DELIMITER '|')",
                  new StringReader(lines.toString()));
        }
      }
      statement.execute("ANALYZE");
    }
  }

  /** A query's statements. The last gives its result. */
  static List<String> query(int number) throws IOException {
    return Stream.of(
            resource(TpchTable.class, "queries/q" + number + ".sql")
                .replaceAll("--.*", "")
                .split(";"))
        .filter(sql -> !sql.isBlank())
        .toList();
  }

  private static String resource(Class<?> beside, String name) throws IOException {
    try (InputStream in = beside.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
