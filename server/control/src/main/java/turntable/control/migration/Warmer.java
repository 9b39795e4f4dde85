package turntable.control.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Gatherers;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.sql.schema.Relation;

/**
 * Has the new writers load tables before they flip. It only saves time, so failures are ignored.
 */
public final class Warmer {
  private static final int TABLES_PER_REQUEST = 25;

  /** A table takes a node about this much work, beside its round trips. */
  private static final long WORK_NANOS = 250_000;

  private static final int MOST_REQUESTS_PER_NODE = 8;

  private final Transport transport;
  private final Catalog catalog;

  public Warmer(Transport transport, Catalog catalog) {
    this.transport = transport;
    this.catalog = catalog;
  }

  /**
   * Each node gets only as many requests at a time as fill the waits of one, so that warming cannot
   * crowd out its statements.
   */
  void warm(List<Relation> tables, Engine engine, long position, Duration patience) {
    Fleet fleet = catalog.fleet();
    Map<Member, List<Relation>> shares = new HashMap<>();
    for (Relation table : tables) {
      Member writer = fleet.writer(engine, table.id());
      if (writer != null) {
        shares.computeIfAbsent(writer, _ -> new ArrayList<>()).add(table);
      }
    }
    int atOnce = Math.clamp(catalog.roundTripNanos() / WORK_NANOS, 1, MOST_REQUESTS_PER_NODE);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      shares.forEach((writer, share) ->
          share.stream()
              .gather(Gatherers.windowFixed(Math.ceilDiv(share.size(), atOnce)))
              .forEach(part -> threads.execute(() -> warm(writer, part, position, patience))));
    }
  }

  private void warm(Member writer, List<Relation> tables, long position, Duration patience) {
    try {
      for (int from = 0; from < tables.size(); from += TABLES_PER_REQUEST) {
        EngineProtocol.Warm request =
            new EngineProtocol.Warm(
                position, tables.subList(from, Math.min(tables.size(), from + TABLES_PER_REQUEST)));
        Transport.await(
            transport.call(
                writer.address(), EngineProtocol.WARM, request, Deadline.after(patience)));
      }
    } catch (RpcException _) {
      // The first statements will load the rest.
    }
  }
}
