package turntable.engine;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Leave;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Services;
import turntable.engine.sequence.SequenceLeases;
import turntable.engine.write.table.TableWriter;
import turntable.engine.write.table.TableWriters;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * An engine node's planned stop: it gives up its tables, passes their locks on, returns its leases,
 * and finishes the requests that it has begun. If it is cut short, the rest is as in a crash.
 */
record Departure(
    Services services, Member self, TableWriters writers, Jobs jobs, SequenceLeases leases) {
  private static final Logger LOG = LoggerFactory.getLogger(Departure.class);

  /** Tables go in steps of so many sixteenths, so that the peers need not load all at once. */
  private static final int STEP = 4;

  /** A table may flip, or its new writer fail, while it is being passed on. */
  private static final int PASSES = 3;

  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  void run(Consumer<String> waitingFor) {
    Leave leave = new Leave(services.catalog(), self);
    Fleet fleet = services.catalog().fleet();
    if (fleet.withRole(Member.Role.PROXY).stream().allMatch(fleet::standsAside)
        && jobs.ids().isEmpty()) {
      leases.close();
      return;
    }
    if (fleet.shareOf(self) == Fleet.SETTLED && ranksFirstUnderItsName(fleet) && hasPeer()) {
      leave.giveNotice();
    }
    // A namesake has taken the tables in waves already.
    boolean replaced = peers().anyMatch(peer -> peer.name().equals(self.name()));
    for (int share = Math.min(fleet.shareOf(self), Fleet.WHOLE_SHARE) - STEP;
        share > 0 && !replaced && hasPeer();
        share -= STEP) {
      leave.keepOnly(share);
    }
    leave.standAside();
    leases.close();
    // The last node of an engine still gets requests, and would never run out of them.
    Set<Long> begun = new HashSet<>(jobs.ids());
    passTablesOn();
    while (true) {
      begun.retainAll(jobs.ids());
      if (begun.isEmpty()) {
        break;
      }
      waitingFor.accept(
          begun.size() == 1 ? "1 statement or cursor" : begun.size() + " statements or cursors");
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
    passTablesOn();
    leave.go();
  }

  /** Otherwise it has no tables, and a smaller share would bring them back to it. */
  private boolean ranksFirstUnderItsName(Fleet fleet) {
    return self.equals(fleet.writer(services.engine(), 0, node -> node.name().equals(self.name())));
  }

  private Stream<Member> peers() {
    Fleet fleet = services.catalog().fleet();
    return fleet.withRole(self.role()).stream()
        .filter(peer -> !peer.equals(self) && !fleet.standsAside(peer));
  }

  private boolean hasPeer() {
    return peers().findAny().isPresent();
  }

  /** A new writer asks for a table's locks only at its first request, which may never come. */
  private void passTablesOn() {
    Deadline patience = Deadline.after(TimeLimits.PROMISED);
    for (int passes = 0; passes < PASSES && !patience.passed(); ) {
      List<TableWriter> left = writers.all();
      if (left.isEmpty()) {
        return;
      }
      try {
        ReadPoint point =
            Transport.await(
                services
                    .catalog()
                    .readPoint(
                        left.stream().mapToLong(TableWriter::tableId).toArray(),
                        Services.catalogDeadline()));
        Transport.await(
            CompletableFuture.allOf(
                left.stream()
                    .map(writer -> passOn(writer, point))
                    .toArray(CompletableFuture[]::new)));
        passes++;
      } catch (RpcException failure) {
        LOG.info("Not every table could be passed on yet: {}", failure.getMessage());
        if (failure.reason() == RpcException.Reason.TIMED_OUT) {
          return;
        }
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
      }
    }
  }

  private CompletableFuture<?> passOn(TableWriter writer, ReadPoint point) {
    TableHead table = point.tables().get(writer.tableId());
    Member next =
        table == null || table.definedAt() != writer.definedAt()
            ? null
            : services
                .catalog()
                .fleet()
                .writer(table.route().engine(), table.id(), node -> !node.equals(self));
    if (table == null || next == null) {
      return CompletableFuture.completedFuture(Method.NOTHING);
    }
    return services
        .transport()
        .call(
            next.address(),
            EngineProtocol.TAKE_OVER,
            new EngineProtocol.Takeover(
                new Request.Target(table, point.position()), writer.layout().definition()),
            Services.catalogDeadline());
  }
}
