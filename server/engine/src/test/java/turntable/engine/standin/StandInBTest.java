package turntable.engine.standin;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.kernel.Resources;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.type.SqlType;

class StandInBTest {
  @Test
  void textThatOverflowsTheStackIsABlocker() {
    String text = "SELECT " + "abs(".repeat(200_000) + "1" + ")".repeat(200_000) + " c0";
    Rewritten statement =
        new Rewritten(
            new Program.Read<>(text),
            List.of(),
            List.of(),
            List.of(List.of(SqlType.INT4)),
            List.of());
    StandInB engine = new StandInB(Resources.serial());
    assertThatExceptionOfType(SqlException.class)
        .isThrownBy(
            () -> engine.compile(PlanHash.of(statement), new StatementText.Spark(statement)))
        .extracting(SqlException::state)
        .isEqualTo(SqlState.BEYOND_ENGINE);
  }
}
