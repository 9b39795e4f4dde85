package turntable.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import turntable.catalog.api.Member;
import turntable.engine.run.QueryEngine;
import turntable.engine.standin.StandInA;
import turntable.engine.standin.StandInB;
import turntable.kernel.Resources;
import turntable.net.Address;

class WarmUpTest {
  @ParameterizedTest
  @EnumSource(names = {"ENGINE_A", "ENGINE_B"})
  void everyStatementRunsOnEachEngine(Member.Role role) {
    QueryEngine queries =
        role == Member.Role.ENGINE_A
            ? new StandInA(Resources.serial())
            : new StandInB(Resources.serial());
    assertThatNoException()
        .isThrownBy(() ->
            WarmUp.load(
                new Member("engine", role, new Address("nowhere", 1), "zone", 1), () -> queries));
  }
}
