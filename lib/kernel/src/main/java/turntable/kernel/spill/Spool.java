package turntable.kernel.spill;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.kernel.runtime.Reservation;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.Batches;
import turntable.sql.memory.Effort;

/**
 * Keeps a stream's rows for any number of readers. It reads the stream only as far as some reader
 * has, and spills what memory cannot hold.
 */
public final class Spool {
  private final Run run;
  private final RowStream input;
  private final Reservation memory;
  private final List<Batch> held = new ArrayList<>();
  private long heldBytes;
  private @Nullable SpillFile overflow;

  public Spool(Run run, RowStream input) {
    this.run = run;
    this.input = input;
    this.memory = new Reservation(run);
  }

  /** A spool that is filled by {@link #add}. */
  public Spool(Run run) {
    this(run, RowStream.EMPTY);
  }

  public RowStream read() {
    return new RowStream() {
      private int batch;
      private long position;

      @Override
      public @Nullable Rows next() {
        Effort.pause();
        synchronized (Spool.this) {
          do {
            if (batch < held.size()) {
              return Rows.of(held.get(batch++));
            }
            if (overflow != null && position < overflow.end()) {
              SpillFile.Read read = overflow.read(position);
              position = read.next();
              return Rows.of(read.batch());
            }
          } while (pull());
          return null;
        }
      }
    };
  }

  /** Frees the rows, once no reader is left. */
  public synchronized void discard() {
    held.clear();
    memory.release();
    if (overflow != null) {
      overflow.delete();
    }
  }

  public synchronized void add(Rows rows) {
    Batch batch = rows.toBatch();
    heldBytes += Batches.bytes(batch);
    if (overflow == null && !memory.tryHold(heldBytes)) {
      overflow = new SpillFile(run);
    }
    if (overflow == null) {
      held.add(batch);
    } else {
      overflow.writeAll(RowStream.of(Rows.of(batch)));
    }
  }

  /** The rows so far, or null if some have spilled. */
  public synchronized @Nullable List<Batch> inMemory() {
    return overflow == null ? held : null;
  }

  /** What the rows so far would take in memory. */
  public synchronized long bytes() {
    return heldBytes;
  }

  private boolean pull() {
    Rows rows = input.next();
    if (rows != null) {
      add(rows);
    }
    return rows != null;
  }
}
