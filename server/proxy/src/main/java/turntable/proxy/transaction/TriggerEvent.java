package turntable.proxy.transaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.memory.ValueSizes;
import turntable.sql.schema.Trigger;
import turntable.sql.type.RowValue;

/**
 * One call that a trigger is to make.
 *
 * @param relationOid that of the table, partition or view that has the trigger
 */
@SuppressWarnings("ArrayRecordComponent") // Two events are never the same for having equal rows.
public record TriggerEvent(
    long relationOid,
    Trigger trigger,
    Trigger.Event event,
    @Nullable Object @Nullable [] oldRow,
    @Nullable Object @Nullable [] newRow,
    @Nullable Tables tables)
    implements Pending {

  /** The transition tables. They grow until a trigger has read them. */
  public static final class Tables {
    public final List<RowValue> oldRows = new ArrayList<>();
    public final List<RowValue> newRows = new ArrayList<>();
  }

  /** The trigger may have been renamed since. */
  public TriggerEvent by(Trigger now) {
    return new TriggerEvent(relationOid, now, event, oldRow, newRow, tables);
  }

  public long bytes() {
    return bytesOf(oldRow) + bytesOf(newRow);
  }

  public static long bytesOf(@Nullable Object @Nullable [] row) {
    return ValueSizes.OBJECT_BYTES + (row == null ? 0 : ValueSizes.of(Arrays.asList(row)));
  }
}
