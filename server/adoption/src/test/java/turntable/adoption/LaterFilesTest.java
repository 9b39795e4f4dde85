package turntable.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.blob.SharedFolder;
import turntable.lake.source.IcebergSource;
import turntable.parquet.Budget;

final class LaterFilesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"00002-a, -60, false", "00002-a, 60, true", "00004-a, -60, true", "a, -60, true"})
  void aTornFileIsLaterUnlessItsTimeAndNumberAreBothEarlier(
      String name, int secondsLater, boolean isLater) throws IOException {
    String folder = "file://" + directory + "/";
    TableMetadata table =
        TableMetadata.newTableMetadata(
            new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())),
            PartitionSpec.unpartitioned(),
            folder,
            Map.of());
    Path own =
        Files.writeString(
            directory.resolve("00003-a.metadata.json"), TableMetadataParser.toJson(table));
    Path torn = Files.createFile(directory.resolve(name + ".metadata.json"));
    Files.setLastModifiedTime(
        torn, FileTime.from(Files.getLastModifiedTime(own).toInstant().plusSeconds(secondsLater)));

    SharedFolder store = new SharedFolder(directory);
    TableMetadata adopted = IcebergSource.metadataIn("file://" + own, store, new Budget());
    assertThat(new LaterFiles().newest(adopted, folder, store, new Budget()))
        .isEqualTo(isLater ? "file://" + torn : null);
  }
}
