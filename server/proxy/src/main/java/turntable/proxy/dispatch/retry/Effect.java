package turntable.proxy.dispatch.retry;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Whether the statement that this thread runs has committed, or may have. Any other error than
 * 08007 says that it had no effect, so from then on no failure may reach the client as one.
 */
public final class Effect {
  private static final ScopedValue<Effect> CURRENT = ScopedValue.newInstance();

  /**
   * The errors that tell a client to send its statement again, or that come from the cluster and
   * its limits. A cancel and a time-out are not among them.
   */
  private static final Pattern NOT_OWN = Pattern.compile("(08|0A|40|53|58|72|XX)...|57P..|54000");

  private enum State {
    NONE,
    /** A procedure has committed, and goes on. */
    PARTIAL,
    POSSIBLE,
    MADE
  }

  private State state = State.NONE;
  private @Nullable BooleanSupplier restIsOpen;

  /** Makes this hear of the commits of each statement that the work runs on this thread. */
  public void during(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** For a commit that only prepares or tidies up, which no client can see. */
  public static void aside(Runnable work) {
    new Effect().during(work);
  }

  public static void noteMade() {
    if (CURRENT.isBound()) {
      CURRENT.get().state = State.MADE;
    }
  }

  /** Also for a statement that has committed only a part of its effect so far. */
  public static void notePossible() {
    if (CURRENT.isBound()) {
      CURRENT.get().state = State.POSSIBLE;
    }
  }

  /** Makes one of a procedure's commits. As in PostgreSQL, its own errors stay as they are. */
  public static void committingPart(Runnable commit, Runnable ifSaved) {
    Effect part = new Effect();
    try {
      part.during(commit);
    } finally {
      if (part.state != State.NONE) {
        ifSaved.run();
        if (CURRENT.isBound()) {
          CURRENT.get().state = part.isMade() ? State.PARTIAL : part.state;
        }
      }
    }
  }

  /** For a procedure that has answered, while the transaction with its last part goes on. */
  public static void keepPartWhile(BooleanSupplier open) {
    if (CURRENT.isBound()) {
      CURRENT.get().restIsOpen = open;
    }
  }

  /** Makes the statement's own commit, whose outcome may remain unknown. */
  public static <T> T committing(Supplier<T> commit) {
    try {
      return commit.get();
    } catch (SqlException failure) {
      if (failure.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        notePossible();
      }
      throw failure;
    }
  }

  /** For a failure that the end of the session may take the place of. */
  public void hearOf(Throwable failure) {
    if (state == State.NONE
        && failure instanceof SqlException error
        && error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
      state = State.POSSIBLE;
    }
  }

  public boolean isMade() {
    return state == State.MADE;
  }

  /** For when the client has been given the last statement's answer. */
  public void forget() {
    if (restIsOpen != null && !restIsOpen.getAsBoolean()) {
      restIsOpen = null;
    }
    state = restIsOpen == null ? State.NONE : State.PARTIAL;
  }

  /** What the client may be told of a failure. */
  public SqlException explain(SqlException failure) {
    if (state == State.NONE
        || (state == State.PARTIAL && !NOT_OWN.matcher(failure.state().code()).matches())
        || failure.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
      return failure;
    }
    SqlException told =
        state != State.MADE
            ? outcomeUnknown()
            : new SqlException(
                SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                "the statement was committed, but its answer was lost");
    return told.with('D', String.valueOf(failure.getMessage()));
  }

  public static SqlException outcomeUnknown() {
    return new SqlException(
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "the outcome of the commit is unknown")
        .with('H', "Check whether it took effect before you send it again.");
  }
}
