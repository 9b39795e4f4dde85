package turntable.proxy.dispatch.call;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engineapi.Call;

/** Where a sample finds the rows that a client's run has read. */
public sealed interface RowsRead {
  RowsRead AT_ITS_POINT = new AtItsPoint();

  RowsRead BY_KEY = new Newest(null, true);

  /** They are the committed ones at its read point. */
  record AtItsPoint() implements RowsRead {}

  /** They are these, as under a transaction's own snapshot and changes. */
  record In(List<Call.Table> tables) implements RowsRead {}

  /**
   * It ran on the newest rows of a writer, which alone knows them.
   *
   * @param node null for the writer of its target
   * @param hasAllValues false if that node also gave it values from earlier steps
   */
  record Newest(@Nullable Member node, boolean hasAllValues) implements RowsRead {}
}
