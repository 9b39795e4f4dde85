package turntable.engine.write.rows;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Tables;

/** The rows of some changes, in order. They end early where the table was emptied. */
public final class WrittenRows implements AutoCloseable {
  private final Tables tables;
  private final Layout layout;
  private final Iterator<Change> changes;
  private Iterator<Change> leaves = Collections.emptyIterator();
  private Iterator<Row> rows = Collections.emptyIterator();
  private @Nullable BatchStream files;
  private boolean emptied;

  WrittenRows(Tables tables, Layout layout, Iterator<Change> changes) {
    this.tables = tables;
    this.layout = layout;
    this.changes = changes;
  }

  /** Null at the end. */
  public @Nullable Row next() {
    while (!rows.hasNext()) {
      Batch batch = files == null ? null : files.next();
      if (batch != null) {
        rows = IntStream.range(0, batch.size()).mapToObj(i -> rowOf(batch, i)).iterator();
        continue;
      }
      close();
      if (emptied || !(leaves.hasNext() || changes.hasNext())) {
        return null;
      }
      switch (leaves.hasNext() ? leaves.next() : changes.next()) {
        case Change.Rows(List<Row> listed) -> rows = listed.iterator();
        case Change.Files stored -> files = tables.read(stored, layout.definition());
        case Change.Several several -> leaves = Changes.leaves(several).iterator();
        case Change.Truncate _ -> emptied = true;
      }
    }
    return rows.next();
  }

  private Row rowOf(Batch batch, int index) {
    return layout.row(
        batch, index, Boolean.TRUE.equals(batch.columns()[layout.columns() + 2].get(index)));
  }

  public boolean wasEmptied() {
    return emptied;
  }

  @Override
  public void close() {
    if (files != null) {
      files.close();
      files = null;
    }
  }
}
