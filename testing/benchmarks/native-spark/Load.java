import static java.nio.charset.StandardCharsets.UTF_8;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.sql.Connection;
import java.sql.SQLException;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * Arguments: DIRECTORY SCALE SHARE SHARES SCHEMA_FILE. Writes all of TPC-H there as Parquet, and
 * copies one share of it to the endpoint. Share 0 creates the tables instead. There are two
 * schemas: timed, and a smaller one named warm.
 */
void main(String[] arguments) throws Exception {
  double scale = Double.parseDouble(arguments[1]);
  int share = Integer.parseInt(arguments[2]);
  int shares = Integer.parseInt(arguments[3]);
  if (share == 0) {
    create("warm", Path.of(arguments[4]));
    create("timed", Path.of(arguments[4]));
  }
  awaitTables();
  Instant start = Instant.now();
  List<Future<?>> copies = new ArrayList<>();
  List<Future<?>> files = new ArrayList<>();
  ExecutorService copiers = Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().factory());
  Map.of("warm", scale / 30, "timed", scale)
      .forEach((schema, size) -> {
        for (TpchTable<?> table : TpchTable.getTables()) {
          if (share > 0) {
            copies.add(
                copiers.submit(
                    () -> copy(schema, table, table.createGenerator(size, share, shares))));
          }
          Path folder = Path.of(arguments[0], schema, table.getTableName());
          boolean large = List.of("lineitem", "orders", "partsupp").contains(table.getTableName());
          int parts = (int) Math.ceil(large ? size * 4 : size);
          IntStream.rangeClosed(1, parts)
              .forEach(part ->
                  files.add(
                      ForkJoinPool.commonPool()
                          .submit(() -> write(folder, table, size, part, parts))));
        }
      });
  await(files, "wrote Parquet", start);
  await(copies, "copied", start);
}

void await(List<Future<?>> work, String done, Instant start) throws Exception {
  for (Future<?> one : work) {
    one.get();
  }
  IO.println(done + " within " + Duration.between(start, Instant.now()).toSeconds() + " s");
}

void create(String schema, Path definitions) throws Exception {
  try (Connection connection = Endpoint.connect(schema, "")) {
    var sql = connection.createStatement();
    sql.execute("CREATE SCHEMA " + schema + ";" + Files.readString(definitions));
    for (String view : Texts.views()) {
      sql.execute(view);
    }
    for (TpchTable<?> table : TpchTable.getTables()) {
      sql.execute("ALTER TABLE " + table.getTableName() + " SET ENGINE b");
    }
  }
}

void awaitTables() throws SQLException, InterruptedException {
  String ready =
      "SELECT 1 FROM turntable.routes WHERE engine = 'b' HAVING count(*) = "
          + 2 * TpchTable.getTables().size();
  try (Connection connection = Endpoint.connect("public", "")) {
    while (!connection.createStatement().executeQuery(ready).next()) {
      Thread.sleep(200);
    }
  }
}

long copy(String schema, TpchTable<?> table, Iterable<? extends TpchEntity> rows) throws Exception {
  try (Connection connection = Endpoint.connect(schema, "")) {
    var copy =
        new PGCopyOutputStream(
            connection.unwrap(PGConnection.class),
            "COPY " + table.getTableName() + " FROM STDIN (DELIMITER '|')");
    for (TpchEntity row : rows) {
      byte[] line = row.toLine().getBytes(UTF_8);
      line[line.length - 1] = '\n';
      copy.write(line);
    }
    return copy.endCopy();
  } catch (SQLException e) {
    if (!"40001".equals(e.getSQLState())) {
      throw e;
    }
    IO.println("copying " + table.getTableName() + " again: " + e.getMessage());
    return copy(schema, table, rows);
  }
}

<E extends TpchEntity> Path write(
    Path folder, TpchTable<E> table, double scale, int part, int parts) throws IOException {
  Path file = Files.createDirectories(folder).resolve(part + ".parquet");
  Iterable<E> rows = table.createGenerator(scale, part, parts);
  if (!rows.iterator().hasNext()) {
    return file;
  }
  MessageType schema =
      MessageTypeParser.parseMessageType(
          table.getColumns().stream()
              .map(this::field)
              .collect(Collectors.joining("", "message row {", "}")));
  try (var out =
      ExampleParquetWriter.builder(new LocalOutputFile(file))
          .withType(schema)
          .withCompressionCodec(CompressionCodecName.SNAPPY)
          .build()) {
    for (E row : rows) {
      Group group = new SimpleGroup(schema);
      int field = 0;
      for (TpchColumn<E> column : table.getColumns()) {
        switch (column.getType().getBase()) {
          case IDENTIFIER -> group.add(field++, column.getIdentifier(row));
          case INTEGER -> group.add(field++, column.getInteger(row));
          case DATE -> group.add(field++, column.getDate(row));
          case DOUBLE -> group.add(field++, Math.round(column.getDouble(row) * 100));
          case VARCHAR -> group.add(field++, column.getString(row));
        }
      }
      out.write(group);
    }
  }
  return file;
}

String field(TpchColumn<?> column) {
  String form =
      switch (column.getType().getBase()) {
        case IDENTIFIER -> "optional int64 %s;";
        case INTEGER -> "optional int32 %s;";
        case DATE -> "optional int32 %s (DATE);";
        case DOUBLE -> "optional int64 %s (DECIMAL(15,2));";
        case VARCHAR -> "optional binary %s (STRING);";
      };
  return form.formatted(column.getColumnName());
}
