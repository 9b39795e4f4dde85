package turntable.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engine.run.Services;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.table.Tables;
import turntable.table.UsedTable;

/**
 * Has a new node load the tables that its peers use and that it is about to get, so that no
 * statement waits for the catalog or a blob node. It only saves time, so failures are ignored.
 */
public record Inheritance(Transport transport, Catalog catalog, Tables tables, Member heir) {
  private static final Logger LOG = LoggerFactory.getLogger(Inheritance.class);

  /** Asks for the tables that {@code heir} gets in one of its waves. */
  record Claim(Member heir, int wave) {}

  private static final Method<Claim, TablesToLoad> CLAIM =
      Method.of("engine.inheritance", Claim.class, TablesToLoad.class);

  /** A table takes about this much work, beside its round trips. */
  private static final long WORK_NANOS = 250_000;

  private static final int LEAST_AT_ONCE = 4;

  /** The catalog serves every other node meanwhile. */
  private static final int MOST_AT_ONCE = 16;

  /** The peer's side. */
  static void serve(Services services, Member self) {
    services.transport().serveBlocking(CLAIM, claim -> answer(services, self, claim));
  }

  private static TablesToLoad answer(Services services, Member self, Claim claim) {
    Member heir = claim.heir();
    Fleet coming = services.catalog().fleet().withSettled(heir);
    // A successor also gets the queries that join its tables to those of other nodes.
    return TablesToLoad.firstOf(
        services
            .tables()
            .used(id ->
                Fleet.waveOf(coming.homeOf(id)) == claim.wave()
                    && (heir.isNamesakeOf(self)
                        || heir.equals(coming.writer(services.engine(), id)))));
  }

  /** Goes in the order of the waves, so that it stays ahead of them if they do not wait for it. */
  public void load() {
    long start = System.nanoTime();
    List<Member> peers = new ArrayList<>(catalog.fleet().withRole(heir.role()));
    peers.removeIf(peer -> peer.address().equals(heir.address()));
    long loaded = 0;
    for (int wave = 0; wave < Fleet.WHOLE_SHARE; wave++) {
      int atOnce = Math.clamp(catalog.roundTripNanos() / WORK_NANOS, LEAST_AT_ONCE, MOST_AT_ONCE);
      loaded +=
          claim(peers, wave).stream()
              .gather(Gatherers.mapConcurrent(atOnce, table -> TablesToLoad.load(table, tables)))
              .filter(Boolean::booleanValue)
              .count();
    }
    LOG.info(
        "This node has loaded {} tables ahead, in {} ms",
        loaded,
        Duration.ofNanos(System.nanoTime() - start).toMillis());
  }

  /** A peer that fails is dropped from the list, so that a frozen one is waited for only once. */
  private List<UsedTable> claim(List<Member> peers, int wave) {
    Claim claim = new Claim(heir, wave);
    Deadline deadline = Deadline.after(TimeLimits.COLD_START);
    Map<Member, CompletableFuture<TablesToLoad>> answers = new HashMap<>();
    peers.forEach(
        peer -> answers.put(peer, transport.call(peer.address(), CLAIM, claim, deadline)));
    Map<Long, UsedTable> claimed = new HashMap<>();
    answers.forEach((peer, answer) -> {
      try {
        Transport.await(answer).tables().forEach(table -> claimed.put(table.id(), table));
      } catch (RpcException _) {
        peers.remove(peer);
      }
    });
    return List.copyOf(claimed.values());
  }
}
