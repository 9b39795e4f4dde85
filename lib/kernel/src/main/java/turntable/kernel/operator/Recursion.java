package turntable.kernel.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Spool;
import turntable.sql.type.SqlType;

/**
 * A recursive query. Each round runs in a nested run whose one outer value is the spool of the
 * round before.
 *
 * @param distinctTypes the columns' types if repeated rows are dropped, and otherwise null
 */
public record Recursion(
    Operator seed, Operator step, int stepSlots, @Nullable List<SqlType> distinctTypes)
    implements Operator {
  /** Reads the last round's rows, for a step that runs at this depth. */
  public static Operator lastRound(int depth) {
    return Operator.serial(run -> ((Spool) requireNonNull(run.at(depth).bound(0))).read());
  }

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return List.of(RowStream.chain(new Rounds(run)::next));
  }

  private final class Rounds {
    private final Run run;
    private final UnaryOperator<Rows> unique;
    private @Nullable Spool latest;
    private boolean grew = true;

    Rounds(Run run) {
      this.run = run;
      this.unique =
          distinctTypes == null ? UnaryOperator.identity() : new Unique(run, distinctTypes);
    }

    @Nullable RowStream next() {
      if (!grew) {
        return null;
      }
      run.environment().checkCancelled();
      Spool previous = latest;
      Spool made = new Spool(run);
      latest = made;
      grew = false;
      RowStream round =
          previous == null
              ? seed.open(run)
              : run.stream(step, new Object[] {previous}, stepSlots).then(previous::discard);
      return round
          .map(unique)
          .map(rows -> {
            made.add(rows);
            grew = true;
            return rows;
          });
    }
  }
}
