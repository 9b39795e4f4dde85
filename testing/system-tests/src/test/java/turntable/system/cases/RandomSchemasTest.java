package turntable.system.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import turntable.system.SplitSource;
import turntable.system.ToleratesPauses;
import turntable.system.cases.RandomSchema.Theme;

/** Random schemas of tables, keys, views and types. */
@ToleratesPauses
class RandomSchemasTest extends RandomSchemaRuns {
  @AfterAll
  static void indexesWereTried() {
    assertThat(usedAnIndex).as("some read used an index").isTrue();
  }

  @ParameterizedTest
  @SplitSource("seeds")
  void keepsWhatPostgresKeeps(long seed, @TempDir Path directory) throws SQLException {
    compare(seed, (seed - 1) % 16 >= 12 ? Theme.PARTITIONS_KEYS : Theme.ANYTHING, directory);
  }

  @ParameterizedTest
  @SplitSource("seeds")
  void definitionsKeepTheirMeaning(long seed, @TempDir Path directory) throws SQLException {
    compare(seed, Theme.MEANINGS, directory);
  }
}
