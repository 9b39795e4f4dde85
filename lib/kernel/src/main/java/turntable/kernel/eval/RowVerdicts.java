package turntable.kernel.eval;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.Slot;
import turntable.kernel.vector.Vector;
import turntable.sql.plan.RowVerdict;

/** Runs a {@link RowVerdict}: tests the first row with each number, and remembers the answer. */
record RowVerdicts(Evaluator condition, Evaluator number, Slot slot) implements Evaluator {
  /** An entry's share of the map at its emptiest. */
  private static final int BYTES_PER_ROW = 32;

  private record Known(Long2IntOpenHashMap verdicts, Reservation memory) {}

  @Override
  public Vector evaluate(Rows rows, Run run) {
    Known known =
        run.once(slot, owner -> new Known(new Long2IntOpenHashMap(), new Reservation(owner)));
    long[] numbers = ((Vector.Longs) number.evaluate(rows, run)).values();
    boolean[] passed = new boolean[rows.size()];
    synchronized (known) {
      testNew(rows, numbers, known, run);
      for (int row = 0; row < passed.length; row++) {
        passed[row] = known.verdicts.get(numbers[row]) == 1;
      }
    }
    return new Vector.Booleans(passed, null, passed.length);
  }

  private void testNew(Rows rows, long[] numbers, Known known, Run run) {
    LongOpenHashSet met = new LongOpenHashSet();
    boolean[] isNew = new boolean[rows.size()];
    for (int row = 0; row < isNew.length; row++) {
      isNew[row] = !known.verdicts.containsKey(numbers[row]) && met.add(numbers[row]);
    }
    Selection fresh = Selection.where(isNew, true, isNew.length);
    if (fresh.count() == 0) {
      return;
    }
    known.memory.hold(
        (long) BYTES_PER_ROW * (known.verdicts.size() + fresh.count()),
        "the rows that a volatile condition has tested");
    boolean[] verdicts = Selection.isTrue(condition.evaluate(fresh.of(rows), run));
    for (int i = 0; i < fresh.count(); i++) {
      known.verdicts.put(numbers[fresh.rows()[i]], verdicts[i] ? 1 : 0);
    }
  }
}
