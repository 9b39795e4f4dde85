package turntable.cli.cluster;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Member.Role;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.net.Versions;
import turntable.sql.type.ZoneDatabase;

/**
 * Brings a starting node into line with the cluster's version and time-zone rules. If the node does
 * not fit them, then or later, {@code stopped} fails with the reason.
 */
public record Entrance(
    Transport transport,
    List<Address> members,
    NodeDescription self,
    CompletableFuture<?> stopped) {
  /** The roles that compute with time zones. The controller does so for indexes. */
  public static final Set<Role> USE_ZONES =
      Set.of(Role.PROXY, Role.ENGINE_A, Role.ENGINE_B, Role.CONTROLLER);

  private static final Logger LOG = LoggerFactory.getLogger(Entrance.class);
  private static final Duration PROBE_PAUSE = Duration.ofMillis(500);
  private static final Duration FIRST_PROBE_WAIT = Duration.ofSeconds(2);

  /**
   * Asks the other members until one answers, so that one stray member keeps nobody out. The result
   * completes after the first round, or a short wait.
   */
  CompletableFuture<?> probeMembers() {
    List<Address> others = members.stream().filter(each -> !each.equals(self.address())).toList();
    CompletableFuture<Boolean> asked = new CompletableFuture<>();
    Thread.startVirtualThread(() -> {
      while (!others.isEmpty() && !stopped.isDone() && !Versions.anyAnswers(transport, others)) {
        Versions.conflict(transport, others)
            .ifPresent(why -> stop(self.name() + " cannot join the catalog at " + why));
        asked.complete(true);
        LockSupport.parkNanos(PROBE_PAUSE.toNanos());
      }
      asked.complete(true);
    });
    return CompletableFuture.anyOf(
        stopped, asked.completeOnTimeout(false, FIRST_PROBE_WAIT.toNanos(), TimeUnit.NANOSECONDS));
  }

  void watch(CatalogClient catalog) {
    var _ = catalog.edition().outdated().thenAccept(why -> stop(self.name() + " stops: " + why));
  }

  private void stop(String why) {
    stopped.completeExceptionally(new IllegalStateException(why));
  }

  /** Throws RpcException if it is to be tried again. */
  void pass(CatalogClient catalog, Deadline deadline) {
    CompletableFuture<ReadPoint> point = catalog.readPoint(new long[0], deadline);
    Transport.await(CompletableFuture.anyOf(stopped, point));
    boolean empty = Transport.await(point).definitionsAt() == 0;
    if (catalog.edition().newest().version() < Versions.THIS_BUILD.oldest()) {
      raiseVersion(catalog, empty, deadline);
    }
    if (USE_ZONES.contains(self.memberRole())) {
      LOG.info("the cluster's time-zone rules are {}", takeZoneRules(catalog, deadline).release());
    }
  }

  /**
   * A new cluster starts at its members' newest version. One that was stopped to skip releases goes
   * to their oldest. Otherwise only an operator raises the version.
   */
  private void raiseVersion(CatalogClient catalog, boolean empty, Deadline deadline) {
    List<Address> seats =
        Transport.await(catalog.status(deadline)).members().stream()
            .map(CatalogStatus.Seat::address)
            .toList();
    Collection<Versions> builds = Versions.of(transport, seats).values();
    if (builds.size() < Protocol.majorityOf(seats.size())) {
      throw new RpcException(RpcException.Reason.TIMED_OUT, "too few members state their versions");
    }
    int shared =
        builds.stream()
            .map(build -> empty ? build.newest() : build.oldest())
            .reduce(Versions.THIS_BUILD.newest(), Math::min);
    Versions.THIS_BUILD.requireReached(Transport.await(catalog.raiseVersion(shared, deadline)));
  }

  /** Installs the cluster's rules in this process. A cluster without any gets this JDK's. */
  public static ZoneDatabase takeZoneRules(CatalogClient catalog, Deadline deadline) {
    Reply.ZoneRules stored = Transport.await(catalog.zoneRules(deadline));
    if (stored.at() == 0) {
      Transport.await(catalog.setZoneRules(0, ZoneDatabase.inUse().toBytes(), deadline));
      stored = Transport.await(catalog.zoneRules(deadline));
    }
    ZoneDatabase rules = ZoneDatabase.fromBytes(stored.rules());
    rules.install();
    catalog.edition().usesZoneRules(stored.at());
    return rules;
  }
}
