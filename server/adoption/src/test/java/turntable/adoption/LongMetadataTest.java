package turntable.adoption;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.blob.SharedFolder;
import turntable.controlapi.Lakes;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Budget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** A table's metadata is counted before it is parsed, wherever it comes from. */
class LongMetadataTest {
  private static final int FITTING_MB = 2;
  private static final int EXCESSIVE_MB = 12;

  private final Budget budget = new Budget();

  private static String metadataOf(int megabytes) {
    return TableMetadataParser.toJson(
        TableMetadata.newTableMetadata(
            new Schema(Types.NestedField.required(1, "id", Types.LongType.get())),
            PartitionSpec.unpartitioned(),
            "/lake/t",
            Map.of("note", "x".repeat(megabytes << 20))));
  }

  private void assertOnlyWhatFitsLoads(IntFunction<TableMetadata> load) {
    assertThatThrownBy(() -> load.apply(EXCESSIVE_MB))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.OUT_OF_MEMORY));
    assertThat(load.apply(FITTING_MB).property("note", "").length()).isEqualTo(FITTING_MB << 20);
    assertThat(budget.reserved).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {".metadata.json", ".gz.metadata.json"})
  void fromAFile(String ending, @TempDir Path folder) throws IOException {
    for (int megabytes : List.of(FITTING_MB, EXCESSIVE_MB)) {
      try (OutputStream file = Files.newOutputStream(folder.resolve(megabytes + ending));
          OutputStream text = ending.contains(".gz") ? new GZIPOutputStream(file) : file) {
        text.write(metadataOf(megabytes).getBytes(UTF_8));
      }
    }
    assertOnlyWhatFitsLoads(megabytes ->
        IcebergSource.metadataIn(
            folder.resolve(megabytes + ending).toString(), new SharedFolder(folder), budget));
  }

  @Test
  void fromACatalog() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String name = Path.of(exchange.getRequestURI().getPath()).getFileName().toString();
            String answer =
                name.equals("config")
                    ? "{\"defaults\": {}, \"overrides\": {}}"
                    : "{\"metadata\": " + metadataOf(Integer.parseInt(name)) + "}";
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
          }
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    try (RestCatalog catalog =
        new RestCatalog(new Lakes.Lake(url, null, null, "", ""), LakeKeys.NONE)) {
      assertOnlyWhatFitsLoads(megabytes -> catalog.load(List.of("ns", "" + megabytes), budget));
    } finally {
      server.stop(0);
    }
  }
}
