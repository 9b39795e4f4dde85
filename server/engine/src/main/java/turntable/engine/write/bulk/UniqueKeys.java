package turntable.engine.write.bulk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import turntable.engine.run.Job;
import turntable.engine.write.apply.WriteRun;
import turntable.engine.write.rows.Layout;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.table.ChangeWriter;
import turntable.table.Snapshot;

/**
 * Finds two rows of a load that share a value of a unique key, in bounded memory. Each key's values
 * are sorted as if they were the primary key of a table of their own, whose files nothing commits.
 */
final class UniqueKeys implements AutoCloseable {
  /** A row that breaks a key. */
  record Clash(int constraint, ChangeWriter.Duplicate row) {}

  private record Sorter(int constraint, ChangeWriter writer) {}

  private final Layout layout;
  private final List<Sorter> sorters = new ArrayList<>();

  UniqueKeys(WriteRun run) {
    layout = run.layout();
    Snapshot target = run.view().own();
    Definition.Table table = target.definition();
    for (int i = 0; i < table.uniqueKeys().size(); i++) {
      List<Definition.TableColumn> parts = layout.keyParts(i + 1);
      Definition.Key key =
          new Definition.Key(
              table.uniqueKeys().get(i).name(),
              parts.stream().map(Definition.TableColumn::id).toList());
      Definition.Table keys =
          new Definition.Table(parts, key, List.of(), List.of(), parts.size() + 1);
      sorters.add(
          new Sorter(
              i + 1, run.services().tables().writer(target.tableId(), run.position(), keys)));
    }
  }

  /** Takes rows laid out as a snapshot's fields. */
  void add(Batch rows) {
    Batch hidden = Batches.select(rows, new int[] {layout.columns(), layout.columns() + 1});
    for (Sorter sorter : sorters) {
      layout.keyValues(
          sorter.constraint(),
          rows,
          (first, keys) ->
              add(sorter, Batches.beside(keys, Batches.slice(hidden, first, keys.size()))));
    }
  }

  private void add(Sorter sorter, Batch keys) {
    int[] whole = IntStream.range(0, keys.size()).filter(row -> hasNoNull(keys, row)).toArray();
    addDespiteDuplicates(
        sorter.writer(),
        whole.length == keys.size() ? keys : Batches.gather(keys, whole, whole.length));
  }

  /** The first duplicate may be among rows that the writer has yet to compare. */
  static void addDespiteDuplicates(ChangeWriter writer, Batch rows) {
    try {
      writer.add(rows, false);
    } catch (SqlException error) {
      if (error.state() != SqlState.UNIQUE_VIOLATION) {
        throw error;
      }
    }
  }

  /**
   * Takes the rows that the table holds already. They get the id 0, so a new row is always blamed.
   */
  void addStored(Snapshot table, Job job) {
    int columns = table.definition().columns().size();
    int[] wanted =
        sorters.stream()
            .flatMapToInt(sorter -> IntStream.of(layout.fieldsRead(sorter.constraint())))
            .filter(field -> field < columns)
            .distinct()
            .toArray();
    for (BatchStream stream : table.scan(wanted, List.of(), 1)) {
      try (stream) {
        for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
          job.checkCancelled();
          Vector[] fields = new Vector[columns + 2];
          Arrays.fill(fields, Vectors.constant(SqlType.INT8, 0L, batch.size()));
          for (int i = 0; i < wanted.length; i++) {
            fields[wanted[i]] = batch.columns()[i];
          }
          add(new Batch(fields, batch.size()));
        }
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

  /** The first row that breaks each key, if any does. */
  List<Clash> finish() {
    List<Clash> clashes = new ArrayList<>();
    for (Sorter sorter : sorters) {
      var _ = sorter.writer().finishWithoutDuplicates();
      ChangeWriter.Duplicate first = sorter.writer().firstDuplicate();
      if (first != null) {
        clashes.add(new Clash(sorter.constraint(), first));
      }
    }
    return clashes;
  }

  @Override
  public void close() {
    sorters.forEach(sorter -> sorter.writer().close());
  }
}
