package turntable.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import turntable.catalog.api.Earlier;
import turntable.catalog.api.Entry;

class PastTest {
  private final Past past = new Past();

  private long before(long millis, long newest) {
    return past.find(millis, newest, millis).get().position();
  }

  @Test
  void aTimeThatCameTwiceIsRefusedUnlessOneCommitHasIt() {
    long[] times = {1_000, 5_000, 7_000, 20_000, 3_000, 5_500, 7_000};
    for (int i = 0; i < times.length; i++) {
      past.advance(i + 1, times[i]);
    }
    LongFunction<Earlier> at = time -> past.find(time, times.length, 8_000).get();
    assertThat(LongStream.of(2_000, 5_000, 20_000, 3_000, 5_500).mapToObj(at))
        .noneMatch(Earlier::future)
        .extracting(Earlier::position)
        .containsExactly(1L, 1L, 3L, 4L, 5L);
    assertThat(LongStream.of(4_000, 7_000, 7_500).mapToObj(at)).allMatch(Earlier::repeated);
    assertThat(at.apply(21_000).future()).isTrue();
    assertThat(before(21_000, times.length)).isEqualTo(times.length);
  }

  @Test
  void recentTimesAreExactAndOlderOnesAtMostASecondEarly() {
    int last = 3 * Timeline.MAX_FINE;
    for (int position = 1; position <= last; position++) {
      past.advance(position, position);
    }
    assertThat(before(last - 1_234, last)).isEqualTo(last - 1_235);
    assertThat(before(last + 99, last)).isEqualTo(last);
    new Random(1)
        .ints(50, 1_001, last)
        .forEach(time -> assertThat(before(time, last)).isBetween(time - 1_000L, time - 1L));
    past.forgetBefore(5_000);
    assertThat(before(4_500, last)).isZero();
  }

  @Test
  void aLeaderWithAWrongClockSpoilsOnlyItsOwnTerm() {
    long[] times = {100, 200, 9_000_000, 300, 7, 400};
    for (int i = 0; i < times.length; i++) {
      past.advance(i + 1, times[i]);
    }
    assertThat(LongStream.of(150, 250, 350, 450).map(time -> before(time, 6)))
        .containsExactly(1L, 2L, 4L, 6L);
  }

  @Test
  @ExpectedToFail(value = "past-forgotten", withExceptions = AssertionError.class)
  void manyShortLivedTablesLeaveTheEarlierPastReadable() {
    past.advance(1, 1);
    for (int position = 3; position < 80_000; position++) {
      past.advance(position, position);
      Entry.Name name = new Entry.Name(Entry.Space.RELATION, 1, "scratch");
      past.noteReplaced(
          new Entry(name, position, Entry.Kind.TABLE, position - 1, new byte[300]), null, position);
    }
    assertThat(past.entriesAt(1).get()).isPresent();
  }

  @Test
  void aFullPastStillKeepsRecentTemporaryTables() {
    Entry.Name name = new Entry.Name(Entry.Space.RELATION, 1, "t");
    for (int position = 1; position <= 110; position++) {
      past.advance(position, position);
      Entry entry = new Entry(name, position, Entry.Kind.TABLE, position - 1, new byte[1 << 19]);
      if (position <= 100) {
        past.noteReplaced(entry, null, position);
      } else {
        past.noteTemporary(entry, null, position);
      }
    }
    assertThat(past.entriesAt(100).get()).isPresent();
  }

  @Test
  void definitionsPastTheBoundAreForgottenWithTheirPositions() {
    byte[] large = new byte[(int) (Past.MAX_ENTRY_BYTES / 4)];
    for (int position = 1; position <= 6; position++) {
      past.advance(position, position);
      past.noteReplaced(
          new Entry(
              new Entry.Name(Entry.Space.RELATION, 1, "v"),
              2,
              Entry.Kind.VIEW,
              position - 1,
              large),
          null,
          position);
    }
    assertThat(past.entriesAt(2).get()).isEmpty();
    assertThat(past.entriesAt(3).get().orElseThrow())
        .extracting(Entry::definedAt)
        .containsExactly(3L);
    assertThat(past.entriesAt(6).get().orElseThrow()).isEmpty();
  }
}
