package turntable.parquet;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;

/**
 * Times scans of the files that it is given on one thread, beside DuckDB's on one thread. It prints
 * nanoseconds a row for each column, for all, and for all under a restriction that no statistics
 * help with: the best and the worst of five turns.
 *
 * <p>Usage: {@code ScanBenchmark INTEGER_COLUMN VALUE FILE...}
 */
public final class ScanBenchmark {
  private static final int TURNS = 5;

  private ScanBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (Connection duck = Answers.duckDb()) {
      duck.createStatement().execute("SET threads = 1; SET enable_external_file_cache = false");
      for (String name : Arrays.asList(arguments).subList(2, arguments.length)) {
        try (FileChannel channel = FileChannel.open(Path.of(name))) {
          compare(duck, name, channel, arguments[0], Long.parseLong(arguments[1]));
        }
      }
    }
  }

  private static void compare(
      Connection duck, String name, FileChannel channel, String key, long value) throws Exception {
    RangedFile bytes = new ChannelFile(channel, channel.size());
    ParquetFile file = ParquetFile.open(bytes, new Budget());
    List<Field> all = IntStream.range(0, file.columnNames().size()).mapToObj(file::field).toList();
    Selection few =
        Selection.where(
            List.of(new Restriction.OneOf(file.columnNames().indexOf(key), List.of(value))));
    System.out.println(name);
    for (int i = 0; i < all.size() + 2; i++) {
      List<Field> fields = i < all.size() ? List.of(all.get(i)) : all;
      boolean restricted = i > all.size();
      // This aggregate makes DuckDB decode every value, and costs it least.
      String query =
          fields.stream()
                  .map(field -> "any_value(" + field.name() + ")")
                  .collect(
                      Collectors.joining(
                          ", ",
                          "SELECT ",
                          " FROM read_parquet('" + name + "', hive_partitioning = false)"))
              + (restricted ? " WHERE " + key + " = " + value : "");
      double[][] times = new double[2][TURNS + 2];
      for (int turn = 0; turn < TURNS + 2; turn++) {
        times[0][turn] =
            time(() -> scan(bytes, fields, restricted ? few : Selection.all())) / file.rows();
        times[1][turn] = time(() -> run(duck, query)) / file.rows();
      }
      System.out.printf(
          "  %-12s here %s  DuckDB %s%n",
          i < all.size() ? fields.getFirst().name() : restricted ? "restricted" : "all",
          range(times[0]),
          range(times[1]));
    }
  }

  private static String range(double[] times) {
    Arrays.sort(times, 2, times.length);
    return "%6.1f to %6.1f".formatted(times[2], times[times.length - 1]);
  }

  private static double time(Callable<?> work) throws Exception {
    long start = System.nanoTime();
    work.call();
    return (double) (System.nanoTime() - start);
  }

  private static boolean run(Connection duck, String query) throws SQLException {
    return duck.createStatement().executeQuery(query).next();
  }

  private static long scan(RangedFile bytes, List<Field> fields, Selection selection) {
    Host unlimited =
        new Host() {
          @Override
          public void reserve(long more) {}

          @Override
          public void checkCancelled() {}
        };
    List<Output> outputs = fields.stream().<Output>map(Output.Stored::new).toList();
    long rows = 0;
    try (FileScan scan =
        new FileScan(ParquetFile.open(bytes, unlimited), bytes, outputs, selection, unlimited)) {
      for (Batch batch = scan.next(); batch != null; batch = scan.next()) {
        rows += batch.size();
      }
    }
    return rows;
  }
}
