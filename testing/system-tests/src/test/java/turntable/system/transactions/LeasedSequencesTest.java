package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import turntable.catalog.protocol.Request.Submit;
import turntable.catalog.state.Command;
import turntable.engineapi.SequenceProtocol;
import turntable.system.simulation.InVirtualTime;

/** A table's writer draws its serial values from memory, and no client can tell. */
@InVirtualTime
class LeasedSequencesTest extends TappedCluster {
  private static final List<String> ENGINES =
      List.of("engine-a-1", "engine-a-2", "engine-b-1", "engine-b-2");
  private static final String INSERT = "INSERT INTO log (v) VALUES (1) RETURNING id";
  private static final String NEXT = "SELECT nextval('log_id_seq')";

  /** Enough for an insert to start early, and for a piece's tables to share a writer. */
  private static final int DRAWN_BEFORE = 12;

  static List<List<String>> ways() {
    return List.of(
        List.of(INSERT),
        List.of("BEGIN", INSERT, "COMMIT"),
        List.of(INSERT + "; UPDATE t SET v = v + 1 WHERE id = 1"));
  }

  @BeforeEach
  void createLog() {
    one.must("CREATE TABLE log (id serial PRIMARY KEY, v int)");
  }

  /** Returns the last value. */
  private long insert(List<String> way, int times) {
    String value = "";
    for (int i = 0; i < times; i++) {
      for (String sql : way) {
        String answer = one.must(sql);
        value = sql.startsWith(INSERT) ? answer : value;
      }
    }
    return Long.parseLong(value);
  }

  private static boolean usesSequence(Object message) {
    return message instanceof Submit submit
        && submit.commands().list().stream()
            .anyMatch(command ->
                command instanceof Command.UseCountedSequence
                    || command instanceof Command.UseSequenceIf);
  }

  @ParameterizedTest
  @MethodSource("ways")
  void theLogHearsOfFewDraws(List<String> way) {
    insert(way, DRAWN_BEFORE);
    List<AtomicInteger> asked =
        ENGINES.stream().map(node -> tap(node).count(LeasedSequencesTest::usesSequence)).toList();
    assertThat(insert(way, 100)).isEqualTo(DRAWN_BEFORE + 100);
    assertThat(asked.stream().mapToInt(AtomicInteger::get).sum()).isBetween(1, 10);
  }

  @ParameterizedTest
  @MethodSource("ways")
  void flipsSkipNoValue(List<String> way) {
    for (String engine : List.of("b", "a", "b")) {
      insert(way, DRAWN_BEFORE);
      two.must("ALTER TABLE log SET ENGINE " + engine);
    }
    assertThat(insert(way, 1)).isEqualTo(3 * DRAWN_BEFORE + 1);
  }

  @ParameterizedTest
  @MethodSource("ways")
  void aWriterThatHasLostItsLeaseUnawaresGivesNoLowerValue(List<String> way) {
    insert(way, DRAWN_BEFORE);
    tap("proxy-2").holdRequest(SequenceProtocol.ToHolder.class::isInstance).lose();
    long taken = Long.parseLong(two.must(NEXT));
    assertThat(taken).isGreaterThan(DRAWN_BEFORE + 1);
    assertThat(insert(way, 1)).isEqualTo(taken + 1);
    assertThat(one.must("SELECT lastval()")).isEqualTo(String.valueOf(taken + 1));
  }

  @ParameterizedTest
  @MethodSource("ways")
  void aCrashSkipsAFewValuesAndRepeatsNone(List<String> way) {
    insert(way, DRAWN_BEFORE);
    Stream.of("engine-a-1", "engine-a-2")
        .forEach(node -> {
          cluster.stop(node);
          cluster.start(node);
        });
    assertThat(insert(way, 1)).isBetween(DRAWN_BEFORE + 1L, DRAWN_BEFORE + 34L);
  }

  @Test
  void aWriterThatRestsGivesTheLeaseBack() {
    insert(List.of(INSERT), DRAWN_BEFORE);
    one.must("SELECT pg_sleep(11)");
    AtomicInteger sent = tap("proxy-2").count(SequenceProtocol.ToHolder.class::isInstance);
    assertThat(two.must(NEXT)).isEqualTo(String.valueOf(DRAWN_BEFORE + 1));
    assertThat(sent).hasValue(0);
  }

  @Test
  void twoWritersShareOneSequenceWithoutPassingItToAndFro() {
    one.must(
        "CREATE TABLE other (id int DEFAULT nextval('log_id_seq'), v int)",
        "ALTER TABLE other SET ENGINE b",
        INSERT);
    List<AtomicInteger> ended =
        Stream.of("engine-a-1", "engine-a-2")
            .map(node -> tap(node).count(LeasedSequencesTest::usesSequence))
            .toList();
    for (int value = 2; value < 12; value += 2) {
      assertThat(two.must(INSERT.replace("log", "other"))).isEqualTo(String.valueOf(value));
      assertThat(one.must(INSERT)).isEqualTo(String.valueOf(value + 1));
    }
    assertThat(ended).allMatch(count -> count.get() == 0);
  }
}
