package turntable.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.SqlType;
import turntable.table.format.Schema;
import turntable.table.upkeep.TableCheck;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.write.RunWriter;

/** Tables of many files: loading, requests made, splitting, compaction and clean-up. */
class LargeTableTest {
  private static final int ROWS = 300_000;

  private final Fixture fixture =
      new Fixture(Fixture.table(List.of(1), SqlType.INT8, SqlType.INT8, SqlType.TEXT));
  private final StoredTables node = fixture.node();

  @AfterEach
  void stop() {
    fixture.close();
  }

  private static Object[] row(long key, long value) {
    return new Object[] {key, value, "text " + key * 7919 % 100_003, key, value};
  }

  private void load(LongStream keys, long value) {
    fixture.commit(node, fixture.write(node, keys.mapToObj(key -> row(key, value + key))));
  }

  private void update(long key, long value) {
    fixture.commit(node, new Change.Rows(List.of(Schema.row(row(key, value), false))));
  }

  private static List<Long> column(List<BatchStream> streams) {
    return streams.stream()
        .flatMap(stream -> Batches.rows(stream).stream())
        .map(row -> (Long) row[0])
        .toList();
  }

  private static List<Long> keys(Snapshot snapshot) {
    return column(snapshot.scan(new int[] {0}, List.of(), 4));
  }

  private static List<Long> upTo(long end) {
    return LongStream.range(0, end).boxed().toList();
  }

  @Test
  void aWarmedTableNeedsNoRequestAndIsNotFetchedAgain() {
    load(LongStream.range(0, ROWS), 0);
    StoredTables cold = fixture.node();
    cold.warm(Fixture.TABLE, fixture.now().position(), fixture.definition);
    fixture.gets.set(0);
    assertThat(Fixture.scan(fixture.latest(cold), 1)).hasSize(ROWS);
    cold.warm(Fixture.TABLE, fixture.now().position(), fixture.definition);
    assertThat(fixture.gets).hasValue(0);
  }

