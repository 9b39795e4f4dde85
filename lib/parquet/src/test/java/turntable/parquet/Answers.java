package turntable.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.type.Json;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Runs other projects' writers, and gets DuckDB's rows in the forms that a scan should give. */
public final class Answers {
  private Answers() {}

  /** Runs a script of the module's test resources, and returns what it printed. */
  public static String python(String script, Object... arguments)
      throws IOException, InterruptedException {
    String tools =
        requireNonNull(System.getenv("TEST_TOOLS"), "TEST_TOOLS is not set: use ./turntable test");
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(
                    Stream.of(
                        Path.of(tools, "bin", "python"), Path.of("src/test/resources", script)),
                    Stream.of(arguments))
                .map(Object::toString)
                .toList());
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  public static Connection duckDb() throws SQLException {
    Properties offline = new Properties();
    offline.setProperty("autoinstall_known_extensions", "false");
    offline.setProperty("autoload_known_extensions", "false");
    return DriverManager.getConnection("jdbc:duckdb:", offline);
  }

  /** The fields' values in each row of {@code from}, which is DuckDB's SQL. */
  public static List<List<Object>> ofDuckDb(List<Field> fields, String from) throws SQLException {
    try (Connection duck = duckDb()) {
      return ofDuckDb(duck, fields, from);
    }
  }

  public static List<List<Object>> ofDuckDb(Connection duck, List<Field> fields, String from)
      throws SQLException {
    String columns = fields.stream().map(Answers::asText).collect(Collectors.joining(", "));
    List<List<Object>> rows = new ArrayList<>();
    try (ResultSet found =
        duck.createStatement().executeQuery("SELECT " + columns + " FROM " + from)) {
      while (found.next()) {
        List<Object> row = new ArrayList<>();
        for (int i = 0; i < fields.size(); i++) {
          row.add(parse(found.getString(i + 1), fields.get(i).type()));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static String asText(Field field) {
    String form =
        switch (field.type().array() ? TypeKind.JSONB : field.type().kind()) {
          case JSONB -> "to_json(%s)";
          case DATE -> "%s - date '1970-01-01'";
          case TIME, TIMESTAMP, TIMESTAMPTZ -> "epoch_us(%s)";
          case BYTEA -> "hex(%s)";
          case FLOAT4 -> "%s::double";
          default -> "%s";
        };
    return "(" + form.formatted('"' + field.name() + '"') + ")::varchar";
  }

  private static Object parse(String text, SqlType type) {
    if (text == null) {
      return null;
    }
    if (type.array()) {
      return ((Json.Items) Json.parse(text, TypeKind.JSONB))
          .items().stream()
              .map(item ->
                  item.text().equals("null")
                      ? null
                      : parse(
                          item instanceof Json.Text string ? string.value() : item.text(),
                          type.element()))
              .toList();
    }
    return switch (type.kind()) {
      case JSONB -> Json.parse(text, TypeKind.JSONB).text();
      case TEXT -> text;
      case BOOL -> Boolean.valueOf(text);
      case NUMERIC -> new BigDecimal(text);
      case FLOAT4, FLOAT8 -> text.endsWith("nan") ? Double.NaN : Double.parseDouble(text);
      case BYTEA -> HexFormat.of().parseHex(text);
      case UUID -> UUID.fromString(text);
      default -> Long.valueOf(text);
    };
  }

  public static List<List<Object>> of(BatchStream scan) {
    return Batches.rows(scan).stream().map(Arrays::asList).toList();
  }

  /** A row that can be compared and shown, though it has bytes. */
  public static String text(List<Object> row) {
    return Arrays.deepToString(row.toArray());
  }
}
