package turntable.engine.write.apply;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.engine.run.Job;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.memory.Futures;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.SqlType;

/**
 * Rows that are pulled from the proxy as a query reads them, as for COPY. They can be read once.
 */
final class SuppliedRows implements DataSource, BatchStream {
  /** The client may take its time. If its proxy dies, the request is cancelled. */
  private static final Duration MAX_WAIT = Duration.ofDays(7);

  private static final long CANCEL_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  private final Transport transport;
  private final Job job;
  private final List<SqlType> types;
  private final int firstBytes;
  private @Nullable CompletableFuture<EngineProtocol.Supply> coming;
  private ByteBuffer rows = ByteBuffer.allocate(0);
  private int @Nullable [] fields;

  SuppliedRows(Transport transport, Job job, List<SqlType> types, EngineProtocol.Supply first) {
    this.transport = transport;
    this.job = job;
    this.types = types;
    this.firstBytes = first.more() ? first.rows().length : 0;
    this.coming = CompletableFuture.completedFuture(first);
  }

  @Override
  public long estimatedRows() {
    return Batches.ROWS;
  }

  @Override
  public List<BatchStream> scan(int[] wanted, List<Restriction> restrictions, int maxStreams) {
    if (fields != null) {
      throw new IllegalStateException("supplied rows were scanned twice");
    }
    fields = wanted;
    return List.of(this);
  }

  @Override
  public @Nullable Batch next() {
    while (!rows.hasRemaining()) {
      if (coming == null) {
        return null;
      }
      while (!Futures.awaitFor(coming, CANCEL_CHECK_NANOS)) {
        job.checkCancelled();
      }
      EngineProtocol.Supply supply = Transport.await(coming);
      coming =
          supply.more()
              ? transport.call(
                  job.caller(),
                  EngineProtocol.SUPPLY,
                  new EngineProtocol.Id(job.id()),
                  Deadline.after(MAX_WAIT))
              : null;
      rows = ByteBuffer.wrap(supply.rows());
    }
    Batch batch = Batches.of(types, Values.decodeRows(rows, Batches.ROWS));
    // All this stays for as long as the client pauses. A message is also held as it came.
    if (coming != null) {
      WorkMemory.madeValues(this, 2L * firstBytes + Batches.bytes(batch));
    }
    return Batches.select(batch, requireNonNull(fields));
  }
}
