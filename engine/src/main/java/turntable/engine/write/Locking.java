package turntable.engine.write;

/** One request's way to a table's locks. */
record Locking(
    OpenTransaction transaction, TableWriter writer, Locks.Holder holder, Waiting waiting) {
  boolean acquire(RowKey key, boolean patient) {
    return writer.locks().acquire(holder, key, patient, waiting);
  }

  /** Locks a region, and returns the version that has every earlier write to it. */
  Version claim(Locks.Region region) {
    writer.locks().claim(holder, region, waiting);
    writer.head().drain();
    return writer.head().version();
  }

  void releaseStep() {
    transaction.release(waiting.step(), waiting.step());
  }
}
