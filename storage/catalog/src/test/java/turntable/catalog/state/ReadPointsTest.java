package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import turntable.catalog.Commits;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;

/** Read points are answered without a lock, and are still of one position. */
class ReadPointsTest {
  private static final long[] TABLES = LongStream.rangeClosed(1, 300).toArray();
  private static final long[] WITH_LOCKS =
      LongStream.of(TABLES).map(ReadPoint::withLocks).toArray();

  private final CatalogState state = new CatalogState(Limits.DEFAULT);
  private long unique;

  @BeforeEach
  void createTables() {
    LongStream.of(TABLES).forEach(id -> commit(Commits.createTable(newId(), id)));
  }

  private CommitId newId() {
    return new CommitId(state.position(), ++unique);
  }

  private void commit(Commit commit) {
    assertThat(((Command.Result.Ended) state.apply(new Command.Write(commit), 0)).outcome())
        .isInstanceOf(Outcome.Committed.class);
  }

  private TableHead head(long id) {
    return state.tableLog(id, Long.MAX_VALUE).orElseThrow().head();
  }

  private void flipAll(CommitId id, Engine to) {
    var _ = state.apply(new Command.Flip(id, TABLES, to, false), 0);
  }

  @Test
  void areAnsweredWhileTheStateIsLocked() throws Exception {
    synchronized (state) {
      assertThat(
              CompletableFuture.supplyAsync(() -> state.readPoint(TABLES))
                  .get(30, TimeUnit.SECONDS)
                  .tables())
          .hasSize(TABLES.length);
    }
  }

  @Test
  void doNotShowALargeFlipThatHadNoEffect() {
    CommitId first = newId();
    flipAll(first, Engine.B);
    flipAll(newId(), Engine.A);
    flipAll(first, Engine.B);
    assertThat(state.readPoint(TABLES)).isEqualTo(state.allTables());
    assertThat(head(1).route().engine()).isEqualTo(Engine.A);
  }

  @Test
  void showOnlyTheTablesThatStayAmongManyThatComeAndGo() {
    long[] ever = LongStream.rangeClosed(1, 20_000).toArray();
    for (long id = TABLES.length + 1L; id <= ever.length; id++) {
      commit(Commits.createTable(newId(), id));
      if (id % 100 != 0) {
        drop(id);
      }
    }
    assertThat(state.readPoint(ever)).isEqualTo(state.allTables());
  }

  private void drop(long id) {
    commit(new Commit(newId(), List.of(), List.of(new EntryChange.Drop(id, head(id).definedAt()))));
  }

  @Test
  void showWhatARestoredStateDoes() {
    commit(Commits.write(newId(), Commits.part(head(7), 1)));
    drop(9);
    assertThat(state.readPoint(TABLES)).isEqualTo(state.allTables());
    assertThat(new CatalogState(Limits.DEFAULT, state.snapshot()).readPoint(WITH_LOCKS))
        .isEqualTo(state.readPoint(WITH_LOCKS));
  }

  /**
   * Each command adds a row to two tables or flips all, so a position tells what they add up to.
   */
  @Test
  void showEveryEarlierCommandWholeAndNoLaterOne() {
    int flipEvery = 50;
    long start = state.position();
    AtomicLong applied = new AtomicLong(start);
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(() -> {
          while (!done.get()) {
            long before = applied.get();
            ReadPoint point = state.readPoint(WITH_LOCKS);
            long commands = point.position() - start;
            long flips = commands / flipEvery;
            assertThat(point.position()).isGreaterThanOrEqualTo(before);
            assertThat(point.tables().values().stream().mapToLong(TableHead::rows).sum())
                .isEqualTo(2 * (commands - flips));
            assertThat(point.tables().values())
                .hasSize(TABLES.length)
                .allMatch(head -> head.route().epoch() == 1 + flips);
            assertThat(point.locks().values())
                .allMatch(locks -> locks.any().position() <= point.position());
          }
        });
    Random random = new Random(1);
    try {
      for (int command = 1; command <= 30_000; command++) {
        if (command % flipEvery == 0) {
          flipAll(newId(), command / flipEvery % 2 == 1 ? Engine.B : Engine.A);
        } else {
          commit(
              Commits.write(
                  newId(),
                  Commits.part(head(random.nextLong(1, 150)), command),
                  Commits.part(head(random.nextLong(150, 301)), command)));
        }
        applied.set(state.position());
      }
    } finally {
      done.set(true);
    }
    reader.join();
  }
}
