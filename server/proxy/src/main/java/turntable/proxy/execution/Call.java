package turntable.proxy.execution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.proxy.plan.Condition;
import turntable.proxy.plan.Conditions;
import turntable.proxy.planning.BindMessage;
import turntable.proxy.planning.Planned;
import turntable.proxy.transaction.PlaceInTransaction;
import turntable.proxy.wire.Replies.Field;

/**
 * How one statement is to be run.
 *
 * @param formats as in a Bind message, true for binary; null in a simple query, which states none
 * @param firstRows how many rows the client asks for at first
 * @param asValues whether the rows are for a routine, and are to come as values
 * @param snapshot that of the stable function which runs it, or null for one of its own
 * @param early is shown a write's rows as they are made, for a caller that keeps them if it fails
 */
public record Call(
    List<@Nullable Object> parameters,
    @Nullable List<Boolean> formats,
    PlaceInTransaction place,
    long firstRows,
    boolean asValues,
    @Nullable CallerSnapshot snapshot,
    @Nullable Consumer<List<@Nullable Object[]>> early) {
  public Call(
      List<@Nullable Object> parameters,
      @Nullable List<Boolean> formats,
      PlaceInTransaction place) {
    this(parameters, formats, place, Long.MAX_VALUE, false, null, null);
  }

  public Call at(PlaceInTransaction other) {
    return new Call(parameters, formats, other, firstRows, asValues, snapshot, early);
  }

  public Call taking(long rows) {
    return new Call(parameters, formats, place, rows, asValues, snapshot, early);
  }

  public Call on(@Nullable CallerSnapshot given) {
    return new Call(parameters, formats, place, firstRows, asValues, given, early);
  }

  /** The statement's columns in the formats that are wanted. Null if it returns no rows. */
  public @Nullable List<Field> fieldsOf(Planned statement) {
    List<Field> described = statement.fields();
    return described == null ? null : inFormats(described, binary());
  }

  /** The session's conditions, with those that come from how its rows are wanted. */
  public Conditions addTo(Conditions ofSession) {
    return ofSession
        .with(Condition.UNFETCHED, firstRows == 0)
        .with(Condition.FOR_ROUTINE, asValues)
        .with(Condition.CALLERS_SNAPSHOT, snapshot != null)
        .with(Condition.WATCHED_ROWS, early != null);
  }

  public List<Boolean> binary() {
    return formats == null ? List.of() : formats;
  }

  /**
   * Whether the value at {@code index} is binary, under a list that has no entry, one for all, or
   * one for each.
   */
  public static List<Field> inFormats(List<Field> fields, List<Boolean> formats) {
    if (!formats.contains(true)) {
      return fields;
    }
    List<Field> formatted = new ArrayList<>(fields.size());
    for (int i = 0; i < fields.size(); i++) {
      formatted.add(fields.get(i).inFormat(BindMessage.isBinary(formats, i)));
    }
    return formatted;
  }
}
