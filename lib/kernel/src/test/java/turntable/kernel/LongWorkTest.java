package turntable.kernel;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.kernel.vector.Batches;
import turntable.sql.function.AggregateFunction;
import turntable.sql.memory.WorkMemory;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.Environment;

/** Work that a user's values can make long must be no longer than it need be, and must pause. */
class LongWorkTest {
  private static final int ROWS = 4000;

  private final Numbers numbers = new Numbers(ROWS);
  private final AtomicLong steps = new AtomicLong();

  /** All these texts share a hash. */
  private static final String CROWDED =
      "replace(replace(id::int::bit(12)::text, '0', 'Aa'), '1', 'BB')";

  /** Each works on rows that it holds, where no scan looks for a cancel. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM t a JOIN t b USING (crowded)",
        "SELECT count(DISTINCT crowded) FROM t",
        "SELECT count(*) FROM (SELECT FROM t GROUP BY crowded, crowded || '', id / 9000) g",
        "SELECT count(DISTINCT id * 1836311903) FROM t",
        "SELECT count(*) FROM (SELECT FROM t ORDER BY to_jsonb(repeat('x', 400) || id * 7919 % 4001) OFFSET 1) s",
        "SELECT count(*) FROM t WHERE id < ALL (ARRAY(SELECT id + 9000 FROM t))",
        "SELECT max(x) FROM (SELECT sum(id::float8) OVER (ROWS 2000 PRECEDING) x FROM t) w"
      })
  void longLoopsPause(String sql) {
    WorkMemory memory = new WorkMemory(Resources.serial().memory(), () -> {});
    memory.pauseBy(steps::incrementAndGet);
    memory.during(
        () -> run("WITH t AS (SELECT id, " + CROWDED + " crowded FROM n) " + sql, plan -> plan));
    memory.finish();
    assertThat(steps).hasValueGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stddev(id)",
        "var_pop(id / 7.0)",
        "sum(id * interval '1 s')",
        "avg(id * interval '1 s')",
        "bool_and(digit > 0)",
        "bool_or(digit > 0) FILTER (WHERE id > 9)",
        "bit_xor(id)",
        "regr_count(id, digit)",
        "sum(CASE id WHEN 5 THEN 'NaN' ELSE id::numeric END)"
      })
  void anExactAggregateTakesEachRowOfMovingFramesOnce(String call) {
    run("SELECT " + call + " OVER (ORDER BY id ROWS 1000 PRECEDING) FROM n", this::counting);
    assertThat(steps).hasValueBetween(1L, (long) ROWS);
  }

  private void run(String sql, UnaryOperator<Plan> change) {
    Batches.drain(
        NumberQueries.open(
            sql,
            List.of(),
            Map.of("n", numbers),
            Resources.serial(),
            new AtomicInteger(Integer.MAX_VALUE),
            change));
  }

  private Plan counting(Plan plan) {
    if (!(plan instanceof Plan.Window(var input, var partition, var order, var calls))) {
      return Plans.mapChildren(plan, this::counting);
    }
    WindowCall call = calls.getFirst();
    AggregateFunction real = requireNonNull(call.aggregate());
    AggregateFunction counted =
        new AggregateFunction(
            real.name(),
            real.parameters(),
            real.result(),
            real.intrinsic(),
            () -> new Counted((AggregateFunction.Summary) real.accumulator().get(), steps));
    return new Plan.Window(
        input,
        partition,
        order,
        List.of(
            new WindowCall(
                call.output(),
                call.kind(),
                counted,
                call.arguments(),
                call.filter(),
                call.frame())));
  }

  private record Counted(AggregateFunction.Summary real, AtomicLong rows)
      implements AggregateFunction.Summary {
    @Override
    public void add(Object[] arguments, Environment environment) {
      rows.incrementAndGet();
      real.add(arguments, environment);
    }

    @Override
    public List<Object> save() {
      return real.save();
    }

    @Override
    public void merge(List<?> saved) {
      real.merge(saved);
    }

    @Override
    public Object result(Environment environment) {
      return real.result(environment);
    }
  }
}
