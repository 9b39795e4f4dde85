package turntable.lake.source;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Types;
import turntable.parquet.Answers;

/**
 * A table that Iceberg's Java library commits to. DuckDB writes its files, which spares us Hadoop.
 */
final class JavaTable implements TableOperations, AutoCloseable {
  record Written(String location, long size, long rows) {}

  final Connection duck = Answers.duckDb();
  final Table table = new BaseTable(this, "test", _ -> {});
  private final Path directory;
  private TableMetadata current;
  private int names;

  JavaTable(Path directory, Schema schema, PartitionSpec spec, int version) throws SQLException {
    this.directory = directory;
    commit(
        null,
        TableMetadata.newTableMetadata(
            schema, spec, directory.toString(), Map.of("format-version", String.valueOf(version))));
  }

  String location() {
    return current.metadataFileLocation();
  }

  void run(String sql) throws SQLException {
    duck.createStatement().execute(sql);
  }

  /** The query gives the fields' values, in their order. */
  Written write(String query, List<Types.NestedField> fields) throws SQLException, IOException {
    Path file = directory.resolve("file " + names++ + ".parquet");
    String columns =
        fields.stream().map(field -> '"' + field.name() + '"').collect(Collectors.joining(", "));
    run(
        "COPY (FROM (%s) AS q(%s)) TO '%s' (FIELD_IDS {%s})"
            .formatted(query, columns, file, idsOf(fields)));
    ResultSet count = duck.createStatement().executeQuery("SELECT count(*) FROM '" + file + "'");
    count.next();
    return new Written("file:" + file, Files.size(file), count.getLong(1));
  }

  private static String idsOf(List<Types.NestedField> fields) {
    return fields.stream()
        .map(field ->
            field.type() instanceof Types.StructType struct
                ? "\"%s\": {__duckdb_field_id: %d, %s}"
                    .formatted(field.name(), field.fieldId(), idsOf(struct.fields()))
                : "\"%s\": %d".formatted(field.name(), field.fieldId()))
        .collect(Collectors.joining(", "));
  }

  /** It has no statistics, so only its partition can rule it out. */
  DataFile dataFile(Written file, StructLike partition) {
    DataFiles.Builder builder =
        DataFiles.builder(table.spec())
            .withPath(file.location())
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(file.size())
            .withRecordCount(file.rows());
    return (table.spec().isPartitioned() ? builder.withPartition(partition) : builder).build();
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  @Override
  public TableMetadata refresh() {
    return current;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    String location = metadataFileLocation(names++ + ".metadata.json");
    TableMetadataParser.write(next, io().newOutputFile(location));
    current = TableMetadataParser.read(io(), location);
  }

  @Override
  public FileIO io() {
    return new FileIO() {
      @Override
      public InputFile newInputFile(String path) {
        return org.apache.iceberg.Files.localInput(path);
      }

      @Override
      public OutputFile newOutputFile(String path) {
        return org.apache.iceberg.Files.localOutput(path);
      }

      @Override
      public void deleteFile(String path) {}
    };
  }

  @Override
  public String metadataFileLocation(String name) {
    return directory.resolve(name).toString();
  }

  @Override
  public LocationProvider locationProvider() {
    return org.apache.iceberg.LocationProviders.locationsFor(
        current.location(), current.properties());
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
