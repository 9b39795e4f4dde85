package turntable.kernel.planning;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import turntable.kernel.DataSource;
import turntable.kernel.PreparedQuery;
import turntable.kernel.operator.Pace;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.SqlException;
import turntable.sql.function.Functions;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.ChanceLog;
import turntable.sql.type.DrawLog;
import turntable.sql.type.Environment;
import turntable.sql.type.SequenceRef;

/**
 * A read that draws from sequences a batch at a time. If it fails on a value, it has drawn for rows
 * that PostgreSQL would not have reached. So it runs once more, row by row and on the same values,
 * and puts back those that are left when it fails again.
 */
public final class RetracedRead implements BatchStream {
  /** Rows that a run has given. */
  private static final class Given {
    long rows;
    long digest;
  }

  private final DrawLog log = new DrawLog();
  private final ChanceLog chances;
  private final Environment environment;
  private final BatchStream rows;
  private final Function<Environment, BatchStream> singly;
  private final Given given = new Given();

  /** Whether a row's place alone says which values it has. */
  private final boolean drawsByPlace;

  private boolean drewAhead;

  private RetracedRead(
      Environment environment,
      Function<Environment, BatchStream> usual,
      Function<Environment, BatchStream> singly,
      boolean drawsByPlace) {
    this.environment = environment;
    this.chances = Objects.requireNonNullElseGet(environment.chances(), ChanceLog::new);
    this.singly = singly;
    this.drawsByPlace = drawsByPlace;
    this.rows = usual.apply(new Logged());
  }

  /**
   * {@code singly} is the same plan with no draw ahead of its row. A plan that has no draws, or has
   * an effect that must not be repeated, stays as it is.
   */
  public static PreparedQuery of(Plan plan, PreparedQuery usual, PreparedQuery singly) {
    if (Lockstep.draws(plan).isEmpty() || Plans.anyExpression(plan, RetracedRead::mustRunOnce)) {
      return usual;
    }
    boolean drawsByPlace = Lockstep.drawsPerRow(plan) != null;
    return (IntFunction<DataSource> data, List<@Nullable Object> parameters, Environment own) ->
        new RetracedRead(
            own,
            each -> usual.open(data, parameters, each),
            each -> singly.open(data, parameters, each),
            drawsByPlace);
  }

  private static boolean mustRunOnce(Expr node) {
    return node instanceof Expr.Call(var function, _)
        && Pace.hasEffect(node)
        && !function.equals(Functions.nextValue())
        && !function.name().startsWith("pg_sleep");
  }

  @Override
  public @Nullable Batch next() {
    try {
      return counted(rows.next(), given);
    } catch (SqlException error) {
      if (drewAhead && error.state().isAboutData() && log.isWorthRetracing()) {
        drewAhead = false;
        putBackAfter(error);
      }
      throw error;
    }
  }

  private @Nullable Batch counted(@Nullable Batch batch, Given into) {
    if (batch != null) {
      into.rows += batch.size();
      for (int row = 0; !drawsByPlace && row < batch.size(); row++) {
        into.digest =
            HashCommon.murmurHash3(into.digest + Arrays.deepHashCode(Batches.row(batch, row)));
      }
    }
    return batch;
  }

  /** A second run with other rows or another error says nothing of the first. */
  private void putBackAfter(SqlException error) {
    Map<Long, Long> drawn = log.mark();
    log.goTo(Map.of());
    Given again = new Given();
    try (BatchStream second = singly.apply(new Replayed())) {
      while (counted(second.next(), again) != null) {
        environment.checkCancelled();
      }
    } catch (SqlException own) {
      if (own.saysTheSameAs(error) && again.rows == given.rows && again.digest == given.digest) {
        log.mark()
            .forEach((id, taken) -> environment.putBack(id, drawn.getOrDefault(id, 0L) - taken));
        var _ = log.removeAhead();
        if (log.latest() != 0) {
          environment.noteLatest(log.latest());
        }
      }
    }
  }

  @Override
  public void close() {
    rows.close();
  }

  private final class Logged implements Environment.Forwarding {
    @Override
    public Environment base() {
      return environment;
    }

    @Override
    public ChanceLog chances() {
      return chances;
    }

    /** One thread at a time, so that the log has the order that the environment knows. */
    @Override
    public synchronized SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      drewAhead |= count > 1;
      return log.take(sequence, count, environment);
    }
  }

  private final class Replayed implements Environment.Forwarding {
    private final ChanceLog again = ChanceLog.repeating(chances.entries());

    @Override
    public ChanceLog chances() {
      return again;
    }

    @Override
    public Environment base() {
      return environment;
    }

    @Override
    public void sleep(Duration duration) {}

    @Override
    public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      return log.takeAgain(sequence.id(), count);
    }
  }
}
