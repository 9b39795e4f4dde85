package turntable.blob;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException.Reason;
import turntable.blob.BlobProtocol.Stored;
import turntable.catalog.api.Catalog;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;

/** The blob nodes as one store. A put waits for two copies; a get takes the first sound one. */
public final class ReplicatedStore implements BlobStore {
  /** Leaves a statement time to fail before its ten seconds are up. */
  private static final Duration PATIENCE = Duration.ofSeconds(6);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

  /** A replica that has not answered by then gets a rival. Large reads get longer. */
  private static final Duration HEDGE = Duration.ofMillis(25);

  /** Where every read is slow, rivals would only add load, so the wait grows up to this. */
  private static final Duration MAX_HEDGE = Duration.ofMillis(200);

  private static final int HEDGE_NANOS_PER_BYTE = 20;

  /**
   * Once two replicas lack an object it has almost surely been deleted, so the third gets only this
   * long.
   */
  private static final Duration LAST_CHANCE = Duration.ofMillis(300);

  /** A node this far behind with its third copies is skipped, and repair makes them later. */
  private static final long MAX_UNANSWERED_BYTES = 64 << 20;

  private static final int LEAST_LISTED = 100;

  /** Enough to miss the one usable group about once in a billion times. */
  private static final long DRAWS_PER_GROUP = 20;

  /** Leaves time to check the map, after waiting for a frozen node. */
  private static final Duration LISTING_WAIT = PATIENCE.dividedBy(2);

  private final @Nullable String zone;
  private final Nodes nodes;
  private final Function<Deadline, Optional<Placement>> newestPlacement;
  private final Map<String, AtomicLong> unanswered = new ConcurrentHashMap<>();
  private volatile @Nullable Placement placement;

  /** A running mean of how long a replica takes to answer a read. */
  private final AtomicLong usualNanos = new AtomicLong();

  public ReplicatedStore(Transport transport, Catalog catalog) {
    this(transport, catalog, null);
  }

  /** Reads go first to the copy in {@code zone}. Objects never change, so it is as good as any. */
  public ReplicatedStore(Transport transport, Catalog catalog, @Nullable String zone) {
    this(
        new Nodes(transport, catalog),
        deadline -> new PlacementEntry(catalog).read(deadline).map(PlacementEntry.Found::placement),
        zone);
  }

  ReplicatedStore(
      Nodes nodes, Function<Deadline, Optional<Placement>> newestPlacement, @Nullable String zone) {
    this.zone = zone;
    this.nodes = nodes;
    this.newestPlacement = newestPlacement;
  }

  @Override
  public void put(String name, byte[] contents) {
    if (!ObjectDirectory.isValid(name)) {
      throw new IllegalArgumentException("\"" + name + "\" is not a valid object name");
    }
    int checksum = BlobProtocol.checksum(contents);
    retry(
        "store " + name,
        (map, deadline, first) ->
            tryPut(
                map,
                new BlobProtocol.Put(map.version(), name, contents, checksum),
                deadline,
                first));
  }

  @Override
  public <N> N chooseName(Supplier<N> names) {
    N name = names.get();
    Placement known = placement;
    Placement map = known != null ? known : refresh(Deadline.after(LAST_CHANCE));
    if (map == null) {
      return name;
    }
    for (Predicate<String> usable : List.<Predicate<String>>of(nodes::isSound, nodes::isAlive)) {
      if (map.groupFor(name.toString()).canStoreOn(usable)) {
        return name;
      }
      if (map.groups().stream().anyMatch(group -> group.canStoreOn(usable))) {
        return Stream.generate(names)
            .limit(DRAWS_PER_GROUP * map.groups().size())
            .filter(other -> map.groupFor(other.toString()).canStoreOn(usable))
            .findFirst()
            .orElse(name);
      }
    }
    return name;
  }

  private Attempt<Stored> tryPut(
      Placement map, BlobProtocol.Put put, Deadline deadline, boolean first) {
    Placement.Group group = map.groupFor(put.name());
    int needed = group.acknowledgements();
    List<String> ready =
        group.members().stream()
            .filter(node -> nodes.isAlive(node) && unansweredBy(node).get() < MAX_UNANSWERED_BYTES)
            .toList();
    List<String> targets = first && ready.size() >= needed ? ready : group.members();
    BlockingQueue<Stored> replies = new LinkedBlockingQueue<>();
    for (String node : targets) {
      unansweredBy(node).addAndGet(put.contents().length);
      var _ =
          nodes
              .call(map, node, BlobProtocol.PUT, put, deadline)
              .whenComplete((reply, _) -> {
                unansweredBy(node).addAndGet(-put.contents().length);
                replies.add(reply == null ? Stored.FAILED : reply);
              });
    }
    int stored = 0;
    int full = 0;
    for (int left = targets.size(); left > 0 && stored < needed; left--) {
      Stored reply = poll(replies, deadline.remainingNanos());
      if (reply == null || reply == Stored.STALE_MAP) {
        break;
      }
      stored += reply == Stored.YES ? 1 : 0;
      full += reply == Stored.FULL ? 1 : 0;
    }
    if (stored >= needed) {
      return new Done<>(Stored.YES);
    }
    return group.members().size() - full < needed
        ? new Failed<>(Reason.FULL, true)
        : new Failed<>(Reason.UNAVAILABLE, false);
  }

