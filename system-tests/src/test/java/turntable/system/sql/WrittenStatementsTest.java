package turntable.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import turntable.system.EmbeddedCluster;
import turntable.system.Postgres;

/** Each line of statements.sql must get PostgreSQL's answer on both engines. */
class WrittenStatementsTest {
  @Test
  void bothEnginesAnswerAsPostgresDoes() throws Exception {
    try (Postgres postgres = new Postgres();
        ThreeWays ways = new ThreeWays(postgres, EmbeddedCluster.shared())) {
      ways.loadEdgeValues();
      String differences =
          ThreeWays.lines("statements.sql").stream()
              .map(ways::attempt)
              .filter(result -> result.verdict() != ThreeWays.Verdict.SAME)
              .map(ThreeWays.Result::report)
              .collect(Collectors.joining("\n"));
      assertThat(differences).isEmpty();
    }
  }
}
