package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import turntable.catalog.Commits;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.Part;

/** What the state no longer counts must be out of its reach too. */
class FreedMemoryTest {
  private static final int MB = 1 << 20;
  private static final Entry TABLE = Commits.table(1, "t");
  private static final TableState EMPTY = TableState.created(1, Engine.A, 1);

  private final Past past = new Past();
  private final List<WeakReference<Object>> watched = new ArrayList<>();
  private long position;

  @Test
  void droppedTablesGoOnceTheyAreForgotten() {
    for (int i = 0; i < 4_090; i++) {
      replace(TABLE, i < 3_950 ? EMPTY : EMPTY.withCheckpoint(0, watch(new byte[MB])));
    }
    assertThat(keptBy(past)).isLessThanOrEqualTo(42);
  }

  @Test
  void replacedDefinitionsGoOnceTheyAreForgotten() {
    for (int i = 0; i < 4_090; i++) {
      byte[] definition = i < 3_950 ? new byte[1] : watch(new byte[MB]);
      replace(new Entry(TABLE.name(), 1, Entry.Kind.VIEW, i, definition), null);
    }
    assertThat(keptBy(past)).isLessThanOrEqualTo(34);
  }

  @Test
  void aFormerTableKeepsNoLaterCommit() {
    for (int i = 0; i < 10; i++) {
      TableState table = EMPTY.committed(Commits.part(EMPTY.head()), 2, 2);
      replace(TABLE, table);
      Part later = Commits.part(table.head());
      watch(later.change());
      var _ = table.committed(later, 3, 3);
    }
    assertThat(keptBy(past)).isLessThanOrEqualTo(1);
  }

  @Test
  void forgottenKeysGo() {
    KeyWindow window = new KeyWindow(1);
    for (int i = 0; i < 30; i++) {
      window.add(new KeyWindow.Written(1, i, 0, watch(new long[MB / Long.BYTES])));
    }
    for (int i = 0; i < 29; i++) {
      var _ = window.forgetOldest();
    }
    assertThat(keptBy(window)).isLessThanOrEqualTo(3);
  }

  private void replace(Entry entry, TableState table) {
    position++;
    past.advance(position, position);
    past.noteReplaced(entry, table, position);
  }

  private <T> T watch(T value) {
    watched.add(new WeakReference<>(value));
    return value;
  }

  private long keptBy(Object owner) {
    try {
      System.gc();
      return watched.stream().filter(each -> !each.refersTo(null)).count();
    } finally {
      Reference.reachabilityFence(owner);
    }
  }
}
