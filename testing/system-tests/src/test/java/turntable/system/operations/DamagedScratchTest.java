package turntable.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import turntable.kernel.Resources;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.SpillFile;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.pack.FixedZone;
import turntable.sql.type.SqlType;
import turntable.system.EmbeddedCluster;
import turntable.system.Installed;
import turntable.system.OpenFiles;
import turntable.system.TextRows;
import turntable.system.ToleratesPauses;

/** A disk changes the bytes of a temporary file. */
@ToleratesPauses
class DamagedScratchTest {
  private static final String TEXT = "before the damage";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spilledRowsAreRefused(boolean inLengths) throws Exception {
    try (Resources resources = new Resources(1 << 20, directory, 0);
        Run run = new Run(new Run.Inputs(_ -> null, List.of(), FixedZone.UTC, resources), 0)) {
      SpillFile file = new SpillFile(run);
      file.write(new Rows(new Vector[] {Vectors.of(SqlType.TEXT, List.of(TEXT))}, 1).toBatch());
      assertThat(file.read(0).next()).isEqualTo(file.end());

      assertThat(OpenFiles.replace(directory.toString(), inLengths ? "\0\0\0" : "the", "ZZZ"))
          .isTrue();
      assertThatThrownBy(() -> file.read(0))
          .isInstanceOfSatisfying(
              SqlException.class,
              error -> assertThat(error.state()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    }
  }

  @Test
  void anUploadedParquetFileIsNotLoaded() throws Exception {
    EmbeddedCluster cluster = EmbeddedCluster.shared();
    Path file = directory.resolve("plain");
    String write =
        "import pyarrow.parquet; pyarrow.parquet.write_table(pyarrow.table({'note': ['%s']}), '%s', compression='none')"
            .formatted(TEXT, file);
    cluster.client(Installed.program("python"), "-c", write).checked();
    byte[] bytes = Files.readAllBytes(file);
    try (Connection connection = cluster.connect()) {
      connection.createStatement().execute("CREATE TEMP TABLE uploaded (note text)");
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY uploaded FROM STDIN (FORMAT parquet)");
      copy.writeToCopy(bytes, 0, bytes.length);
      copy.flushCopy();
      for (Deadline end = Deadline.after(Duration.ofMinutes(1));
          !OpenFiles.replace(".parquet (deleted)", TEXT, TEXT.replace('e', 'o'));
          Thread.sleep(10)) {
        assertThat(end.passed()).isFalse();
      }
      assertThatThrownBy(copy::endCopy).hasFieldOrPropertyWithValue("SQLState", "40001");
      assertThat(TextRows.of(connection, "TABLE uploaded")).isEmpty();
    }
  }
}
