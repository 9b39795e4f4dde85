package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import turntable.catalog.Commits;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;

class LongMemoryTest {
  private static final Limits LIMITS = new Limits(10, 4, 1 << 20, 1 << 20);

  private CatalogState state = new CatalogState(LIMITS);
  private long uniques;

  private Outcome outcomeOf(Command command) {
    return ((Command.Result.Ended) state.apply(command, 0)).outcome();
  }

  private CommitId createTable() {
    CommitId id = new CommitId(state.position(), ++uniques);
    assertThat(outcomeOf(new Command.Write(Commits.createTable(id, uniques))))
        .isInstanceOf(Outcome.Committed.class);
    return id;
  }

  @Test
  void keepsLaterIdsLongerAndNeverRevivesAForgottenOne() {
    CommitId forgotten = createTable();
    for (int i = 0; i < 12; i++) {
      createTable();
    }
    CommitId kept = createTable();
    state.apply(new Command.LengthenMemory(), 0);
    state = new CatalogState(LIMITS, state.snapshot());
    assertThat(outcomeOf(new Command.Resolve(forgotten))).isEqualTo(new Outcome.Unknown());

    state.apply(new Command.LengthenMemory(), 0);
    for (int i = 0; i < 30; i++) {
      createTable();
    }
    assertThat(outcomeOf(new Command.Resolve(kept))).isInstanceOf(Outcome.Committed.class);
    for (int i = 0; i < 10; i++) {
      createTable();
    }
    assertThat(outcomeOf(new Command.Resolve(kept))).isEqualTo(new Outcome.Unknown());
  }
}
