package turntable.cli.monitor;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.net.Versions;

/**
 * Tells whether a proxy is cut off from the cluster, so that its clients would do better at
 * another. The catalog's silence does not show that, since every proxy may be meeting it.
 */
final class Isolation {
  private static final Logger LOG = LoggerFactory.getLogger(Isolation.class);

  private static final int ASKED_PER_ROLE = 8;

  private final Transport transport;
  private final Catalog catalog;
  private final Member self;
  private volatile boolean cutOff;

  /** Guarded by this. */
  private CompletableFuture<?> check = CompletableFuture.completedFuture(null);

  Isolation(Transport transport, Catalog catalog, Member self) {
    this.transport = transport;
    this.catalog = catalog;
    this.self = self;
  }

  /** Gives the last check's result at once, and starts the next. */
  synchronized boolean wasFound() {
    if (check.isDone()) {
      check = CompletableFuture.runAsync(() -> note(isCutOff()), Thread::startVirtualThread);
    }
    return cutOff;
  }

  private void note(boolean found) {
    if (found && !cutOff) {
      LOG.warn("This node reaches neither the catalog nor another zone, and takes no clients");
    }
    cutOff = found;
  }

  /** All are asked twice, so that one pause of this process does not pass for a cut. */
  boolean isCutOff() {
    List<Address> proxies = inOtherZones(Member.Role.PROXY).toList();
    List<Address> others =
        Stream.concat(proxies.stream(), inOtherZones(Member.Role.CATALOG)).toList();
    return !proxies.isEmpty()
        && IntStream.range(0, 2).noneMatch(_ -> catalogAnswers() || anyAnswers(others));
  }

  private Stream<Address> inOtherZones(Member.Role role) {
    return catalog.fleet().withRole(role).stream()
        .filter(node -> !node.zone().equals(self.zone()))
        .limit(ASKED_PER_ROLE)
        .map(Member::address);
  }

  private boolean anyAnswers(List<Address> nodes) {
    return CompletableFuture.supplyAsync(
            () -> Versions.anyAnswers(transport, nodes), Thread::startVirtualThread)
        .completeOnTimeout(false, TimeLimits.SILENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private boolean catalogAnswers() {
    return catalog
        .readPoint(new long[0], Deadline.after(TimeLimits.SILENCE))
        .handle((_, failure) -> failure == null)
        .join();
  }
}
