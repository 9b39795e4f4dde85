import io.trino.tpch.TpchTable;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.apache.spark.sql.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/** Spark rounds a quotient of decimals to six places. */
static final BigDecimal ROUNDING = new BigDecimal("0.000001");

interface Session {
  List<List<Object>> run(String query) throws Exception;
}

/**
 * Arguments: SIDE WORK. Runs the queries on the small tables, four at a time, and then times each
 * once. The first answers are kept in WORK, and later runs are compared with them.
 */
void main(String[] arguments) throws Exception {
  String side = arguments[0];
  Path work = Path.of(arguments[1]);
  String chosen = System.getenv("QUERIES");
  List<Integer> numbers =
      chosen == null
          ? IntStream.rangeClosed(1, Texts.QUERIES).boxed().toList()
          : Stream.of(chosen.split(" ")).map(Integer::valueOf).toList();
  awaitExecutor(open(side, work, "warm"));
  long start = System.nanoTime();
  try (ExecutorService clients = Executors.newFixedThreadPool(4)) {
    List<Callable<Object>> runs = new ArrayList<>();
    numbers.forEach(number -> runs.add(() -> open(side, work, "warm").run(Texts.query(number))));
    for (Future<?> run : clients.invokeAll(runs)) {
      run.get();
    }
  }
  System.out.printf("%s: warmed up in %.0f s; seconds for each query:", side, secondsSince(start));
  Session session = open(side, work, "timed");
  double total = 0;
  int compared = 0;
  List<Integer> different = new ArrayList<>();
  for (int number : numbers) {
    start = System.nanoTime();
    List<List<Object>> rows = session.run(Texts.query(number));
    double seconds = secondsSince(start);
    total += seconds;
    System.out.printf(" %.1f", seconds);
    // Rows that tie may come in any order.
    List<String> cells =
        rows.stream()
            .map(row -> row.stream().map(String::valueOf).toList())
            .sorted(Comparator.comparing(List::toString))
            .flatMap(List::stream)
            .toList();
    Path first = work.resolve("answer." + number);
    if (Files.exists(first)) {
      compared++;
      if (!same(Files.readAllLines(first), cells)) {
        different.add(number);
      }
    } else {
      Files.write(first, cells);
    }
  }
  System.out.printf(
      "%n%s: total %.1f s; of %d answers compared, these differ: %s%n",
      side, total, compared, different);
  System.exit(different.isEmpty() ? 0 : 1);
}

void awaitExecutor(Session session) throws Exception {
  for (int attempt = 1; ; attempt++) {
    try {
      session.run("SELECT count(*) FROM nation");
      return;
    } catch (SQLException e) {
      if (!"40001".equals(e.getSQLState()) || attempt == 30) {
        throw e;
      }
    }
  }
}

double secondsSince(long start) {
  return (System.nanoTime() - start) / 1e9;
}

boolean same(List<String> one, List<String> other) {
  return one.size() == other.size()
      && IntStream.range(0, one.size()).allMatch(i -> same(one.get(i), other.get(i)));
}

boolean same(String one, String other) {
  try {
    return new BigDecimal(one).subtract(new BigDecimal(other)).abs().compareTo(ROUNDING) <= 0;
  } catch (NumberFormatException _) {
    return one.equals(other);
  }
}

Session open(String side, Path work, String schema) throws Exception {
  return side.equals("native") ? onParquet(work, schema) : throughEndpoint(schema);
}

Session throughEndpoint(String schema) throws Exception {
  Connection connection = Endpoint.connect(schema, "-c turntable.engine=b -c turntable.batch=on");
  return query -> {
    List<List<Object>> rows = new ArrayList<>();
    try (ResultSet result = connection.createStatement().executeQuery(query)) {
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
          rows.getLast().add(result.getString(i));
        }
      }
    }
    return rows;
  };
}

synchronized Session onParquet(Path work, String schema) throws IOException {
  SparkSession.Builder builder =
      SparkSession.builder()
          .config("spark.ui.enabled", false)
          // The batch node has these two as well.
          .config("spark.locality.wait", 0)
          .config("spark.shuffle.sort.bypassMergeThreshold", 1);
  for (String line : Files.readAllLines(work.resolve("deployment/native.conf"))) {
    builder.config(line.split(" ")[0], line.split(" ")[1]);
  }
  SparkSession spark = builder.getOrCreate().newSession();
  for (TpchTable<?> table : TpchTable.getTables()) {
    String name = table.getTableName();
    spark
        .read()
        .parquet(work.resolve("parquet", schema, name).toString())
        .createOrReplaceTempView(name);
  }
  for (String view : Texts.views()) {
    spark.sql(view.replace("VIEW", "TEMPORARY VIEW"));
  }
  return query ->
      spark.sql(query).collectAsList().stream()
          .map(row -> CollectionConverters.asJava(row.toSeq()))
          .toList();
}
