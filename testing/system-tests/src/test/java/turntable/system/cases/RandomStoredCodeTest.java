package turntable.system.cases;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import turntable.system.SplitSource;
import turntable.system.ToleratesPauses;
import turntable.system.cases.RandomSchema.Theme;

/** Random schemas with functions and triggers. */
@ToleratesPauses
class RandomStoredCodeTest extends RandomSchemaRuns {
  @ParameterizedTest
  @SplitSource("seeds")
  void routinesAreCalledAndKept(long seed, @TempDir Path directory) throws SQLException {
    compare(seed, Theme.ROUTINES, directory);
  }

  @ParameterizedTest
  @SplitSource("seeds")
  void triggersFireAndAreKept(long seed, @TempDir Path directory) throws SQLException {
    compare(seed, Theme.TRIGGERS, directory);
  }
}
