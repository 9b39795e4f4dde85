package turntable.kernel.aggregate;

import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.KeyHint;
import turntable.kernel.runtime.Operator;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.type.SqlType;

/**
 * Repeats each row once for each grouping set. The input has its keys first; the output has the
 * set's keys with NULL for the others, the set's number, its grouping id, and then the whole input.
 */
public record GroupingSets(Operator input, List<SqlType> keyTypes, List<List<Integer>> sets)
    implements Operator {
  @Override
  public List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams) {
    return Operator.each(
        input.open(run, List.of(), maxStreams),
        stream ->
            stream.flatMap(rows -> {
              Iterator<Integer> rest = IntStream.range(0, sets.size()).iterator();
              return () -> rest.hasNext() ? Rows.of(keys(rest.next(), rows)).beside(rows) : null;
            }));
  }

  /** The keys of the empty sets, or null if there is none. */
  public @Nullable Batch keysOfNoRows() {
    List<Batch> empty =
        IntStream.range(0, sets.size())
            .filter(set -> sets.get(set).isEmpty())
            .mapToObj(set -> keys(set, Rows.ONE))
            .toList();
    return empty.isEmpty() ? null : Batches.concat(empty);
  }

  private Batch keys(int set, Rows rows) {
    int width = keyTypes.size();
    Vector[] columns = new Vector[width + 2];
    long groupingId = 0;
    for (int key = 0; key < width; key++) {
      boolean present = sets.get(set).contains(key);
      columns[key] =
          present ? rows.column(key) : Vectors.constant(keyTypes.get(key), null, rows.size());
      groupingId = groupingId << 1 | (present ? 0 : 1);
    }
    columns[width] = Vectors.constant(SqlType.INT8, (long) set, rows.size());
    columns[width + 1] = Vectors.constant(SqlType.INT8, groupingId, rows.size());
    return new Batch(columns, rows.size());
  }
}
