package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import turntable.engine.write.Layout;
import turntable.engine.write.WriteRun;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.table.ChangeWriter;
import turntable.table.Snapshot;

/**
 * Finds two rows of a load that share a value of a unique key, in bounded memory. Each key's values
 * are sorted as if they were the primary key of a table of their own, whose files nothing commits.
 */
final class UniqueKeys implements AutoCloseable {
  /** {@code fields} are the key's columns, then the row id and the stamp. */
  private record Sorter(int[] fields, ChangeWriter writer) {}

  private final List<Sorter> sorters = new ArrayList<>();
  private final BiFunction<SqlException, ChangeWriter, SqlException> blame;

  /** {@code blame} adds to a writer's error which row it is about. */
  UniqueKeys(WriteRun run, BiFunction<SqlException, ChangeWriter, SqlException> blame) {
    this.blame = blame;
    Layout layout = run.layout();
    Snapshot target = run.view().own();
    Definition.Table table = target.definition();
    for (int i = 0; i < table.uniqueKeys().size(); i++) {
      int[] columns = layout.keyColumns(i + 1);
      Definition.Table keys =
          new Definition.Table(
              IntStream.of(columns).mapToObj(table.columns()::get).toList(),
              table.uniqueKeys().get(i),
              List.of(),
              List.of(),
              table.nextColumnId());
      sorters.add(
          new Sorter(
              IntStream.concat(
                      IntStream.of(columns), IntStream.of(layout.columns(), layout.columns() + 1))
                  .toArray(),
              run.services().tables().writer(target.tableId(), run.position(), keys)));
    }
  }

  /** Takes rows laid out as a snapshot's fields. */
  void add(Batch rows) {
    for (Sorter sorter : sorters) {
      Batch keys = Batches.select(rows, sorter.fields());
      int[] whole = IntStream.range(0, keys.size()).filter(row -> hasNoNull(keys, row)).toArray();
      try {
        sorter
            .writer()
            .add(
                whole.length == keys.size() ? keys : Batches.gather(keys, whole, whole.length),
                false);
      } catch (SqlException error) {
        throw blame.apply(error, sorter.writer());
      }
    }
  }

  private static boolean hasNoNull(Batch keys, int row) {
    for (Vector column : keys.columns()) {
      if (column.isNull(row)) {
        return false;
      }
    }
    return true;
  }

  void requireDistinct() {
    for (Sorter sorter : sorters) {
      try {
        sorter.writer().finish();
      } catch (SqlException error) {
        throw blame.apply(error, sorter.writer());
      }
    }
  }

  @Override
  public void close() {
    sorters.forEach(sorter -> sorter.writer().close());
  }
}
