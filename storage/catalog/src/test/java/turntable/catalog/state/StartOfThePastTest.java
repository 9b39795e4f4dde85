package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import turntable.catalog.Commits;
import turntable.catalog.api.CommitId;

class StartOfThePastTest {
  @Test
  void itStartsWithTheVersionThatKeepsIt() {
    CatalogState state = new CatalogState(Limits.DEFAULT);
    state.apply(new Command.RaiseVersion(Past.SINCE_VERSION), 1_000);
    state.apply(new Command.Write(Commits.createTable(new CommitId(0, 1), 1)), 9_000);
    assertThat(state.find(5_000, 5_000).position()).isOne();
    assertThat(state.formerEntries(1, false)).isPresent();
  }
}
