package turntable.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Runs fixed seeds. {@code -Dsimulation.first=N -Dsimulation.count=M} runs others, or replays one.
 */
@Execution(ExecutionMode.CONCURRENT)
class ClusterSimulationTest {
  private static final String SPREAD = "transfers to many";
  private static final String DRILL_LINE = "\\w+ \\w+ \\d+ \\d+";

  /** More at once would take memory, and the processors from the long series. */
  private static final Semaphore SHORT_RUNS = new Semaphore(6, true);

  /** Sets the one check that is expected to fail apart from a test's others, and from a crash. */
  private static final class KnownIssue extends RuntimeException {
    private KnownIssue(AssertionError cause) {
      super(cause);
    }

    static void shownBy(Runnable check) {
      try {
        check.run();
      } catch (AssertionError failure) {
        throw new KnownIssue(failure);
      }
    }
  }

  @TempDir Path directory;

  @Test
  void promisesHoldUnderFaultsAndASeedReplaysExactly() throws Exception {
    long first = Long.getLong("simulation.first", 0);
    long count = Long.getLong("simulation.count", 100);
    List<String> report = simulate(Seeds.class, first, count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed");
    if (count >= 100) {
      assertThat(report.getFirst())
          .contains(
              "files deleted",
              "commits handed over",
              "error 40P01",
              "UNKNOWN",
              "SWEEP=",
              "MUTEX=",
              "REBUILD=",
              "calm runs",
              "LOSE_DATA")
          .doesNotContain("deleted=0", "over=0");
    }
    assertThat(simulate(Seeds.class, first + count - 1, 1).getLast())
        .as("the last seed alone, in a new JVM")
        .isEqualTo(report.getLast());
  }

  @Test
  void everyWayToReadAClockGivesSimulatedTime() throws Exception {
    assertThat(simulate(Clocks.class, 0, 1)).containsExactly("real readings: 0");
  }

  @Test
  void engineNodesThatLeaveOnPurposeLoseNoLock() throws Exception {
    long count = Long.getLong("simulation.count", 12);
    List<String> report =
        simulate(ReplacementSeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed");
    if (count >= 12) {
      assertThat(report.getFirst()).contains("nodes replaced=", "nodes stopped=");
    }
  }

  @Test
  void lastingFailuresNeedNoPerson() throws Exception {
    long count = Long.getLong("simulation.count", 6);
    List<String> report =
        simulate(UnattendedSeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed");
    if (count >= 6) {
      assertThat(report.getFirst())
          .contains("together=", "apart=", "DEAD_MEMBERS=", "RESTARTED_ZONE=", "SLOW_DISKS=");
    }
  }

  @Test
  void promisesHoldForViewsPartitionsIndexesAndMerge() throws Exception {
    long count = Long.getLong("simulation.count", 20);
    List<String> report = simulate(ParcelSeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed");
    if (count >= 20) {
      assertThat(report.getFirst()).contains("HANDLE=", "DEFINE=", "CENSUS=", "calm runs", "KILL=");
    }
  }

  @Test
  void paymentsThatDrawAtTheirCommitsKeepOneOrder() throws Exception {
    long count = Long.getLong("simulation.count", 6);
    long first = PaymentSeeds.ONLY_PIECES + Long.getLong("simulation.first", 0);
    assertThat(String.join("\n", simulate(PaymentSeeds.class, first, count)))
        .startsWith("0 of " + count + " seeds failed")
        .contains("paid=");
  }

  @Test
  void aCrowdOfPaymentsKeepsOneOrder() throws Exception {
    long count = Long.getLong("simulation.count", 3);
    long first = PaymentSeeds.CROWDS + Long.getLong("simulation.first", 0);
    assertThat(String.join("\n", simulate(PaymentSeeds.class, first, count)))
        .startsWith("0 of " + count + " seeds failed")
        .contains("paid=");
  }

  @Test
  void soDoLongBatchesOfThem() throws Exception {
    long count = Long.getLong("simulation.count", 1);
    long first = PaymentSeeds.THRONGS + Long.getLong("simulation.first", 0);
    assertThat(String.join("\n", simulate(PaymentSeeds.class, first, count)))
        .startsWith("0 of " + count + " seeds failed")
        .contains("paid=", "batches told in parts");
  }

  @Test
  void paymentsInOnePieceKeepOneOrderThroughFlipsAndFaults() throws Exception {
    long count = Long.getLong("simulation.count", 15);
    List<String> report = simulate(PaymentSeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed");
    if (count >= 15) {
      assertThat(report.getFirst())
          .contains(
              "pieces for one writer",
              "pieces for two",
              "waits at a partner",
              "paid=",
              "error 23505=",
              "error 23514=",
              "error 23503=",
              "rolled back=",
              "flips=",
              "KILL=");
    }
  }

  @Test
  void serializableTransactionsHaveASerialOrderThroughFlipsAndFaults() throws Exception {
    long count = Long.getLong("simulation.count", 12);
    List<String> report = simulate(SerialSeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed");
    if (count >= 12) {
      assertThat(report.getFirst()).contains("committed=", "stale reads=", "flips=", "KILL=");
    }
  }

  @Test
  void thatCheckFindsWriteSkewUnderRepeatableRead() throws Exception {
    assertThat(simulate(SerialSeeds.class, 0, 1, "REPEATABLE READ").getFirst())
        .contains("no serial order");
  }

  @Test
  void aSequencesValuesRiseAndNeverRepeat() throws Exception {
    long count = Long.getLong("simulation.count", 12);
    List<String> report = simulate(SequenceSeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst())
        .startsWith("0 of " + count + " seeds failed")
        .contains("Draw=", "End=", "PIECE=", "runs without a gap=");
  }

  @Test
  void listenersHearEachCommitOnceAndInOrder() throws Exception {
    long count = Long.getLong("simulation.count", 6);
    List<String> report = simulate(NotifySeeds.class, Long.getLong("simulation.first", 0), count);
    report.forEach(System.out::println);
    assertThat(report.getFirst()).startsWith("0 of " + count + " seeds failed").contains("heard=");
  }

  /** In parts, which run side by side. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?=SLOW_LINKS)",
        "(?=LOSSY_LINKS)(?!LOSSY_LINKS ZONE_AND)",
        "(?=STUTTER)(?!STUTTER ZONE_AND)",
        "(?=QUICK_STUTTER)",
        "(?=KILL|SLOW_DISK)",
        "(?=FREEZE)",
        "(?=ISOLATE)",
        "(?=CUT)"
      })
  void oneFaultStallsClientsOnlyBriefly(String part) throws Exception {
    String only = System.getProperty("simulation.only", ".*");
    List<String> report =
        simulate(
            Drills.class,
            Long.getLong("simulation.first", 0),
            Long.getLong("simulation.drills", 1),
            "%s(%s)".formatted(part, only));
    assumeTrue(only.equals(".*") || !report.isEmpty());
    assertBriefStalls(report);
  }

  @Test
  void soDoesAZoneWhoseProxyLimpsToo() throws Exception {
    assertBriefStalls(simulate(Drills.class, 0, 1, "STUTTER ZONE_AND_PROXY"));
  }

  /** About one seed of six stalls clients. A broken promise is a line more in the report. */
  @Test
  @ExpectedToFail(value = "limping-zone", withExceptions = KnownIssue.class)
  void soDoesALossyOne() throws Exception {
    for (int first = 0; first < 40; first += 5) {
      List<String> report = simulate(Drills.class, first, 5, "LOSSY_LINKS ZONE_AND_PROXY");
      assertThat(report).singleElement().asString().matches(DRILL_LINE);
      KnownIssue.shownBy(() -> assertBriefStalls(report));
    }
  }

  /** What that test's mark would hide. */
  @Test
  void aLossyOneBreaksNoPromise() throws Exception {
    assertThat(simulate(Drills.class, 0, 1, "LOSSY_LINKS ZONE_AND_PROXY"))
        .singleElement()
        .satisfies(line -> assertThat(Integer.parseInt(line.split(" ", -1)[2])).isLessThan(5_000));
  }

  private static void assertBriefStalls(List<String> report) {
    report.forEach(System.out::println);
    assertThat(report)
        .isNotEmpty()
        .allSatisfy(line -> {
          assertThat(line).matches(DRILL_LINE);
          String[] words = line.split(" ", -1);
          assertThat(Integer.parseInt(words[2]))
              .isLessThan(
                  switch (Drills.Fault.valueOf(words[0])) {
                    case KILL -> 500;
                    case SLOW_LINKS, LOSSY_LINKS, STUTTER, QUICK_STUTTER -> 5_000;
                    default -> 1_500;
                  });
          assertThat(Integer.parseInt(words[3])).isLessThan(200);
        });
  }

  /** Flips overtake its commits for long in only about one seed of five. */
  @Test
  void transactionsLeaveAProxyThatStaysSlow() throws Exception {
    assertBriefStalls(simulate(Drills.class, 0, 10, "SLOW_LINKS ZONE_AND_PROXY"));
  }

  /**
   * A wait for that node at a flip shows in only about one seed of five. The 60 seeds run in parts,
   * side by side.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40})
  void writesLeaveAnEngineNodeThatStutters(int first) throws Exception {
    assertBriefStalls(simulate(Drills.class, first, 20, "STUTTER ENGINE_A"));
  }

  @Test
  void rareOrdersOfEventsEndWell() throws Exception {
    assertThat(simulate(Scenarios.class, 0, 2))
        .containsExactly(
            "takeover after a commit: committed 1, locked 1",
            "takeover during a commit: committed 1, locked 1",
            "write under a lost lock: committed 11, answered 40001",
            "read of a swapped table: 1",
            "read of a swapped table and a view: 1",
            "routes of a swapped table: rebuilt",
            "kept lock and then no catalog: 40001 in time",
            "answer behind a slow commit: saw 1",
            "write behind a slow commit: saw 1",
            "commit behind a slow commit: saw 11",
            "rollback behind a slow commit: saw 1",
            "many tags behind a slow commit: saw 1",
            "COPY behind a slow commit: saw 1",
            "lock kept for long: 2",
            "flip after a join: 0 locks lost");
  }

  @Test
  void shortWaitsAddUpScriptsFinishAndWavesKeepLocks() throws Exception {
    assertThat(simulate(Waits.class, 0, 1))
        .containsExactly(
            "100 writes as a piece, slow link: done in time, n = 100",
            "100 writes, slow link: 40001 in time, n = 0",
            "100 reads, slow link: 40001 in time, n = 0",
            "140 reads of one snapshot, slow link: 40001 in time, n = 0",
            "2,000 writes, calm: done later, n = 2000",
            "500 writes, busy: done later, n = 500",
            "pipeline of sleeps: done later",
            "pipeline of writes: done later",
            "pipeline, slow link: some refused in time",
            "timeout with no catalog: 57014 after 1 s",
            "slow proxy, then a slow holder: 40001 after 9 s",
            "outages close together: 1",
            "lock through waves: away 55P03, back 55P03, away 55P03, back 55P03, n = 1");
  }

  @Test
  void aLimpCostsNoLockAndNoLongWait() throws Exception {
    assertThat(simulate(Limps.class, 0, 2))
        .containsExactly(
            "a stop beside a limping peer: 55P03, n = 1",
            "holders on a slow proxy: 40001 in time",
            "holders on a stuttering proxy: 40001 in time",
            "an idle holder there: 1 later");
  }

  @Test
  void aPieceThatTurnsToSingleStatementsKeepsItsPlace() throws Exception {
    assertThat(simulate(PieceOrder.class, 0, 4))
        .containsExactly("on its way back: 12", "freed under its batch: 12", "through a flip: 123");
  }

  @Test
  void noPieceCommitsBeforeItsRunHasSeenAnEarlyTurnsAnswer() throws Exception {
    assertThat(simulate(EarlyTurn.class, 0, 1))
        .containsExactly(
            "an error at the partner: told of 16, answers [1, 23505], paid 25, noted 25");
  }

  @Test
  void aWriteThatIsSentBackWithAPieceKeepsItsPlace() throws Exception {
    List<String> report = simulate(LostTurns.class, 0, 4, "keyed");
    assertThat(report).hasSize(2).startsWith("no flip: 123");
    assertThat(report.getLast().replace("a flip: ", "").split(" \\| ", -1))
        .isSubsetOf("123", "132", "213", "231", "312", "321");
    assertThat(report.getLast()).doesNotContainPattern("31?2");
  }

  @Test
  @ExpectedToFail(value = "large-updates-in-flips", withExceptions = KnownIssue.class)
  void plannedFlipsRefuseNoLargeUpdateThatQueues() throws Exception {
    List<String> report = simulate(LostTurns.class, 0, 16, "large");
    assertThat(report).startsWith("no flip: [1100]");
    KnownIssue.shownBy(() -> assertThat(report.getLast()).doesNotContain("40001"));
    assertThat(report).endsWith("flips: [1100]");
  }

  @Test
  @ExpectedToFail(value = "two-holders", withExceptions = KnownIssue.class)
  void onlyOneOfTwoRivalsIsToldThatItHasALock() throws Exception {
    assertOutcome("holders", "1 answered", "2 answered");
  }

  @Test
  @ExpectedToFail(value = "pieces-behind-client", withExceptions = KnownIssue.class)
  void piecesWaitOutAClientAtTheirSecondWriter() throws Exception {
    assertOutcome("pieces", "[1]", "[1, 40001]");
  }

  @Test
  @ExpectedToFail(value = "refused-backlog", withExceptions = KnownIssue.class)
  void aRowWithRoomToSpareRefusesNoneOfItsBacklog() throws Exception {
    assertOutcome("row", "[1]", "[1, 40001]");
  }

  @Test
  @ExpectedToFail(value = "starved-writer", withExceptions = KnownIssue.class)
  void aStarvedMachineGivesUpItsBusyTable() throws Exception {
    assertOutcome("starved", "moved", "kept");
  }

  private void assertOutcome(String name, String right, String known) throws Exception {
    String report = String.join("\n", simulate(OpenIssues.class, 0, 1, name));
    assertThat(report).isIn(name + ": " + right, name + ": " + known);
    KnownIssue.shownBy(() -> assertThat(report).isEqualTo(name + ": " + right));
  }

  @Test
  void aSlowQueueStarvesNoPieceAndWastesNoTurn() throws Exception {
    assertThat(simulate(SlowQueues.class, 0, 2))
        .containsExactly(
            "a piece in two slow queues: 1, the others [done]",
            "a turn after eight seconds: 0",
            "a piece that times out for a place: 57014, n = 2",
            "a release between two flips: 1",
            "a piece through flips of notes: 1, the others [done]",
            "a piece through flips of t: 1, the others [done]");
  }

  @Test
  void aZonesRestartBesideDeadMembersNeedsNoPerson() throws Exception {
    assertThat(simulate(DeadMembers.class, 0, 10))
        .containsExactly("own disks: 2 in time", "a lost disk: 2 in time");
  }

  @Test
  void aRestartCountsOnlyOnMembersThatStoreEntries() throws Exception {
    assertThat(simulate(UnsoundMembers.class, 0, 2))
        .containsExactly(
            "no fault: 0 unsound, 0 stuck",
            "hung disk: 1 unsound, 1 stuck",
            "cut off: 1 unsound, 0 stuck");
  }

  @Test
  void aCancelEndsAWaitForAFailedNodeAndKeepsEarlierLocks() throws Exception {
    assertThat(simulate(Cancels.class, 0, 1))
        .containsExactly(
            "FROZEN_STORE: prompt",
            "FROZEN_CATALOG: prompt",
            "FROZEN_ENGINES: prompt",
            "NO_ENGINES: prompt",
            "ENGINES_WITHOUT_CATALOG: prompt",
            "FROZEN_PEERS: prompt",
            "advisory lock: 57014, rival gets f");
  }

  @Test
  void cleanUpAwaitsAProxyThatIsOutOfTouch() throws Exception {
    assertThat(simulate(HeldSnapshots.class, 0, 1))
        .containsExactly(
            "resets: sum 0",
            "new leader: sum 0",
            "for long: 40001",
            "early write: 114",
            "piece: 114");
  }

  @Test
  void aSilentProxyLosesOnlyLocksThatOthersWant() throws Exception {
    assertThat(simulate(Silences.class, 0, 1))
        .containsExactly(
            "another row: got 1 at once, the holder commits",
            "its row: got 1 at once, the holder 40001",
            "NOWAIT: got 1 at once, the holder 40001",
            "another row after a flip: got 1 at once, the holder commits",
            "its row after a flip: got 1 at once, the holder 40001",
            "NOWAIT after a flip: got 1 at once, the holder 40001",
            "SKIP LOCKED: got 2 at once, the holder 40001",
            "another advisory lock: got t at once, the holder commits",
            "its advisory lock: got t at once, the holder 40001",
            "many holders, short write: 100 at once",
            "many holders, large write: 5000 at once",
            "many tables: 10 at once",
            "many tables, another row: 1",
            "many tables, its row: 40001",
            "young holder: 1 after one silence",
            "young holder and a flip: 1 after one silence",
            "history at a frozen node: 1 after one silence",
            "history at a node that is cut off: 1 after one silence");
  }

  @Test
  void aFailureCostsOnlyTheLocksThatItFreed() throws Exception {
    assertThat(simulate(Bystanders.class, 0, 2))
        .containsExactly(
            "idle: ok ok ok ok",
            "idle through a flip: ok ok ok ok",
            "busy: ok",
            "heir: ok ok",
            "late commit: saw 0, 40001, sum 1",
            "stand-in: 40001",
            "large update: ok",
            "large update and a flip: ok",
            "after a large update: ok ok",
            "late large commit: saw 0, 40001, sum 1101",
            "late large write: saw 0, 40001, sum 1101");
  }

  @Test
  void aWideCommitAndANarrowOneDoNotWaitForEachOther() throws Exception {
    assertThat(simulate(WideLoads.class, 0, 1))
        .containsExactly(
            "beside a narrow one: met on 2 writers, 0 s, 2201 rows",
            "beside a wide one: met on 2 writers, 0 s, 2201 rows");
  }

  @Test
  void readersAndExclusiveLocksWaitForEachOther() throws Exception {
    assertThat(simulate(ReaderScenarios.class, 0, 1))
        .containsExactly(
            "a flip: waits, waits, done",
            "a locker who gives up: 55P03, no mark is left",
            "a lone read: waits, 1, no mark is left",
            "a late read point: reads agree",
            "a reader who leaves meanwhile: done",
            "a silent reader reads: done in time, 40001",
            "a silent reader commits: done in time, 40001",
            "it commits beside the locker: done in time, 40001",
            "it commits after a rollback: done in time, done",
            "many tables and a frozen proxy: done in time",
            "a dead reader: done",
            "a dead locker: 0 in time, no mark is left",
            "a frozen locker: 0 in time, no mark is left, 40001",
            "a forced flip: 40001",
            "no writer to pass it to: 55P03",
            "a new proxy and a crash: 55P03");
  }

  @Test
  void aReadersLockHoldsOrItsCommitIsRefused() throws Exception {
    assertThat(
            simulate(
                ReaderSeeds.class,
                Long.getLong("simulation.first", 0),
                Long.getLong("simulation.count", 8)))
        .containsExactly("periods: sound");
  }

  @Test
  void aBusyRowPassesOnOnlyOnceItsCommitHasApplied() throws Exception {
    assertThat(simulate(Queues.class, 0, 2))
        .containsExactly(
            "a slow proxy: 2, and others see 1",
            "a late notice: 2, the next waits and gets 3",
            "a flip: 2, and others see 1",
            "a lost lock: 40001");
  }

  @Test
  void aPieceReadsOnlyWholeAndCurrentCommits() throws Exception {
    assertThat(simulate(PieceReads.class, 0, 2))
        .containsExactly(
            "a transfer and a flip: total 0",
            "a lock and a flip: total 0, locked",
            "an update under EXCLUSIVE: stored 7",
            "a delete under EXCLUSIVE: stored -1");
  }

  @Test
  void aLateDismissalOfAPartnerFreesNoLaterLocks() throws Exception {
    assertThat(simulate(LateDismissal.class, 0, 3))
        .containsExactly("a late dismissal: [done], lost 0");
  }

  @Test
  void anInsertThatRunsTwiceDrawsOnce() throws Exception {
    assertThat(simulate(EarlyDraws.class, 0, 1))
        .containsExactly(
            "a duplicate: 23505, then 12",
            "a flip: 11, then 12",
            "a new column: 11, then 12",
            "a new default: 0, then 11",
            "a lost right: 42501, then 11",
            "a late duplicate: 11, then 12",
            "three rows, a duplicate: 23505, then 32",
            "three rows, a flip: 31 32 33, then 34",
            "three rows, a new column: 31 32 33, then 34",
            "three rows, a new default: 0 0 0, then 31",
            "three rows, a lost right: 42501, then 31",
            "three rows, a late duplicate: 23505, then 33");
  }

  /** A count that rises is a regression. One that falls belongs here and in the manual. */
  @Test
  void transactionsTakeNoMoreRoundTrips() throws Exception {
    double[] spread = mediansOfSpread();
    assertThat(simulate(RoundTrips.class, 0, 1))
        .zipSatisfy(
            Files.readAllLines(Path.of("src/test/round-trips.txt")),
            (counted, expected) ->
                // Less than one message's way. Waits for a batch move a mean by a tenth or two.
                assertThat(counted.startsWith(SPREAD) ? spread : figuresOf(counted))
                    .as("%s%nin place of%n%s", counted, expected)
                    .containsExactly(figuresOf(expected), within(0.35)));
  }

  /** It took 2.1 trips while each waiter had a turn of its own. Its clients need 0.9. */
  @Test
  void briefWaitersPassABusyRowTogether() throws Exception {
    assertThat(figuresOf(simulate(BusyRow.class, 0, 1, "mix, 60 clients").getFirst())[1])
        .isLessThan(1.55);
  }

  /** Its queues' means differ by up to 0.6 from seed to seed, on the same code. */
  private double[] mediansOfSpread() throws IOException, InterruptedException {
    List<double[]> runs = new ArrayList<>();
    for (int seed = 0; seed < 5; seed++) {
      runs.add(figuresOf(simulate(RoundTrips.class, seed, 1, SPREAD + ".*").getFirst()));
    }
    double[] medians =
        IntStream.range(0, runs.getFirst().length)
            .mapToDouble(
                i -> runs.stream().mapToDouble(run -> run[i]).sorted().toArray()[runs.size() / 2])
            .toArray();
    runs.forEach(run -> assertThat(run).containsExactly(medians, within(0.75)));
    return medians;
  }

  private static double[] figuresOf(String line) {
    return Pattern.compile("[0-9.]+")
        .matcher(line)
        .results()
        .mapToDouble(found -> Double.parseDouble(found.group()))
        .toArray();
  }

  private List<String> simulate(Class<?> main, long first, long count)
      throws IOException, InterruptedException {
    return simulate(main, first, count, System.getProperty("simulation.only", ".*"));
  }

  private List<String> simulate(Class<?> main, long first, long count, String drills)
      throws IOException, InterruptedException {
    // The long series decide when the class ends, so they do not wait.
    int turns = count < 6 && main != RoundTrips.class ? 1 : 0;
    SHORT_RUNS.acquire(turns);
    try {
      return runInNewJvm(main, first, count, drills);
    } finally {
      SHORT_RUNS.release(turns);
    }
  }

  private List<String> runInNewJvm(Class<?> main, long first, long count, String drills)
      throws IOException, InterruptedException {
    String agent = System.getProperty("simulation.agent");
    Path output = directory.resolve("output");
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-javaagent:" + agent,
                "-Xbootclasspath/a:" + agent,
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                // The product sizes itself by these two, and hash tables are ordered by the third.
                "-Xmx1g",
                "-Xmn500m",
                "-XX:ActiveProcessorCount=1",
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=2",
                "-Djdk.trackAllThreads=false",
                // The full compiler pays only in a long run, and changes no outcome.
                "-XX:TieredStopAtLevel=" + (count <= 100 ? 1 : 4),
                "-Dsimulation.only=" + drills,
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                String.valueOf(first),
                String.valueOf(count))
            .redirectOutput(output.toFile())
            .redirectError(directory.resolve("errors").toFile())
            .start();
    try {
      assertThat(
              Watchdog.endsWithin(jvm, Duration.ofSeconds(300 + 60 * count))
                  && jvm.exitValue() == 0)
          .as(Files.readString(directory.resolve("errors")))
          .isTrue();
    } finally {
      jvm.destroyForcibly();
    }
    return Files.readAllLines(output);
  }
}
