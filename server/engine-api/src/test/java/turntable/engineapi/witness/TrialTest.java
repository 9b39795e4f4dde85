package turntable.engineapi.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import turntable.engineapi.Values;
import turntable.kernel.PreparedQuery;
import turntable.net.RpcException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

class TrialTest {
  @ParameterizedTest
  @EnumSource(names = {"SERIALIZATION_FAILURE", "DISK_FULL", "IO_ERROR", "CONNECTION_FAILURE"})
  void aFaultEndsTheTrialWithNoAnswer(SqlState fault) {
    assertThatThrownBy(() -> answersOfQueryThatFails(fault)).isInstanceOf(RpcException.class);
  }

  @Test
  void aDataErrorIsAnAnswer() {
    assertThat(answersOfQueryThatFails(SqlState.DIVISION_BY_ZERO))
        .containsExactly(Answer.failed(SqlState.DIVISION_BY_ZERO));
  }

  private static List<Answer> answersOfQueryThatFails(SqlState state) {
    PreparedQuery query =
        (_, _, _) -> {
          throw new SqlException(state, "planted");
        };
    return new Trial(List.of(new Trial.Round(Values.encode(List.of()), List.of())), "UTC", 0)
        .run(query, List.of(), List.of(), ZoneOffset.UTC, 1);
  }
}