  private AtomicLong unansweredBy(String node) {
    return unanswered.computeIfAbsent(node, _ -> new AtomicLong());
  }

  @Override
  public byte[] get(String name, int[] offsets, int[] lengths) {
    return offsets.length == 0
        ? new byte[0]
        : retry(
            "read " + name,
            (map, deadline, _) ->
                tryGet(map, new BlobProtocol.Get(name, offsets, lengths), deadline));
  }

  @Override
  public byte[] getWhole(String name) {
    return retry(
        "read " + name,
        (map, deadline, _) ->
            tryGet(map, new BlobProtocol.Get(name, new int[0], new int[0]), deadline));
  }

  private Attempt<byte[]> tryGet(Placement map, BlobProtocol.Get get, Deadline deadline) {
    List<String> replicas = inOrderOfPromise(map, get.name());
    long hedgeNanos =
        Math.clamp(3 * usualNanos.get(), HEDGE.toNanos(), MAX_HEDGE.toNanos())
            + HEDGE_NANOS_PER_BYTE * Arrays.stream(get.lengths()).asLongStream().sum();
    BlockingQueue<Optional<BlobProtocol.Got>> replies = new LinkedBlockingQueue<>();
    Queue<String> objections = new ConcurrentLinkedQueue<>();
    int asked = 0;
    int lacking = 0;
    for (int answered = 0; answered < replicas.size(); ) {
      if (asked < replicas.size()) {
        String node = replicas.get(asked++);
        long sent = System.nanoTime();
        var _ =
            nodes
                .call(map, node, BlobProtocol.GET, get, deadline)
                .whenComplete((reply, failure) -> {
                  if (reply == null) {
                    nodes.suspect(node);
                    if ((failure instanceof CompletionException ? failure.getCause() : failure)
                            instanceof RpcException rpc
                        && rpc.reason() == RpcException.Reason.HANDLER_FAILED) {
                      objections.add(node + ": " + rpc.getMessage());
                    }
                  } else {
                    usualNanos.accumulateAndGet(
                        Math.min(System.nanoTime() - sent, MAX_HEDGE.toNanos()),
                        (usual, took) -> usual + (took - usual) / 16);
                  }
                  replies.add(Optional.ofNullable(reply));
                });
      }
      boolean last = asked == replicas.size();
      Optional<BlobProtocol.Got> reply =
          poll(
              replies,
              last
                  ? (lacking < 2 ? deadline : deadline.atMost(LAST_CHANCE)).remainingNanos()
                  : hedgeNanos);
      if (reply == null) {
        nodes.suspect(replicas.get(asked - 1));
        if (last) {
          break;
        }
        continue;
      }
      answered++;
      if (reply.isPresent()) {
        byte[] bytes = reply.get().bytes();
        if (bytes != null) {
          return new Done<>(bytes);
        }
        lacking++;
      }
    }
    // Such as a newer format, which only the nodes' own words can explain.
    if (objections.size() == replicas.size()) {
      throw new BlobException(
          Reason.UNAVAILABLE, "could not read " + get.name() + " from " + objections.peek());
    }
    return lacking == replicas.size()
        ? new Failed<>(Reason.MISSING, true)
        : new Failed<>(Reason.UNAVAILABLE, lacking >= 2);
  }

  /** Zones apart, each object prefers one replica, so that only one node's page cache holds it. */
  private List<String> inOrderOfPromise(Placement map, String name) {
    Placement.Group group = map.groupFor(name);
    List<String> replicas = new ArrayList<>(group.holders());
    Collections.rotate(replicas, name.hashCode());
    if (zone != null) {
      replicas.sort(
          Comparator.comparing(
              node -> map.node(node).filter(known -> known.zone().equals(zone)).isEmpty()));
    }
    Map<Boolean, List<String>> doubtful =
        replicas.stream()
            .collect(
                Collectors.partitioningBy(
                    node -> nodes.isSuspect(node) || node.equals(group.joining())));
    return Stream.of(false, true)
        .flatMap(kind -> requireNonNull(doubtful.get(kind)).stream())
        .toList();
  }

