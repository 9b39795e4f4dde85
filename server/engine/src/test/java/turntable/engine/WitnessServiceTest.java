package turntable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import turntable.engine.run.Compiled;
import turntable.engine.run.QueryEngine;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.engineapi.witness.Trial;
import turntable.net.RpcException;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;

class WitnessServiceTest {
  /** As the batch node's, when it has no executor. */
  private static final class NewKindOfFailure extends RuntimeException {}

  private record Failing(RuntimeException failure) implements QueryEngine {
    @Override
    public Compiled compile(PlanHash hash, StatementText text) {
      throw failure;
    }

    @Override
    public long version() {
      return 0;
    }

    @Override
    public void close() {}
  }

  private static Trial.Answers check(RuntimeException failure) {
    return WitnessService.answers(
        new Failing(failure),
        new Rewritten(
            new Program.Read<>("SELECT 1"), List.of(), List.of(), List.of(List.of()), List.of()),
        new Trial(List.of(), "UTC", 0));
  }

  @Test
  void aFaultGivesNoVerdict() {
    for (RuntimeException fault :
        List.of(
            new NewKindOfFailure(),
            new CancellationException(),
            new UncheckedIOException(new IOException()))) {
      assertThatThrownBy(() -> check(fault)).isInstanceOf(RpcException.class);
    }
  }

  @Test
  void aBugMakesABlocker() {
    assertThat(check(new ClassCastException()).limit()).isNotNull();
  }
}
