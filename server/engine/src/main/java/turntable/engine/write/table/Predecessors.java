package turntable.engine.write.table;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.engine.run.Services;
import turntable.engineapi.EngineProtocol;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.memory.Futures;

/** Finds the nodes that may have a table's locks, and asks for them. */
final class Predecessors {
  private static final long FLEET_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * A table that moves to a new node came from the next in rank, or the one after if two joined.
   */
  private static final int PEERS_ASKED = 2;

  /** By then every proxy has heard of a node that joined. */
  private static final Duration SETTLING = Duration.ofSeconds(2);

  /** A longer list would weigh on every answer. */
  private static final int MAX_LISTED = 256;

  private final Services services;
  private final Address self;
  private final Deadline settled = Deadline.after(SETTLING);

  /**
   * The nodes of this engine that have said that they stand in for no one, and in which version of
   * the fleet. A later one may have given them tables meanwhile, unless they limp.
   */
  private final Map<Address, Long> cleared = new ConcurrentHashMap<>();

  /** The tables whose locks each limping node still has. No other table waits for its answer. */
  private final Map<Address, Set<Long>> leftBehind = new ConcurrentHashMap<>();

  /** The tables that each node has taken over while it seemed to limp, which may be old news. */
  private final Map<Address, Set<Long>> takenBack = new ConcurrentHashMap<>();

  /**
   * For each node that owes an answer, when it counts as failed. A silence is waited out once,
   * however many tables are asked about meanwhile. Holders then reclaim their locks.
   */
  private final Map<Address, Deadline> silent = new ConcurrentHashMap<>();

  Predecessors(Services services, Address self) {
    this.services = services;
    this.self = self;
  }

  /** The answers of those that give one. With {@code flipped}, the other engine is asked too. */
  List<EngineProtocol.HandOver> ask(EngineProtocol.Successor successor, boolean flipped) {
    Fleet fleet = fleetFor(successor.tableId());
    List<Member> nodes = peers(fleet, successor.tableId());
    Member other =
        flipped
            ? fleet.writer(services.engine() == Engine.A ? Engine.B : Engine.A, successor.tableId())
            : null;
    if (other != null) {
      nodes.add(other);
    }
    return ask(nodes, successor);
  }

  /** A table that seems to be another's may be this node's in a fleet that its sender has seen. */
  private Fleet fleetFor(long tableId) {
    Fleet known = services.catalog().fleet();
    return onlyStandsIn(known, tableId)
        ? services
            .catalog()
            .currentFleet(Deadline.after(TimeLimits.SILENCE))
            .exceptionally(_ -> known)
            .join()
        : known;
  }

  private boolean onlyStandsIn(Fleet fleet, long tableId) {
    return !isFor(fleet, tableId)
        && !fleet.limpsAt(self)
        && !fleet.isSharingOut(services.engine())
        && memberAt(self) != null;
  }

  /**
   * Asks for the other engine's new writer, which knows only of this node. The table may be moving
   * between this engine's nodes, and its locks stay behind until they are asked for.
   */
  List<EngineProtocol.HandOver> passOn(
      EngineProtocol.Successor successor, @Nullable Member givenTo) {
    Fleet fleet = services.catalog().fleet();
    return ask(
        Stream.concat(
                peers(fleet, successor.tableId()).stream(),
                Stream.of(givenTo, fleet.writer(services.engine(), successor.tableId())))
            .filter(node -> node != null && !node.address().equals(self))
            .distinct()
            .toList(),
        successor);
  }

  private List<EngineProtocol.HandOver> ask(
      List<Member> nodes, EngineProtocol.Successor successor) {
    List<Supplier<EngineProtocol.@Nullable HandOver>> answers =
        nodes.stream().map(node -> ask(node, successor)).toList();
    return answers.stream().map(Supplier::get).filter(Objects::nonNull).toList();
  }

  private List<Member> peers(Fleet fleet, long tableId) {
    List<Member> peers = nextInRank(fleet, tableId);
    List<Member> homes = fleet.writersOfBothHomes(services.engine(), tableId);
    if (homes.stream().anyMatch(node -> node.address().equals(self))) {
      homes.stream()
          .filter(node -> !node.address().equals(self) && !peers.contains(node))
          .forEach(peers::add);
    }
    return peers;
  }

