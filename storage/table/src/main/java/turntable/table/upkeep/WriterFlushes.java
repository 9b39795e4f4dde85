package turntable.table.upkeep;

import java.time.Duration;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.catalog.api.TableHead;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.table.Tables;

/** Asks a table's writer to flush it. */
public record WriterFlushes(Transport transport, Catalog catalog) implements TailFlusher.Writers {
  private static final Duration MAX_WAIT = Duration.ofSeconds(3);

  record Flush(long tableId, long position) {}

  private static final Method<Flush, Method.Nothing> FLUSH =
      Method.of("table.flush", Flush.class, Method.Nothing.class);

  /** The writer's side. */
  public static void serve(Transport transport, Tables tables) {
    transport.serveBlocking(
        FLUSH,
        flush -> {
          tables.flush(flush.tableId(), flush.position());
          return Method.NOTHING;
        });
  }

  @Override
  public boolean flush(TableHead table, long position) {
    Member writer = catalog.fleet().writer(table.route().engine(), table.id());
    return writer != null
        && transport
            .call(
                writer.address(), FLUSH, new Flush(table.id(), position), Deadline.after(MAX_WAIT))
            .handle((_, failure) -> failure == null)
            .join();
  }
}
