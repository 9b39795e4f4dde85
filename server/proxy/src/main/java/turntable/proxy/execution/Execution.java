package turntable.proxy.execution;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.planning.Planned;

/**
 * All that the {@link Executor} is told about one query or write.
 *
 * @param call its arguments, and how its rows are wanted
 */
public record Execution(PlanSource source, Call call, Snapshot snapshot, Kind kind) {
  /** Which committed rows it sees. */
  public enum Snapshot {
    /** Those that the transaction's isolation level gives a new statement. */
    OF_TRANSACTION,

    /** The newest, even under REPEATABLE READ. */
    NEWEST
  }

  /** How it relates to the statement that the client sent. */
  public sealed interface Kind {}

  /** A statement in its own right, at whose end the constraints are checked. */
  public record Whole() implements Kind {}

  /**
   * An insert that was bound to a table and not to a name, so that it cannot be planned again.
   *
   * @param rows null if its own query gives them
   * @param replacing whether they replace all that the table held
   */
  public record Load(@Nullable Iterator<@Nullable Object[]> rows, boolean replacing)
      implements Kind {}

  /** A statement that another's write has set off. What it writes joins that one's queue. */
  public record Inner(AfterWrites.Queue queue) implements Kind {}

  public Execution {
    if (kind instanceof Inner && call.place().isLast()) {
      throw new IllegalArgumentException("a statement inside another must not commit");
    }
  }

  /** The session's conditions, with those that come from how it is asked for. */
  Conditions addTo(Conditions ofSession) {
    return call.addTo(ofSession)
        .with(Condition.NEWEST_ROWS, snapshot == Snapshot.NEWEST)
        .with(Condition.LOAD, kind instanceof Load);
  }

  /** The same under other rights. */
  public Execution as(Authority authority) {
    return new Execution(new Fixed(source.statement(), authority), call, snapshot, kind);
  }

  private record Fixed(Planned statement, Authority authority) implements PlanSource {}

  public static Execution of(Planned statement, Call call, Kind kind) {
    return new Execution(() -> statement, call, Snapshot.OF_TRANSACTION, kind);
  }
}
