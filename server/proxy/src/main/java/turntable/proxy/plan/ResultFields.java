package turntable.proxy.plan;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import turntable.proxy.wire.Replies.Field;
import turntable.sql.plan.BoundStatement.ResultColumn;

/**
 * A result's columns in text format, as a view of those that all its template's plans share. A
 * million prepared statements may each hold one.
 */
final class ResultFields extends AbstractList<Field> {
  private final List<ResultColumn> columns;
  private final long[] oidOfSlot;

  ResultFields(List<ResultColumn> columns, long[] oidOfSlot) {
    this.columns = columns;
    this.oidOfSlot = oidOfSlot;
  }

  @Override
  public Field get(int index) {
    ResultColumn column = columns.get(index);
    return new Field(
        column.name(),
        column.type(),
        column.foldedModifier(),
        (int) (column.slot() < 0 ? column.viewId() : oidOfSlot[column.slot()]),
        column.columnId(),
        false);
  }

  @Override
  public int size() {
    return columns.size();
  }

  @Override
  public boolean equals(Object other) {
    return (other instanceof ResultFields that
            && columns.equals(that.columns)
            && Arrays.equals(oidOfSlot, that.oidOfSlot))
        || super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }
}
