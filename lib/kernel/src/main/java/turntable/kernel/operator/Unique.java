package turntable.kernel.operator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.UnaryOperator;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.sql.type.SqlType;

/**
 * Passes the first row with each key. The keys are the rows' first columns, and must fit in memory.
 */
public final class Unique implements UnaryOperator<Rows> {
  private final KeyTable seen;
  private final Reservation memory;
  private int passed;

  public Unique(Run run, List<SqlType> keyTypes) {
    this.seen = KeyTable.ofGroups(keyTypes);
    this.memory = new Reservation(run);
  }

  @Override
  public Rows apply(Rows rows) {
    int[] ids =
        requireNonNull(
            seen.tryAdd(
                rows,
                more -> {
                  hold(more);
                  return true;
                }));
    Rows firsts = KeyTable.firstRows(rows, ids, passed, seen.size());
    passed += firsts.size();
    hold(0);
    return firsts;
  }

  private void hold(long more) {
    memory.hold(seen.bytes() + more, "the distinct rows seen so far");
  }
}
