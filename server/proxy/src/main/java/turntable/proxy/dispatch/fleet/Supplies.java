package turntable.proxy.dispatch.fleet;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Values;
import turntable.net.RpcException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.WorkMemory;

/** The rows that a client streams into one statement. Only the first chunk can be sent twice. */
public final class Supplies {
  private static final int FIRST_CHUNK_BYTES = 1 << 20;

  /** Small, as a proxy and an engine hold a few for each load. */
  private static final int CHUNK_BYTES = 256 << 10;

  /** A load that ends within this much is a light statement. */
  private static final int LIGHT_BYTES = 64 << 10;

  private final Iterator<@Nullable Object[]> rows;
  private final EngineProtocol.Supply first;
  private final @Nullable WorkMemory memory = WorkMemory.current();
  private volatile boolean pastFirst;
  private boolean stopped;
  private @Nullable RuntimeException failure;

  /** Waits for the first chunk, for as long as the client takes. */
  public Supplies(Iterator<@Nullable Object[]> rows) {
    this.rows = rows;
    EngineProtocol.Supply start = read(LIGHT_BYTES);
    this.first = start.more() ? filled(start.rows()) : start;
  }

  private EngineProtocol.Supply filled(byte[] start) {
    WorkMemory.expect(2L * FIRST_CHUNK_BYTES);
    if (memory != null) {
      memory.rest();
    }
    EngineProtocol.Supply rest = read(FIRST_CHUNK_BYTES - start.length);
    return new EngineProtocol.Supply(
        ByteBufUtil.getBytes(Unpooled.wrappedBuffer(start, rest.rows())), rest.more());
  }

  private EngineProtocol.Supply read(int bytes) {
    return new EngineProtocol.Supply(Values.encodeRows(rows, bytes), rows.hasNext());
  }

  /** All the rows, for a statement that the proxy runs. It too can repeat only the first chunk. */
  public Iterator<@Nullable Object[]> asValues() {
    // One by one, since values take many times their encoded size.
    ByteBuffer encoded = ByteBuffer.wrap(first().rows());
    return Stream.concat(
            Stream.generate(() -> Values.decodeRows(encoded, 1))
                .takeWhile(row -> !row.isEmpty())
                .map(List::getFirst),
            StreamSupport.stream(
                    Spliterators.spliteratorUnknownSize(rows, Spliterator.ORDERED), false)
                .map(this::pastFirst))
        .iterator();
  }

  private @Nullable Object[] pastFirst(@Nullable Object[] row) {
    pastFirst = true;
    return row;
  }

  public synchronized EngineProtocol.Supply first() {
    if (pastFirst) {
      throw RetryBudget.refusal("the engine that was loading the rows failed");
    }
    stopped = false;
    return first;
  }

  public boolean isPastFirst() {
    return pastFirst;
  }

  static RpcException over() {
    return new RpcException(RpcException.Reason.HANDLER_FAILED, "the request is over");
  }

  synchronized EngineProtocol.Supply next() {
    if (stopped) {
      throw over();
    }
    pastFirst = true;
    try {
      return memory == null ? read(CHUNK_BYTES) : memory.computing(() -> read(CHUNK_BYTES));
    } catch (RuntimeException badInput) {
      failure = badInput;
      // Its message may quote the client's data, which must stay out of the logs.
      throw new RpcException(
          RpcException.Reason.HANDLER_FAILED, "the client's rows could not be read");
    }
  }

  /** Waits until no other thread reads the rows, and throws what reading them threw. */
  public synchronized void stop() {
    stopped = true;
    if (failure != null) {
      throw failure;
    }
  }
}
