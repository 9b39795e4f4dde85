package turntable.control.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Origin;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.protocol.Request;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Command;
import turntable.catalog.state.Limits;
import turntable.control.backup.Archive.BaseName;
import turntable.control.backup.Archive.Head;
import turntable.controlapi.ContinuousBackup.Gap;

/** Backups that are laid out by hand. The command at position N makes a table, at N seconds. */
class RecoveryTest {
  private static final long DAY = 86_400_000;
  private static final Sighting SEEN = new Sighting(new Origin(1, 1), 1, 1, 1, 1);

  private final NavigableMap<String, byte[]> files = new ConcurrentSkipListMap<>();
  private final Archive archive = new Archive(new MapFolder(files));

  /** What the clock shows at a true time. */
  private LongUnaryOperator clock = millis -> millis;

  private Sighting seen = SEEN;

  private record MapFolder(NavigableMap<String, byte[]> files) implements Folder {
    @Override
    public void put(String name, byte[] contents) {
      files.put(name, contents);
    }

    @Override
    public byte[] get(String name) {
      byte[] contents = files.get(name);
      if (contents == null) {
        throw Archive.damage(name + " is missing");
      }
      return contents;
    }

    @Override
    public boolean has(String name) {
      return files.containsKey(name);
    }

    @Override
    public Stream<String> list(String prefix, String after) {
      return files.tailMap(after, false).keySet().stream().filter(name -> name.startsWith(prefix));
    }

    @Override
    public void delete(String name) {
      files.remove(name);
    }
  }

  private static String run(int number) {
    return Archive.digits(number) + "-" + Archive.digits(7);
  }

  private static Command command(long position) {
    Entry.Name name = new Entry.Name(Entry.Space.RELATION, 0, "t" + position);
    Entry table = new Entry(name, position, Entry.Kind.TABLE, 0, new byte[1]);
    return new Command.Write(
        new Commit(
            new CommitId(position - 1, position),
            List.of(),
            List.of(new EntryChange.Create(table, Engine.A))));
  }

  private long timeOf(long position) {
    return clock.applyAsLong(position * 1_000);
  }

  private void base(int run, long position) {
    CatalogState state = new CatalogState(Limits.DEFAULT);
    for (long at = 1; at <= position; at++) {
      state.apply(command(at), timeOf(at));
    }
    BaseName name = new BaseName(run(run), position, timeOf(position) + 1);
    List<byte[]> chunks =
        state.snapshot().stream().map(chunk -> Archive.pack(BaseCopy.CHUNK, chunk)).toList();
    archive.write(name.ofPart(0), Archive.PART, new Archive.Part(chunks));
    archive.write(
        name.in(Archive.BASES),
        Archive.BASE,
        new Archive.Base("db", "admin", 1, 0, List.of(), List.of()));
  }

  /** A run with a segment for each two positions, which was last seen idle half a second later. */
  private void ship(int run, int earlier, boolean continues, long from, long through) {
    if (!continues) {
      base(run, from);
    }
    for (long after = from; after < through; after += 2) {
      List<AppliedBatch> batches = new ArrayList<>();
      for (long at = after + 1; at <= after + 2; at++) {
        byte[] encoded = Request.Commands.CODEC.toBytes(new Request.Commands(List.of(command(at))));
        batches.add(new AppliedBatch(at - 1, 1, timeOf(at), encoded, new int[0]));
      }
      archive.write(
          Archive.segment(run(run), after + 2),
          Archive.SEGMENT,
          new Archive.Segment(batches, timeOf(after + 2) + 1));
    }
    archive.write(
        Archive.HEADS + run(run),
        Archive.HEAD,
        new Head(
            earlier == 0 ? null : run(earlier),
            continues,
            0,
            from,
            timeOf(from) + 1,
            through,
            clock.applyAsLong(through * 1_000 + 500),
            seen));
  }

  /** Positions 2 to 16 in two runs, of which the first went on after the hand-over; 20 to 24. */
  private void handOverAndGap() {
    archive.mark();
    ship(1, 0, false, 2, 10);
    base(1, 5);
    ship(2, 1, true, 8, 16);
    base(2, 13);
    ship(3, 2, false, 20, 24);
  }

