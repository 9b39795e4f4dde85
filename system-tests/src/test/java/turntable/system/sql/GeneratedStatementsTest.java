package turntable.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import turntable.system.sql.ThreeWays.Verdict;

/**
 * Random well-typed statements over edge values must get PostgreSQL's answer on both engines. Scale
 * the run with {@code -Dturntable.generated.statements}, {@code .threads} and {@code .seed}.
 */
class GeneratedStatementsTest {
  private static final int STATEMENTS = Integer.getInteger("turntable.generated.statements", 1500);
  private static final int THREADS = Integer.getInteger("turntable.generated.threads", 2);
  private static final long SEED = Long.getLong("turntable.generated.seed", 1);

  /** Also reports each data error that PostgreSQL's order of evaluation avoids. */
  private static final boolean STRICT = Boolean.getBoolean("turntable.generated.strict");

  private static final int MAX_FAILURES = 25;
  private static final int PER_SESSION = 750;
  private static final int SESSIONS_PER_CLUSTER = 40;

  private final Map<Verdict, LongAdder> counts = new ConcurrentSkipListMap<>();
  private final Set<String> failures = ConcurrentHashMap.newKeySet();

  @Test
  void bothEnginesAnswerAsPostgresDoes(@TempDir Path directory) throws Exception {
    Grammar grammar = new Grammar();
    List<Sessions.Task> tasks =
        IntStream.range(0, Math.ceilDiv(STATEMENTS, PER_SESSION))
            .<Sessions.Task>mapToObj(session ->
                ways -> {
                  ways.loadEdgeValues();
                  for (int i = session * PER_SESSION;
                      i < Math.min(STATEMENTS, (session + 1) * PER_SESSION)
                          && failures.size() < MAX_FAILURES;
                      i++) {
                    check(grammar, ways, i);
                  }
                })
            .toList();
    Sessions.run(
        tasks,
        THREADS,
        SESSIONS_PER_CLUSTER,
        directory,
        () -> System.out.println("generated statements: " + counts));
    assertThat(String.join("\n", failures)).isEmpty();
  }

  /**
   * A single operation on one row leaves no choice of evaluation order, so there even its errors
   * must be the same.
   */
  private void check(Grammar grammar, ThreeWays ways, int index) {
    GeneratedStatement generated = GeneratedStatement.in(ways, grammar, SEED, index);
    Grammar.Node statement = generated.node();
    ThreeWays.Result result = ways.attempt(statement.text());
    Verdict verdict = result.verdict();
    counts.computeIfAbsent(verdict, _ -> new LongAdder()).increment();
    if (verdict != Verdict.SAME
        && (generated.single()
            || verdict != Verdict.EVALUATION_ORDER
            || (STRICT && !result.postgresFailed()))) {
      Grammar.Node small =
          grammar.shrink(statement, variant -> ways.attempt(variant.text()).isLike(result));
      String failure =
          verdict + " in " + generated.zone() + ": " + ways.attempt(small.text()).report();
      System.out.println(failure);
      failures.add(failure);
    }
  }
}
