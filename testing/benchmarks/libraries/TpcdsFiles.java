import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;

/** A dimension's key is its first column. */
static final Map<String, String> KEYS_OF_FACTS =
    Map.of(
        "store_sales", "ss_ticket_number, ss_item_sk",
        "store_returns", "sr_ticket_number, sr_item_sk",
        "catalog_sales", "cs_order_number, cs_item_sk",
        "catalog_returns", "cr_order_number, cr_item_sk",
        "web_sales", "ws_order_number, ws_item_sk",
        "web_returns", "wr_order_number, wr_item_sk",
        "inventory", "inv_date_sk, inv_item_sk, inv_warehouse_sk");

/** Arguments: DIRECTORY SCALE. Writes schema.sql, TABLE.PART.tbl and qNN.sql. */
void main(String[] arguments) throws Exception {
  Path directory = Files.createDirectories(Path.of(arguments[0]));
  int parts = Runtime.getRuntime().availableProcessors();
  Session session =
      Session.getDefaultSession()
          .withScale(Double.parseDouble(arguments[1]))
          .withParallelism(parts);
  List<String> schema = new ArrayList<>();
  List<Callable<Path>> files = new ArrayList<>();
  for (Table table : Table.getBaseTables()) {
    if (table == Table.DBGEN_VERSION) {
      continue;
    }
    schema.add(
        "CREATE TABLE %s (%s, PRIMARY KEY (%s));"
            .formatted(
                table.getName(),
                Stream.of(table.getColumns()).map(this::define).collect(Collectors.joining(", ")),
                KEYS_OF_FACTS.getOrDefault(table.getName(), table.getColumns()[0].getName())));
    IntStream.rangeClosed(1, parts)
        .forEach(part ->
            files.add(() -> {
              Path file = directory.resolve(table.getName() + "." + part + ".tbl");
              try (Writer out = Files.newBufferedWriter(file)) {
                for (List<List<String>> rows :
                    Results.constructResults(
                        table, session.withTable(table).withChunkNumber(part))) {
                  out.append(
                      rows.getFirst().stream()
                          .map(value -> Objects.toString(value, ""))
                          .collect(Collectors.joining("|", "", "\n")));
                }
              }
              return file;
            }));
  }
  for (Future<Path> file : ForkJoinPool.commonPool().invokeAll(files)) {
    if (Files.size(file.get()) == 0) {
      Files.delete(file.get());
    }
  }
  Files.write(directory.resolve("schema.sql"), schema);
  for (int number = 1; number <= 99; number++) {
    Files.writeString(directory.resolve("q%02d.sql".formatted(number)), query(number));
  }
}

String define(Column column) {
  var type = column.getType();
  return column.getName()
      + " "
      + switch (type.getBase()) {
        case IDENTIFIER -> "bigint";
        case DECIMAL ->
            "numeric(%d, %d)"
                .formatted(type.getPrecision().orElseThrow(), type.getScale().orElseThrow());
        case CHAR, VARCHAR -> "text";
        case INTEGER, DATE, TIME -> type.getBase().name();
      };
}

/** Spark's text in PostgreSQL's spelling. Of a query in two parts, the first. */
String query(int number) throws IOException {
  String name = "/tpcds/q" + number + (Set.of(14, 23, 24, 39).contains(number) ? "a" : "") + ".sql";
  try (InputStream in = Table.class.getResourceAsStream(name)) {
    return new String(in.readAllBytes())
            .replace('`', '"')
            .replaceAll("(?i)interval (\\d+ days?)", "interval '$1'")
            .replaceAll("c_last_review_date\\b", "c_last_review_date_sk")
            .replace(") returns", ") AS returns")
            .replace(") at,", ") mornings,")
            .replaceAll(
                "(?s)(grouping\\(\\w+\\) \\+ grouping\\(\\w+\\))(.*WHEN )lochierarchy", "$1$2$1")
        + ";\n";
  }
}