  /**
   * A node that only stands in asks none, or two that both do would pass the locks to and fro.
   * During waves, or while it limps, it cannot tell, as a proxy may have heard of the next one, or
   * of its recovery, first.
   */
  private List<Member> nextInRank(Fleet fleet, long tableId) {
    List<Member> peers = new ArrayList<>(PEERS_ASKED + 1);
    boolean limps = fleet.limpsAt(self);
    if (onlyStandsIn(fleet, tableId)) {
      return peers;
    }
    for (int rank = 0; rank < PEERS_ASKED; rank++) {
      Member next =
          fleet
              .withWholeShares()
              .writer(
                  services.engine(),
                  tableId,
                  node -> !node.address().equals(self) && !peers.contains(node));
      if (next != null) {
        // Nodes that replace one another have the same rank.
        fleet.members().stream()
            .filter(node -> node.name().equals(next.name()) && !node.address().equals(self))
            .forEach(peers::add);
      }
    }
    peers.removeIf(peer -> !limps && !mayHaveLocks(fleet, peer, tableId));
    return peers;
  }

  private boolean mayHaveLocks(Fleet fleet, Member peer, long tableId) {
    if (!fleet.limps(peer)) {
      leftBehind.remove(peer.address());
      takenBack.remove(peer.address());
    }
    if (takenBack.getOrDefault(peer.address(), Set.of()).contains(tableId)) {
      return true;
    }
    Set<Long> tables = leftBehind.get(peer.address());
    Long clearedIn = cleared.get(peer.address());
    return (clearedIn == null || (clearedIn != fleet.version() && !fleet.limps(peer)))
        && (tables == null || tables.contains(tableId));
  }

  private boolean isFor(Fleet fleet, long tableId) {
    Member writer = fleet.writer(services.engine(), tableId);
    return writer != null && writer.address().equals(self);
  }

  @Nullable Member memberAt(Address node) {
    return services.catalog().fleet().members().stream()
        .filter(member -> member.address().equals(node))
        .findAny()
        .orElse(null);
  }

  void noteTakenBy(Address peer, long tableId) {
    if (services.catalog().fleet().limpsAt(peer)) {
      takenBack.computeIfAbsent(peer, _ -> ConcurrentHashMap.newKeySet()).add(tableId);
    }
  }

  /** Those of this node's tables that may belong to the asker, or null if they cannot be listed. */
  @Nullable List<Long> standsInFor(Address asker, Set<Long> tableIds) {
    Fleet fleet = services.catalog().fleet();
    List<Long> tables =
        tableIds.stream().filter(id -> !isFor(fleet, id)).limit(MAX_LISTED + 1).toList();
    return memberAt(asker) == null
            || fleet.limpsAt(asker)
            || fleet.isSharingOut(services.engine())
            || tables.size() > MAX_LISTED
        ? null
        : tables;
  }

  private void note(Member node, long fleetVersion, @Nullable List<Long> standsInFor) {
    if (standsInFor == null) {
      leftBehind.remove(node.address());
    } else if (standsInFor.isEmpty()) {
      cleared.put(node.address(), fleetVersion);
    } else if (services.catalog().fleet().limps(node)) {
      leftBehind.put(node.address(), Set.copyOf(standsInFor));
    }
  }

  private Supplier<EngineProtocol.@Nullable HandOver> ask(
      Member node, EngineProtocol.Successor successor) {
    Set<Long> taken = takenBack.get(node.address());
    if (taken != null) {
      // It now gives the table up, and need not be waited for at each later flip.
      taken.remove(successor.tableId());
    }
    boolean wasSettled = settled.passed();
    Fleet fleet = services.catalog().fleet();
    Deadline giveUp =
        silent.computeIfAbsent(node.address(), _ -> Deadline.after(TimeLimits.SILENCE));
    CompletableFuture<EngineProtocol.HandOver> reply =
        services
            .transport()
            .call(node.address(), EngineProtocol.HAND_OVER, successor, Services.catalogDeadline())
            .whenComplete((answer, _) -> {
              silent.remove(node.address());
              if (wasSettled && answer != null && successor.address().equals(self)) {
                // The node may have answered before it heard that tables are moving.
                boolean moving = fleet.isSharingOut(services.engine());
                note(node, fleet.version(), moving ? null : answer.standsInFor());
              }
            });
    return () -> {
      while (!Futures.awaitFor(reply, FLEET_CHECK_NANOS)) {
        if (giveUp.passed() || !services.catalog().fleet().members().contains(node)) {
          return null;
        }
      }
      return reply.isCompletedExceptionally() ? null : reply.join();
    };
  }
}