  private long positionAt(@Nullable Long millis) {
    Recovery.Moment moment =
        new Recovery(archive).at(millis == null ? null : Instant.ofEpochMilli(millis));
    assertThat(moment.catalog().tables()).hasSize((int) moment.catalog().position());
    return moment.catalog().position();
  }

  private void assertRefused(@Nullable Long millis, String why, long lastMillis) {
    assertThatThrownBy(() -> positionAt(millis))
        .hasMessageContaining(why)
        .hasMessageEndingWith(
            "the last time that it can give is " + Instant.ofEpochMilli(lastMillis));
    assertThat(positionAt(lastMillis)).isEqualTo((lastMillis - 1) / 1_000);
  }

  @Test
  void aTimeGivesExactlyTheCommandsBeforeIt() {
    handOverAndGap();
    for (long millis = 2_250; millis <= 24_500; millis += 250) {
      if (millis <= 16_500 || millis > 20_000) {
        assertThat(positionAt(millis)).isEqualTo((millis - 1) / 1_000);
      } else {
        assertRefused(millis, "has a gap", 16_500);
      }
    }
    assertThat(positionAt(null)).isEqualTo(24);
    assertRefused(24_501L, "ends before that time", 24_500);
    assertThatThrownBy(() -> positionAt(2_000L)).hasMessageContaining("begins at");
  }

  private void clockIsOff(long byMillis, long fromMillis, long untilMillis) {
    clock = millis -> DAY + millis + (millis >= fromMillis && millis < untilMillis ? byMillis : 0);
  }

  /** The bases are at positions 2, 10 and 20. */
  @ParameterizedTest
  @CsvSource({
    "600000, 5, 7",
    "600000, 9, 12",
    "600000, 1, 4",
    "600000, 19, 23",
    "-600000, 5, 7",
    "-600000, 9, 12",
    "-600000, 19, 23"
  })
  void aCommitsTimeGivesWhatCameBeforeItThoughTheClockWasWrong(long by, long from, long until) {
    clockIsOff(by, from * 1_000, until * 1_000);
    ship(1, 0, false, 2, 30);
    base(1, 10);
    base(1, 20);
    for (long at = 3; at <= 30; at++) {
      if (at < from || at >= until) {
        assertThat(positionAt(timeOf(at))).isEqualTo(at - 1);
      }
      // A clock that was behind passes the earlier times again as it is corrected.
      if ((at < from && by > 0) || at >= until) {
        assertThat(positionAt(timeOf(at) + 400)).isEqualTo(at);
      }
    }
    assertThat(new Recovery(archive).at(null).time().toEpochMilli()).isEqualTo(DAY + 30_500);
    assertThatThrownBy(() -> positionAt(DAY + 300_000)).hasMessageContaining("ends before");
    assertThatThrownBy(() -> positionAt(DAY - 300_000)).hasMessageContaining("begins at");
  }

  /** Neither base around those commits shows that the clock was wrong. */
  @ParameterizedTest
  @CsvSource({"600000, 7", "-600000, 4"})
  void aNoteLeadsToCommitsWithAWrongTime(long by, long after) {
    clockIsOff(by, 5_000, 8_000);
    ship(1, 0, false, 2, 30);
    base(1, 10);
    new Fall(run(1), after, timeOf(after), timeOf(after + 1)).noteIn(archive);
    assertThat(positionAt(timeOf(6))).isEqualTo(5);
    assertThat(positionAt(timeOf(7))).isEqualTo(6);
  }

  @Test
  void onlyTimeThatRunsHaveCountedExpiresABase() {
    Duration retention = Duration.ofDays(7);
    long monthAhead = 30 * DAY;
    AtomicLong nanos = new AtomicLong();
    handOverAndGap();
    for (int day = 1; day <= 7; day++) {
      assertThat(positionAt(3_500L)).as("day %d", day).isEqualTo(3);
      Ages ofNewRun = new Ages(archive, retention, nanos::get);
      nanos.addAndGet(Duration.ofDays(1).toNanos());
      new Expiry(archive).keepFrom(ofNewRun.firstKeptMillis(monthAhead));
    }
    assertThatThrownBy(() -> positionAt(3_500L)).hasMessageContaining("begins at");
    assertThat(positionAt(null)).isEqualTo(24);
  }

