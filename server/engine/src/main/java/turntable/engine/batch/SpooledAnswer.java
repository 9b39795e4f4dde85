package turntable.engine.batch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Spool;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;

/** The rows of some spools in turn. It frees their memory and files at the end. */
public final class SpooledAnswer implements BatchStream {
  private final RowStream stream;
  private final Run scratch;

  public SpooledAnswer(List<Spool> spools, Run scratch) {
    this.scratch = scratch;
    stream = RowStream.concat(spools.stream().map(Spool::read).toList()).then(scratch::close);
  }

  @Override
  public @Nullable Batch next() {
    Rows rows = stream.next();
    return rows == null ? null : rows.toBatch();
  }

  @Override
  public void close() {
    scratch.close();
  }
}
