package turntable.engine.write.lock;

import turntable.engine.write.OpenTransaction;
import turntable.engine.write.TableWriter;
import turntable.engine.write.chain.Version;

/** One request's way to a table's locks. */
public record Locking(
    OpenTransaction transaction, TableWriter writer, Locks.Holder holder, Waiting waiting) {
  public boolean acquire(RowKey key, boolean patient) {
    return writer.locks().acquire(holder, key, patient, waiting);
  }

  /** Locks a region, and returns the version that has every earlier write to it. */
  public Version claim(Locks.Region region) {
    writer.locks().claim(holder, region, waiting);
    writer.head().drain();
    return writer.head().version();
  }

  public void releaseStep() {
    transaction.release(waiting.step(), waiting.step());
  }
}