  @Test
  void aTimeThatCameTwiceIsRefusedUnlessACommitHasIt() {
    clockIsOff(-5_300, 12_000, Long.MAX_VALUE);
    ship(1, 0, false, 2, 20);
    assertThatThrownBy(() -> positionAt(DAY + 9_500)).hasMessageContaining("more than once");
    assertThat(positionAt(timeOf(9))).isEqualTo(8);
    assertThat(positionAt(timeOf(14))).isEqualTo(13);
  }

  @Test
  void aHeadWhoseClockWasAheadHidesNoGap() {
    clockIsOff(600_000, 10_400, 15_000);
    ship(1, 0, false, 2, 10);
    ship(2, 1, false, 20, 24);
    assertThatThrownBy(() -> positionAt(DAY + 17_000)).hasMessageContaining("has a gap");
    assertThat(new Timeline(archive).gaps()).hasSize(1);
    assertThat(positionAt(DAY + 22_500)).isEqualTo(22);
  }

  @Test
  void aNewBaseWhoseClockWasBehindHidesNoGap() {
    clockIsOff(-600_000, 19_000, 23_000);
    ship(1, 0, false, 2, 10);
    ship(2, 1, false, 20, 26);
    assertThatThrownBy(() -> positionAt(DAY + 15_000)).hasMessageContaining("has a gap");
    assertThat(positionAt(timeOf(9))).isEqualTo(8);
    assertThat(positionAt(timeOf(23))).isEqualTo(22);
    assertThat(positionAt(DAY + 24_500)).isEqualTo(24);
  }

  /** An earlier release let two first copies in, and the one with the later name went on. */
  @Test
  void theLongerLogOfAClusterThatWasHeldUpIsNotRestored() {
    ship(2, 0, false, 2, 6);
    seen = new Sighting(new Origin(2, 2), 1, 1, 1, 1);
    ship(1, 0, false, 2, 10);
    assertThat(positionAt(null)).isEqualTo(6);
  }

  @Test
  void aDeposedControllerThatCameFurtherCounts() {
    ship(1, 0, false, 2, 10);
    ship(2, 1, true, 4, 6);
    assertThat(positionAt(null)).isEqualTo(10);
  }

  @Test
  void aCommandThatWasOnItsWayCountsFromItsOwnTime() {
    ship(1, 0, false, 2, 6);
    String first = Archive.segment(run(1), 4);
    archive.write(
        first,
        Archive.SEGMENT,
        new Archive.Segment(archive.read(first, Archive.SEGMENT).batches(), 5_800));
    assertThat(positionAt(5_001L)).isEqualTo(5);

    // That time was reported, and so it needs nothing that was stored later.
    files.remove(Archive.segment(run(1), 6));
    assertThat(positionAt(5_800L)).isEqualTo(4);
    assertThatThrownBy(() -> positionAt(5_801L))
        .hasMessageEndingWith("can give is " + Instant.ofEpochMilli(5_800));
  }

  @Test
  void aGapIsReportedThoughARunHasLostItsHead() {
    handOverAndGap();
    assertThat(new Timeline(archive).gaps()).containsExactly(new Gap(16_500, 20_001));

    ship(5, 4, false, 30, 32);
    assertRefused(27_000L, "has a gap", 24_500);
    assertThat(new Timeline(archive).gaps())
        .containsExactly(new Gap(16_500, 20_001), new Gap(24_500, 30_001));
  }

  @Test
  void whatARunStoredInAnEmptiedDestinationIsNoStrangersFile() {
    archive.put(Archive.segment(run(1), 4), new byte[0]);
    archive.put(Archive.OBJECTS + "other", new byte[0]);
    assertThatThrownBy(archive::mark).hasMessageContaining("has other files");

    files.remove(Archive.OBJECTS + "other");
    archive.mark();
    assertThat(archive.exists()).isTrue();
  }

