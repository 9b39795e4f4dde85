package turntable.sparkreader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;

/** Answers each line of its input with one line: {@code digest TABLE}, or any SQL. */
public final class SparkReader {
  private SparkReader() {}

  public static void main(String[] arguments) throws IOException {
    String catalog = "spark.sql.catalog.turntable";
    SparkSession spark =
        SparkSession.builder()
            .master("local[2]")
            .config("spark.ui.enabled", "false")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.log.level", "ERROR")
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.shuffle.partitions", "1")
            .config(catalog, "org.apache.iceberg.spark.SparkCatalog")
            .config(catalog + ".type", "rest")
            .config(catalog + ".cache-enabled", "false")
            .config(catalog + ".uri", System.getenv("PYICEBERG_CATALOG__TURNTABLE__URI"))
            .config(
                catalog + ".oauth2-server-uri",
                System.getenv("PYICEBERG_CATALOG__TURNTABLE__OAUTH2_SERVER_URI"))
            .config(
                catalog + ".credential", System.getenv("PYICEBERG_CATALOG__TURNTABLE__CREDENTIAL"))
            .config(catalog + ".io-impl", "org.apache.iceberg.aws.s3.S3FileIO")
            .getOrCreate();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      try {
        Dataset<Row> answer =
            line.startsWith("digest ")
                ? digest(spark.table("turntable." + line.substring("digest ".length())))
                : spark.sql(line);
        System.out.println(
            answer.collectAsList().stream()
                .map(row -> row.mkString("|"))
                .collect(Collectors.joining(";")));
      } catch (Exception e) {
        e.printStackTrace();
        System.out.println("error: " + String.valueOf(e.getMessage()).replace('\n', ' '));
      }
    }
    spark.stop();
  }

  private static Dataset<Row> digest(Dataset<Row> table) {
    return table.selectExpr(
        Stream.concat(
                Stream.of("count(*)"),
                Arrays.stream(table.schema().fields()).map(SparkReader::digest))
            .toArray(String[]::new));
  }

  private static String digest(StructField column) {
    String number =
        column.dataType().equals(DataTypes.StringType)
            ? "length(" + column.name() + ")"
            : column.name();
    return "concat('%s=', coalesce(sum((id %% 97 + 1) * cast(%s * 100 AS bigint)), 0))"
        .formatted(column.name(), number);
  }
}
