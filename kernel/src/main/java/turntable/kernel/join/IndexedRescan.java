package turntable.kernel.join;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Lazy;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.runtime.Slot;
import turntable.sql.type.SqlType;

/**
 * The rows of an input whose keys equal some outer values. A correlated subquery would otherwise
 * read the whole input for each outer row, so from the second time on it is kept in a hash table.
 * It may return other rows too.
 *
 * @param slot where the table is kept, at the depth where the input stays the same
 */
public record IndexedRescan(Operator input, List<SqlType> types, List<Evaluator> keys, Slot slot)
    implements Operator {
  private record Index(AtomicInteger uses, Lazy<Optional<JoinTable>> table) {}

  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    Index index =
        run.once(slot, owner -> new Index(new AtomicInteger(), new Lazy<>(() -> build(owner))));
    JoinTable table = index.uses.getAndUpdate(_ -> 1) == 0 ? null : index.table.get().orElse(null);
    if (table == null) {
      return input.open(run, hints, maxStreams);
    }
    int[] columns = Rows.sequence(keys.size(), types.size());
    return List.of(
        table
            .probe(new Rows(Evaluator.evaluateAll(keys, Rows.ONE, run), 1), run)
            .map(rows -> rows.select(columns)));
  }

  private Optional<JoinTable> build(Run owner) {
    List<SqlType> keyTypes = types.subList(0, keys.size());
    return HashJoin.tableIfItFits(
        new JoinSpec(JoinMode.INNER, keyTypes, false, keyTypes, types, null),
        owner,
        input.split(owner, List.of()));
  }
}