  /** An unacknowledged object that only an absent node holds is left out. */
  @Override
  public List<String> list(String after, int limit) {
    return retry("list objects", (map, deadline, _) -> tryList(map, after, limit, deadline));
  }

  private Attempt<List<String>> tryList(Placement map, String after, int limit, Deadline deadline) {
    List<String> alive = nodes.preferAlive(map.names(), 1);
    List<String> asked = map.isCoveredBy(Set.copyOf(alive)) ? alive : map.names();
    // Twice a node's usual part of the page, so that many nodes do not each send a whole one.
    int share =
        Math.clamp(
            2L * Placement.COPIES * limit / asked.size(), Math.min(limit, LEAST_LISTED), limit);
    Map<String, BlobProtocol.Names> replies =
        nodes.ask(
            map, asked, BlobProtocol.LIST, new BlobProtocol.Listing(after, share), LISTING_WAIT);
    // Under a newer map, objects may have gone to nodes that had answered already, or were not
    // asked.
    Placement newest = refresh(deadline);
    if (newest == null || newest.version() != map.version() || !map.isCoveredBy(replies.keySet())) {
      return new Failed<>(Reason.UNAVAILABLE, false);
    }
    Optional<String> end =
        replies.values().stream()
            .map(BlobProtocol.Names::names)
            .filter(names -> names.size() == share)
            .map(List::getLast)
            .min(Comparator.naturalOrder());
    return new Done<>(
        replies.values().stream()
            .flatMap(reply -> reply.names().stream())
            .filter(name -> end.isEmpty() || name.compareTo(end.get()) <= 0)
            .distinct()
            .sorted()
            .limit(limit)
            .toList());
  }

  /** A copy on a node that is down is listed again when the node returns, and deleted then. */
  @Override
  public void delete(String name) {
    retry(
        "delete " + name,
        (map, _, _) ->
            nodes
                    .ask(
                        map,
                        nodes.preferAlive(map.groupFor(name).holders(), 1),
                        BlobProtocol.DELETE,
                        new BlobProtocol.Delete(name),
                        PATIENCE)
                    .isEmpty()
                ? new Failed<>(Reason.UNAVAILABLE, false)
                : new Done<>(name));
  }

  private sealed interface Attempt<T> {}

  private record Done<T>(T result) implements Attempt<T> {}

  /** If {@code settled}, only a newer map could change the answer. */
  private record Failed<T>(Reason reason, boolean settled) implements Attempt<T> {}

  private interface Operation<T> {
    Attempt<T> attempt(Placement map, Deadline deadline, boolean first);
  }

  private <T> T retry(String what, Operation<T> operation) {
    Deadline deadline = Deadline.after(PATIENCE);
    Placement map = placement;
    for (boolean first = true; ; ) {
      Failed<T> failure = new Failed<>(Reason.UNAVAILABLE, false);
      if (map != null) {
        switch (operation.attempt(map, deadline, first)) {
          case Done<T>(T result) -> {
            return result;
          }
          case Failed<T> failed -> failure = failed;
        }
        first = false;
      }
      if (deadline.passed()) {
        throw failure(failure.reason(), what);
      }
      Placement newest = refresh(deadline);
      if (newest != null && (map == null || newest.version() > map.version())) {
        map = newest;
      } else if (failure.settled()) {
        throw failure(newest == null ? Reason.UNAVAILABLE : failure.reason(), what);
      } else {
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  private static BlobException failure(Reason reason, String what) {
    return new BlobException(
        reason,
        "could not "
            + what
            + switch (reason) {
              case MISSING -> ": no blob node has it";
              case UNAVAILABLE -> ": too few blob nodes answered";
              case FULL -> ": too few blob nodes have room; free some space or add nodes";
              case DENIED -> ": the blob nodes refused";
            });
  }

  /** The placement as of now, or null if the catalog cannot say. */
  private @Nullable Placement refresh(Deadline deadline) {
    try {
      Placement newest = newestPlacement.apply(deadline).orElse(null);
      if (newest != null) {
        placement = newest;
      }
      return newest;
    } catch (RpcException e) {
      return null;
    }
  }

  private static <T> @Nullable T poll(BlockingQueue<T> replies, long nanos) {
    try {
      return replies.poll(nanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new BlobException(Reason.UNAVAILABLE, "interrupted while waiting for a blob node");
    }
  }
}