  private static void assertFails(SqlState state, Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.state()).isEqualTo(state));
  }

  @Test
  void sortedInputIsWrittenOnceAndSplitsIntoStreams() {
    load(LongStream.range(0, ROWS), 0);
    assertThat(fixture.gets).hasValue(0);
    assertThat(fixture.files()).hasSize(Math.ceilDiv(ROWS, RunWriter.FILE_ROWS) + 1);
    List<BatchStream> streams = fixture.latest(node).scan(new int[] {0}, List.of(), 3);
    assertThat(streams).hasSize(3);
    assertThat(column(streams)).isEqualTo(upTo(ROWS));
  }

  @Test
  void rangesAndListsOfKeysAreExactAtTheEdgesOfPagesAndFiles() {
    load(LongStream.range(0, ROWS).map(i -> 2 * i), 0);
    Snapshot snapshot = fixture.latest(fixture.node());
    Random random = new Random(1);
    LongSupplier nearAnEdge =
        () ->
            2L * (random.nextBoolean() ? 1024 * random.nextInt(70) : 64_500 * random.nextInt(6))
                + random.nextInt(7)
                - 3;
    LongPredicate stored = key -> key >= 0 && key < 2 * ROWS && key % 2 == 0;
    for (int i = 0; i < 100; i++) {
      long low = nearAnEdge.getAsLong();
      long high = nearAnEdge.getAsLong();
      assertThat(
              column(
                  snapshot.scan(
                      new int[] {0},
                      List.of(new Restriction.Range(0, low, false, high, true)),
                      1 << random.nextInt(6))))
          .isEqualTo(LongStream.rangeClosed(low + 1, high).filter(stored).boxed().toList());
      List<Long> keys =
          LongStream.generate(nearAnEdge)
              .limit(1L << random.nextInt(10))
              .distinct()
              .sorted()
              .boxed()
              .toList();
      assertThat(
              column(
                  snapshot.scan(
                      new int[] {0}, List.of(new Restriction.OneOf(0, List.copyOf(keys))), 4)))
          .isEqualTo(keys.stream().filter(stored::test).toList());
    }
  }

  @Test
  void unsortedInputIsMergedAndItsDuplicatesAreFound() {
    load(LongStream.range(0, ROWS).map(i -> i * 7919 % ROWS), 0);
    assertThat(keys(fixture.latest(fixture.node()))).isEqualTo(upTo(ROWS));
    assertThatThrownBy(
            () -> load(LongStream.concat(LongStream.range(0, ROWS), LongStream.of(5)), 0))
        .isInstanceOfSatisfying(
            SqlException.class,
            failure ->
                assertThat(failure.fields()).containsEntry('D', "Key (c1)=(5) already exists."));
    assertFails(SqlState.UNIQUE_VIOLATION, () -> load(LongStream.of(1, 2, 1), 0));
  }

  @Test
  void aProbeMakesOneRequestAndPruningSkipsFiles() {
    load(LongStream.range(0, ROWS), 0);
    Snapshot cold = fixture.latest(fixture.node());
    assertThat(cold.find(List.of(5L)).stamp()).isEqualTo(5);
    fixture.gets.set(0);
    IntStream.range(0, 16)
        .parallel()
        .forEach(i ->
            assertThat(cold.find(List.of(40_000L + i)).values())
                .containsExactly(Arrays.copyOf(row(40_000 + i, 40_000 + i), 3)));
    assertThat(fixture.gets).hasValue(1);
    assertThat(
            column(
                cold.scan(new int[] {1}, List.of(new Restriction.OneOf(1, List.of(200_000L))), 1)))
        .contains(200_000L)
        .hasSize(1024);
    assertThat(fixture.gets).hasValue(3);
  }

  @Test
  void aFlushLeavesALargeRunAloneAndNothingCold() {
    load(LongStream.range(0, ROWS), 0);
    for (long round = 0; round < 30; round++) {
      for (long i = 0; i < 50; i++) {
        update((round * 50 + i) * 199, -1);
      }
      assertThat(fixture.latest(node).find(List.of(1L)).stamp()).isEqualTo(1);
      fixture.bytesPut.set(0);
      fixture.gets.set(0);
      node.upkeep(Fixture.TABLE, true);
      assertThat(fixture.latest(node).find(List.of(199L)).stamp()).isEqualTo(-1);
      assertThat(fixture.latest(node).find(List.of(1L)).stamp()).isEqualTo(1);
      assertThat(fixture.gets).hasValue(0);
      assertThat(fixture.bytesPut).hasValueLessThan(30_000);
      assertThat(fixture.checkpoint().runs()).hasSize(2);
    }
  }

  @Test
  void compactionKeepsTheFilesThatNothingTouches() {
    load(LongStream.range(0, ROWS), 0);
    load(LongStream.range(ROWS, 2 * ROWS), 0);
    fixture.bytesPut.set(0);
    node.upkeep(Fixture.TABLE, true);
    assertThat(fixture.checkpoint().runs()).hasSize(1);
    assertThat(fixture.bytesPut).hasValueLessThan(10_000);
    assertThat(keys(fixture.latest(fixture.node()))).isEqualTo(upTo(2 * ROWS));
  }

  @Test
  void aScanCarriesOnWhenItsFilesAreCompactedAndDeleted() {
    load(LongStream.range(0, ROWS), 0);
    load(LongStream.range(0, ROWS / 2).map(i -> 2 * i), 1);
    BatchStream scan = fixture.latest(fixture.node()).scan(new int[] {1}, List.of(), 1).getFirst();
    Batch first = scan.next();
    node.upkeep(Fixture.TABLE, true);
    assertThat(
            new TableCleanUp(fixture.catalog, fixture.blobs)
                .sweep(fixture.now().position())
                .deleted())
        .isGreaterThan(5);
    assertThat(column(List.of(Batches.stream(List.of(first)), scan)))
        .isEqualTo(LongStream.range(0, ROWS).map(key -> key | 1).boxed().toList());
  }

  @Test
  void aReaderBehindTheHorizonGetsAnErrorUnlessItsPositionIsOpen() {
    load(LongStream.range(0, ROWS), 0);
    long position = fixture.now().position();
    Snapshot old = fixture.latest(fixture.node());
    fixture.catalog.join(
        new Member("proxy", Member.Role.PROXY, new Address("127.0.0.1", 1), "z", 1),
        () -> position);
    fixture.commit(node, new Change.Truncate());
    node.upkeep(Fixture.TABLE, true);
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    cleanUp.sweep(fixture.now().position());
    assertThat(keys(fixture.node().atPosition(Fixture.TABLE, position, fixture.definition)))
        .hasSize(ROWS);
    fixture.catalog.leave("proxy");
    cleanUp.sweep(fixture.now().position());
    assertFails(SqlState.SNAPSHOT_TOO_OLD, () -> keys(old));
    assertThat(keys(fixture.latest(node))).isEmpty();
  }

  @Test
  void commitsDuringAPauseOfCleanUpKeepTheirWholeRetention() {
    load(LongStream.range(0, 1000), 0);
    long before = fixture.now().position();
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    Duration hour = Duration.ofHours(1);
    cleanUp.sweepOlderThan(
        hour,
        () -> {
          update(1, 1);
          return Instant.EPOCH;
        });
    assertThat(cleanUp.sweepOlderThan(hour, () -> Instant.EPOCH.plus(hour)).orElseThrow().horizon())
        .isEqualTo(before);
  }

  @Test
  void orphansAndDroppedTablesGoOnlyAfterTheRetention() {
    load(LongStream.range(0, 1000), 0);
    Change slow = fixture.write(node, LongStream.range(0, 1000).mapToObj(key -> row(key, 0)));
    update(1, 1);
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    Duration hour = Duration.ofHours(1);
    assertThat(cleanUp.sweepOlderThan(hour, InstantSource.fixed(Instant.EPOCH))).isEmpty();
    assertThat(
            cleanUp
                .sweepOlderThan(hour, InstantSource.fixed(Instant.EPOCH.plus(hour)))
                .orElseThrow()
                .deleted())
        .isEqualTo(1);
    assertThat(fixture.tryCommit(node, slow))
        .isEqualTo(new Outcome.Rejected(Outcome.Reason.FILES, Fixture.TABLE));
    fixture.drop();
    for (int hours = 2; hours <= 4; hours++) {
      assertThat(fixture.files()).hasSize(1);
      cleanUp.sweepOlderThan(
          hour, InstantSource.fixed(Instant.EPOCH.plus(hour.multipliedBy(hours))));
    }
    assertThat(fixture.files()).isEmpty();
  }

  @Test
  void aTableThatComesAndGoesBetweenTwoSweepsKeepsItsFilesForItsReaders() {
    fixture.catalog.raiseVersion(fixture.catalog.version(), Fixture.soon()).join();
    fixture.write(node, LongStream.range(0, 1000).mapToObj(key -> row(key, 0)));
    fixture.drop();
    TableCleanUp cleanUp = new TableCleanUp(fixture.catalog, fixture.blobs);
    cleanUp.sweep(fixture.now().position());
    fixture.create();
    load(LongStream.range(0, 1000), 0);
    long reader = fixture.now().position();
    fixture.drop();
    assertThat(cleanUp.sweep(reader).deleted()).isZero();
    cleanUp.sweep(fixture.now().position());
    assertThat(fixture.files()).isEmpty();
  }

  @Test
  void theCheckNamesALostFileAndCleanUpSparesItsTable() {
    load(LongStream.range(0, ROWS), 0);
    update(1, 1);
    TableCheck check = new TableCheck(fixture.catalog, fixture.blobs);
    assertThat(check.checkAll()).isEqualTo(new TableCheck.Report(1, 6, ROWS, List.of()));
    String manifest =
        fixture.files().stream().filter(name -> name.endsWith("manifest")).findAny().orElseThrow();
    fixture.blobs.delete(manifest);
    assertThat(check.checkAll().problems()).singleElement().asString().contains(manifest);
    assertThat(
            new TableCleanUp(fixture.catalog, fixture.blobs)
                .sweep(fixture.now().position())
                .deleted())
        .isZero();
  }

  @Test
  void readersSeeEachVersionExactlyWhileUpkeepRunsUnderWrites() {
    StoredTables writer = fixture.node(new StoredTables.Settings(64 << 20, 128, 1 << 20, 20_000));
    AtomicBoolean done = new AtomicBoolean();
    List<CompletableFuture<Void>> readers =
        Stream.of(writer, node, node)
            .map(each ->
                CompletableFuture.runAsync(
                    () -> {
                      for (Random random = new Random(1); !done.get(); ) {
                        ReadPoint point = fixture.now();
                        long version =
                            Math.max(
                                0,
                                point.tables().get(Fixture.TABLE).version() - random.nextInt(300));
                        assertThat(
                                keys(
                                    each.at(
                                        Fixture.TABLE,
                                        version,
                                        point.position(),
                                        fixture.definition)))
                            .isEqualTo(upTo(version));
                      }
                    },
                    Thread::startVirtualThread))
            .toList();
    fixture.latest(writer);
    for (long key = 0; key < 3000 || fixture.checkpoint().version() < 2000; key++) {
      Change change = new Change.Rows(List.of(Schema.row(row(key, key), false)));
      // A writer that outruns the flush waits for it, as an engine's does.
      Deadline flushed = Deadline.after(Duration.ofMinutes(1));
      while (fixture.tryCommit(writer, change) instanceof Outcome.Rejected rejected) {
        assertThat(rejected.reason()).isEqualTo(Outcome.Reason.TAIL_FULL);
        assertThat(flushed.passed()).isFalse();
        LockSupport.parkNanos(1_000_000);
      }
    }
    done.set(true);
    readers.forEach(CompletableFuture::join);
    assertThat(
            node.history(Fixture.TABLE, fixture.now().position()).stream()
                .map(commit -> commit.version() - 1)
                .toList())
        .isEqualTo(upTo(fixture.head().version()));
  }
}
