package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import turntable.engineapi.Reply;
import turntable.system.simulation.InVirtualTime;

/** The writer dies with the answer to a write, which may have committed. */
@InVirtualTime
class LostAnswerTest extends TappedCluster {
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");

  enum Crash {
    WRITER,
    ENGINE_RESTARTS,
    ENGINE_STAYS_DOWN
  }

  private String answerAfter(Crash crash, String sql) {
    List<Tap.Trap> answers =
        ENGINE_A.stream()
            .map(node -> tap(node).holdReply(Reply.Written.class::isInstance))
            .toList();
    CompletableFuture<String> write = one.start(sql);
    CompletableFuture.anyOf(answers.getFirst().sprung(), answers.getLast().sprung(), write).join();
    int writer = answers.getFirst().sprung().isDone() ? 0 : 1;
    answers.get(1 - writer).open();
    assertThat(answers.get(writer).sprung())
        .as(() -> "no answer was held: " + write.join())
        .isDone();
    assertThat(write).isNotDone();
    // The idle node goes first, since a statement under which two nodes have died is refused.
    List<String> dead =
        crash == Crash.WRITER
            ? List.of(ENGINE_A.get(writer))
            : List.of(ENGINE_A.get(1 - writer), ENGINE_A.get(writer));
    dead.forEach(cluster::stop);
    try {
      if (crash != Crash.ENGINE_RESTARTS) {
        write.join();
      }
    } finally {
      dead.forEach(cluster::start);
    }
    return write.join();
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITER", "ENGINE_RESTARTS"})
  void aMergeCountsTheRowWhoseKeyItFilledAgain(Crash crash) {
    String merge =
        """
        MERGE INTO t USING (VALUES (2), (99)) s (i) ON id = i
        WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2, 7)\
        """;
    assertThat(answerAfter(crash, merge)).isEqualTo("2 rows");
    assertThat(two.must("SELECT * FROM t ORDER BY id")).isEqualTo("1|0, 2|7");
  }

  @ParameterizedTest
  @EnumSource(names = {"WRITER", "ENGINE_RESTARTS"})
  void rowsAreReturnedInTheOrderOfTheirChanges(Crash crash) {
    assertThat(answerAfter(crash, "UPDATE t SET id = id - 1 RETURNING id")).isEqualTo("0, 1");
  }

  @Test
  void engineBReadsBackWhatACommittedWriteDid() {
    assertThat(answerAfter(Crash.ENGINE_STAYS_DOWN, "UPDATE t SET v = v + 1")).isEqualTo("2 rows");
    assertThat(two.must("SELECT * FROM t ORDER BY id")).isEqualTo("1|1, 2|1");
  }
}
