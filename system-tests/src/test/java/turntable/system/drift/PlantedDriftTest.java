package turntable.system.drift;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import turntable.cli.demo.PlantedDrift;
import java.io.PrintStream;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import static java.nio.charset.StandardCharsets.UTF_8;

class PlantedDriftTest {
  @Test
  void theDemoShowsTheReportAndTheRightAnswer(@TempDir Path directory) throws IOException, SQLException {
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    boolean caught = PlantedDrift.show(directory, new PrintStream(printed, true, UTF_8));
    assertThat(printed.toString(UTF_8)).contains("by a witness check", "which is right");
    assertThat(caught).isTrue();
  }
}