  @Test
  void aLostEndIsNotTakenForTheLastCommit() {
    handOverAndGap();
    files.remove(Archive.segment(run(3), 24));
    assertRefused(null, "lacks the commands after position 22", 22_001);
    files.remove(Archive.HEADS + run(3));
    assertRefused(null, "is damaged", 22_001);
  }

  @Test
  void anEarlierBaseStandsInForADamagedOne() {
    handOverAndGap();
    files.keySet().removeIf(name -> name.startsWith(Archive.CATALOGS + run(2)));
    assertThat(positionAt(15_500L)).isEqualTo(15);
    files.keySet().removeIf(name -> name.startsWith(Archive.BASES + run(3)));
    assertRefused(null, "is damaged", 16_500);
  }

  @Test
  void expiryKeepsEveryTimeFromItsLimitOn() {
    for (long limit = 2_500; limit < 26_000; limit += 1_000) {
      files.clear();
      handOverAndGap();
      int before = files.size();
      new Expiry(archive).keepFrom(limit);
      assertThat(files.size() < before).isEqualTo(limit > 5_000);
      for (long millis = limit; millis <= 24_500; millis += 1_000) {
        if (millis <= 16_500 || millis > 20_000) {
          assertThat(positionAt(millis)).isEqualTo(millis / 1_000);
        }
      }
    }
    assertThat(files.keySet()).allMatch(name -> name.equals("continuous") || name.contains(run(3)));
  }

  @Test
  void damageGivesTheRightAnswerOrARefusal() {
    Random random = new Random(1);
    int refused = 0;
    handOverAndGap();
    Map<String, byte[]> sound = Map.copyOf(files);
    for (int round = 0; round < Integer.getInteger("fuzz.rounds", 300); round++) {
      files.clear();
      files.putAll(sound);
      String name = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
      switch (random.nextInt(3)) {
        case 0 -> files.remove(name);
        case 1 -> files.compute(name, (_, bytes) -> mutated(bytes, random));
        default -> files.put(name, List.copyOf(files.values()).get(random.nextInt(files.size())));
      }
      Long millis = random.nextInt(4) == 0 ? null : random.nextLong(2_001, 24_500);
      try {
        assertThat(positionAt(millis)).isEqualTo(millis == null ? 24 : (millis - 1) / 1_000);
      } catch (IllegalArgumentException e) {
        refused++;
        String last = e.getMessage().replaceAll(".* can give is ", "");
        if (!last.equals(e.getMessage())) {
          long given = Instant.parse(last).toEpochMilli();
          assertThat(positionAt(given)).isEqualTo((given - 1) / 1_000);
        }
      }
    }
    assertThat(refused).isGreaterThan(50);
  }

  @Test
  void nonsenseUnderARightChecksumIsAtWorstRefused() {
    Random random = new Random(2);
    int refused = 0;
    handOverAndGap();
    Map<String, byte[]> sound = Map.copyOf(files);
    for (int round = 0; round < Integer.getInteger("fuzz.rounds", 600); round++) {
      files.clear();
      files.putAll(sound);
      String name = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
      byte[] body = archive.get(name);
      if (random.nextInt(8) == 0) {
        archive.put(new String(mutated(name.getBytes(UTF_8), random), UTF_8), body);
      } else if (body.length > 0) {
        byte[] record = Zstd.decompress(body, (int) Zstd.getFrameContentSize(body));
        archive.put(name, Zstd.compress(mutated(record, random)));
      }
      try {
        new Recovery(archive).at(Instant.ofEpochMilli(random.nextLong(2_001, 16_500)));
      } catch (IllegalArgumentException e) {
        assertThat(e).hasMessageStartingWith("the backup in");
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static byte[] mutated(byte[] bytes, Random random) {
    byte[] copy = bytes.clone();
    copy[random.nextInt(copy.length)] ^= (byte) random.nextInt(1, 256);
    return random.nextInt(4) == 0 ? Arrays.copyOf(copy, random.nextInt(copy.length)) : copy;
  }
}
