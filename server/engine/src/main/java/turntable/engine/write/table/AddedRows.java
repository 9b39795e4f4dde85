package turntable.engine.write.table;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import turntable.catalog.api.Addition;
import turntable.engine.run.AgainException;
import turntable.engine.write.lock.Increment;
import turntable.engine.write.rows.Expectations;
import turntable.engine.write.rows.Version;
import turntable.engineapi.Reply;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * What increments make of their rows at one version.
 *
 * @param found the stamps of the rows at that version
 * @param additions for the catalog, which corrects the rows if others have added to them since
 */
public record AddedRows(List<Row> rows, Expectations found, List<Addition> additions) {
  public static final AddedRows NONE = new AddedRows(List.of(), new Expectations(), List.of());

  /** The increments' locks must have been granted before the snapshot was the writer's newest. */
  public static AddedRows of(List<Increment> sums, Snapshot table, long stamp, Locking locking) {
    TableWriter writer = locking.writer();
    AddedRows added = new AddedRows(new ArrayList<>(), new Expectations(), new ArrayList<>());
    for (Increment sum : sums) {
      Row before = sum.key().findIn(table);
      Row after = before == null ? null : sum.addedTo(before, stamp, writer.layout());
      // Only a rival's commit can have taken the row away, or left it no room.
      if (before == null || after == null) {
        throw new AgainException(Reply.Why.LOCK_LOST);
      }
      added.rows.add(after);
      added.found.expect(sum.key(), before.stamp());
      added.additions.add(
          new Addition(
              table.tableId(),
              sum.key().hash(),
              after.id(),
              sum.amounts().keySet().stream().map(column -> amount(column, before, after)).toList(),
              locking.transaction().id(),
              writer.locks().turns().predecessor(sum)));
    }
    return added;
  }

  private static Addition.Amount amount(int column, Row before, Row after) {
    BigDecimal result = requireNonNull(Increment.exact(after.values()[column]));
    BigDecimal amount = result.subtract(requireNonNull(Increment.exact(before.values()[column])));
    return new Addition.Amount(
        column,
        amount.setScale(result.scale(), RoundingMode.UNNECESSARY).toPlainString(),
        result.toPlainString());
  }

  /** Whether the snapshot shows that the commit which made this version needed no correction. */
  public boolean areAsStored(Snapshot table, Version made) {
    return rows.isEmpty()
        || (table.version() == made.number() - 1 && found.holdIn(key -> key.findIn(table)));
  }
}
