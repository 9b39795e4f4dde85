package turntable.system.drift;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.demo.PlantedDrift;

class PlantedDriftTest {
  @Test
  void theDemoShowsTheReportAndTheRightAnswer(@TempDir Path directory)
      throws IOException, SQLException {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    boolean caught = PlantedDrift.show(directory, new PrintStream(printed, true, UTF_8));
    assertThat(printed.toString(UTF_8))
        .contains("by a witness check", "which is right")
        .doesNotContain("error");
    assertThat(caught).isTrue();
  }
}
