package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Announcements;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.EntryChange;

class RecentAnnouncementsTest {
  private final CatalogState state = new CatalogState(Limits.DEFAULT);

  private void announce(long id, int bytes, EntryChange condition) {
    List<EntryChange> changes = List.of(new EntryChange.Announce(new byte[bytes]), condition);
    state.apply(new Command.Write(new Commit(new CommitId(0, id), List.of(), changes)), 0);
  }

  private static String stretch(CatalogState of, long after) {
    Announcements found = of.announcementsAfter(after);
    return found.after()
        + " to "
        + found.through()
        + found.made().stream().map(Announcements.Made::position).toList();
  }

  @Test
  void aCommitThatIsSentTwiceOrRejectedAddsNothing() {
    announce(1, 1, EntryChange.NOTHING);
    announce(1, 1, EntryChange.NOTHING);
    announce(2, 1, new EntryChange.RequireUnwritten(7, 0, null));
    assertThat(stretch(state, 0)).isEqualTo("0 to 3[1]");
  }

  @Test
  void aReplySaysWhereItsKnowledgeBeginsAndEnds() {
    for (int id = 1; id <= 10; id++) {
      announce(id, 5 << 20, EntryChange.NOTHING);
    }
    assertThat(stretch(state, 0)).isEqualTo("4 to 5[5]");
    assertThat(stretch(state, 9)).isEqualTo("9 to 10[10]");
  }

  @Test
  void aSnapshotKnowsThatNothingCameAfterTheLast() {
    announce(1, 1, EntryChange.NOTHING);
    state.apply(new Command.Reserve(1, 1), 0);
    assertThat(stretch(new CatalogState(Limits.DEFAULT, state.snapshot()), 0))
        .isEqualTo("1 to 2[]");
  }
}
