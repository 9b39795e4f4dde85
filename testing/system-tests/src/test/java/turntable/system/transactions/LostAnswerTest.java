package turntable.system.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import turntable.engineapi.Reply;

/** The writer dies with the answer to a write, which may have committed. */
class LostAnswerTest extends TappedCluster {
  private static final List<String> ENGINE_A = List.of("engine-a-1", "engine-a-2");

  private String answerAfterCrash(String sql) {
    List<Tap.Trap> answers =
        ENGINE_A.stream()
            .map(node -> tap(node).holdReply(Reply.Written.class::isInstance))
            .toList();
    CompletableFuture<String> write = one.start(sql);
    CompletableFuture.anyOf(answers.getFirst().sprung(), answers.getLast().sprung()).join();
    // Only the writer dies, since a statement under which two nodes have died is refused.
    int writer = answers.getFirst().sprung().isDone() ? 0 : 1;
    answers.get(1 - writer).open();
    cluster.stop(ENGINE_A.get(writer));
    try {
      return write.join();
    } finally {
      cluster.start(ENGINE_A.get(writer));
    }
  }

  @Test
  void aMergeCountsTheRowWhoseKeyItFilledAgain() {
    String merge =
        """
        MERGE INTO t USING (VALUES (2), (99)) s (i) ON id = i
        WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (2, 7)\
        """;
    assertThat(answerAfterCrash(merge)).isEqualTo("2 rows");
    assertThat(two.must("SELECT * FROM t ORDER BY id")).isEqualTo("1|0, 2|7");
  }

  @Test
  void rowsAreReturnedInTheOrderOfTheirChanges() {
    assertThat(answerAfterCrash("UPDATE t SET id = id - 1 RETURNING id")).isEqualTo("0, 1");
  }
}
