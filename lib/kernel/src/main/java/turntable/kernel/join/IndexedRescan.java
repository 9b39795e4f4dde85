package turntable.kernel.join;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Lazy;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.Slot;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.type.SqlType;

/**
 * The rows of an input whose first columns equal some outer values, in order, and perhaps other
 * rows too. From the second time on they come from a hash table, if that fits in memory.
 *
 * @param input runs just inside the run that owns the slot
 * @param slot where the table is kept, at the depth where the input stays the same
 * @param probesAtOnce whether even the first run must give only the rows that match, because the
 *     filter above may fail on others
 */
public record IndexedRescan(
    Operator input,
    int inputSlots,
    List<SqlType> types,
    List<Evaluator> keys,
    Slot slot,
    boolean probesAtOnce)
    implements Operator {
  private record Index(AtomicBoolean used, Lazy<Optional<JoinTable>> table) {}

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    Index index =
        run.once(slot, owner -> new Index(new AtomicBoolean(), new Lazy<>(() -> build(owner))));
    JoinTable table =
        probesAtOnce || index.used.getAndSet(true) ? index.table.get().orElse(null) : null;
    Rows wanted = table == null ? null : wanted(run);
    if (table == null || wanted == null) {
      return input.open(inputRun(run), hints, maxStreams);
    }
    int[] columns = Rows.sequence(keys.size(), types.size());
    return List.of(table.probe(wanted, run).map(rows -> rows.select(columns)));
  }

  private @Nullable Rows wanted(Run run) {
    try {
      return new Rows(Evaluator.evaluateAll(keys, Rows.ONE, run), 1);
    } catch (SqlException e) {
      Effort.rethrowIfStopped(e);
      // The filter above raises the same error if a row reaches this value, and none may.
      return null;
    }
  }

  /** A run for the input, which closes with {@code holder}. */
  private Run inputRun(Run holder) {
    Run nested = holder.at(slot.depth()).nest(new Object[0], inputSlots);
    holder.hold(nested::close);
    return nested;
  }

  private Optional<JoinTable> build(Run owner) {
    List<SqlType> keyTypes = types.subList(0, keys.size());
    return HashJoin.tableIfItFits(
        new JoinSpec(JoinMode.INNER, keyTypes, false, keyTypes, types, null),
        owner,
        input.split(inputRun(owner), List.of()));
  }
}
