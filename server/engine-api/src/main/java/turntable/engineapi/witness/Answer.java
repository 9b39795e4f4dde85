package turntable.engineapi.witness;

import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.RpcException;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * A query's rows as text, or its error.
 *
 * @param whole false if the query was stopped for its size or time, so that it says nothing
 */
public record Answer(List<List<String>> rows, @Nullable SqlState error, boolean whole) {
  /** Stands for NULL, as no text value can hold this character. */
  public static final String NULL = "\0";

  public static final Answer STOPPED = new Answer(List.of(), null, false);

  /** Several answers travel in one message. */
  private static final long CHARACTERS_PER_ROW = 80;

  /** The classes of the errors that a statement or its rows cause. Any other is a fault. */
  private static final Set<String> ANSWER_CLASSES =
      Set.of("21", "22", "23", "2F", "39", "3F", "42", "44", "54", "55", "P0");

  public static Answer of(List<List<String>> rows) {
    return new Answer(rows, null, true);
  }

  public static Answer failed(SqlState error) {
    return new Answer(List.of(), error, true);
  }

  /** A witness round's error. Throws RpcException for a fault that another try may not meet. */
  public static Answer ofWitness(SqlException error) {
    SqlState state = error.state();
    if (state == SqlState.QUERY_CANCELED || state == SqlState.OUT_OF_MEMORY) {
      return STOPPED;
    }
    if (isFault(error)
        && state != SqlState.FEATURE_NOT_SUPPORTED
        && state != SqlState.INTERNAL_ERROR) {
      throw new RpcException(RpcException.Reason.HANDLER_FAILED, error.getMessage());
    }
    return failed(state);
  }

  /** Prints a query's rows, and hands each to {@code values} too. */
  public static Answer read(
      BatchStream stream,
      List<SqlType> columns,
      Environment session,
      int maxRows,
      Consumer<@Nullable Object[]> values) {
    List<List<String>> rows = new ArrayList<>();
    long characters = 0;
    for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
      for (int index = 0; index < batch.size(); index++) {
        @Nullable Object[] row = Batches.row(batch, index);
        List<String> texts = new ArrayList<>(columns.size());
        for (int column = 0; column < columns.size(); column++) {
          Object value = row[column];
          texts.add(value == null ? NULL : Types.codec(columns.get(column)).toText(value, session));
          characters += texts.getLast().length();
        }
        if (rows.size() == maxRows || characters > maxRows * CHARACTERS_PER_ROW) {
          return STOPPED;
        }
        rows.add(texts);
        values.accept(row);
      }
    }
    return of(rows);
  }

  /**
   * Whether the error says something about the fleet, and nothing about the statement's meaning.
   */
  public static boolean isFault(SqlException error) {
    return !ANSWER_CLASSES.contains(error.state().code().substring(0, 2));
  }

  /**
   * Whether a failure with no SQLSTATE is a mistake in code, which the same statement would meet
   * again. Any other is a fault.
   */
  public static boolean isBug(Throwable failure) {
    return switch (failure) {
      case CancellationException _ -> false;
      case NullPointerException _,
          ClassCastException _,
          IllegalArgumentException _,
          IllegalStateException _,
          IndexOutOfBoundsException _,
          ArithmeticException _,
          NoSuchElementException _,
          UnsupportedOperationException _,
          DateTimeException _,
          MatchException _,
          AssertionError _,
          StackOverflowError _ ->
          true;
      default -> false;
    };
  }

  public boolean hasRows() {
    return whole && error == null;
  }
}
