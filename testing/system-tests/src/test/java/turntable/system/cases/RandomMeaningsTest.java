package turntable.system.cases;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.system.ToleratesPauses;
import turntable.system.cases.RandomSchema.Theme;

/** Random schemas whose definitions must keep their meaning. */
@ToleratesPauses
class RandomMeaningsTest extends RandomSchemaRuns {
  @ParameterizedTest
  @MethodSource("seeds")
  void definitionsKeepTheirMeaning(long seed, @TempDir Path directory) throws SQLException {
    compare(seed, Theme.MEANINGS, directory);
  }
}
