package turntable.kernel.eval;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.hash.KeyTable;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/** The rows on the right of IN. Tests against them follow three-valued logic. */
final class Members {
  private final List<SqlType> types;
  private final KeyTable complete;
  private final Reservation memory;
  private final List<Batch> all = new ArrayList<>();
  private final List<Batch> withNulls = new ArrayList<>();
  private final Environment environment;
  private long keptBytes;

  Members(List<SqlType> types, Run run) {
    this.types = types;
    this.complete = new KeyTable(types, false);
    this.memory = new Reservation(run);
    this.environment = run.environment();
  }

  static Members of(SqlType type, List<? extends @Nullable Object> values, Run run) {
    Members members = new Members(List.of(type), run);
    if (!values.isEmpty()) {
      members.add(new Rows(new Vector[] {Vectors.of(type, values)}, values.size()));
    }
    return members;
  }

  void add(Rows rows) {
    Selection incomplete = Selection.whereFound(complete.ids(rows, true), false);
    // With one column, all that counts besides the table is whether there is a row, and a NULL.
    if (types.size() > 1 || all.isEmpty()) {
      keep(all, rows);
    }
    if (incomplete.count() > 0 && (types.size() > 1 || withNulls.isEmpty())) {
      keep(withNulls, incomplete.of(rows));
    }
    memory.hold(complete.bytes() + keptBytes, "the rows on the right of IN");
  }

  private void keep(List<Batch> batches, Rows rows) {
    batches.add(rows.toBatch());
    keptBytes += Batches.bytes(batches.getLast());
  }

  Vector contain(Rows values) {
    int[] ids = complete.ids(values, false);
    boolean[] found = new boolean[ids.length];
    for (int row = 0; row < ids.length; row++) {
      found[row] = ids[row] >= 0;
    }
    boolean[] hasNull = null;
    for (int column = 0; column < types.size(); column++) {
      hasNull = Flags.either(hasNull, Vectors.nulls(values.column(column)), ids.length);
    }
    if (hasNull == null && withNulls.isEmpty()) {
      return new Vector.Booleans(found, null, ids.length);
    }
    boolean[] unknown = new boolean[ids.length];
    for (int row = 0; row < ids.length; row++) {
      unknown[row] =
          !found[row] && mightEqual(values, row, hasNull != null && hasNull[row] ? all : withNulls);
    }
    return new Vector.Booleans(found, unknown, ids.length);
  }

  private boolean mightEqual(Rows values, int row, List<Batch> candidates) {
    for (Batch batch : candidates) {
      environment.checkCancelled();
      for (int candidate = 0; candidate < batch.size(); candidate++) {
        if (!differs(values, row, batch, candidate)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean differs(Rows values, int row, Batch batch, int candidate) {
    for (int column = 0; column < types.size(); column++) {
      Object left = values.column(column).get(row);
      Object right = batch.columns()[column].get(candidate);
      if (left != null
          && right != null
          && Types.codec(types.get(column)).compare(left, right) != 0) {
        return true;
      }
    }
    return false;
  }
}
