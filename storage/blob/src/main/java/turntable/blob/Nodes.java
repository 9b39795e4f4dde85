package turntable.blob;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;

/** Calls blob nodes by name, and remembers which have been slow. It guides progress only. */
final class Nodes {
  /** A node that was slow or failed is asked last for this long. */
  private static final Duration SUSPICION = Duration.ofSeconds(3);

  private static final Duration ROLL_CALL = Duration.ofSeconds(10);

  /** The part of a transport that it needs. */
  interface Caller {
    <Q, R> CompletableFuture<R> call(Address to, Method<Q, R> method, Q request, Deadline deadline);
  }

  private final Caller transport;
  private final Supplier<Fleet> fleets;
  private final Map<String, Deadline> suspects = new ConcurrentHashMap<>();
  private final Map<String, Address> outsiders = new ConcurrentHashMap<>();
  private final Map<Address, String> lastAt = new ConcurrentHashMap<>();
  private volatile Alive alive = new Alive(new Fleet(-1, List.of()), Map.of());

  private record Alive(Fleet fleet, Map<String, Address> addresses) {}

  Nodes(Transport transport, Catalog catalog) {
    this(transport::call, catalog::fleet);
  }

  Nodes(Caller transport, Supplier<Fleet> fleets) {
    this.transport = transport;
    this.fleets = fleets;
  }

  <Q, R> CompletableFuture<R> call(
      Placement placement, String node, Method<Q, R> method, Q request, Deadline deadline) {
    Address address = addressOf(placement, node);
    // One disk must not count as two, where a new node has a dead one's address.
    return alive().containsKey(node) || node.equals(lastAt.getOrDefault(address, node))
        ? transport.call(address, method, request, deadline)
        : CompletableFuture.failedFuture(
            new RpcException(
                RpcException.Reason.NOT_SENT, "another node has the address of " + node));
  }

  Address addressOf(Placement placement, String node) {
    Address now = alive().get(node);
    return now != null
        ? now
        : placement
            .node(node)
            .map(Placement.Node::address)
            .orElseGet(() -> requireNonNull(outsiders.get(node)));
  }

  List<Member> running() {
    return fleets.get().withRole(Member.Role.BLOB);
  }

  /** The running nodes that the placement does not name. */
  List<String> outside(Placement placement) {
    Map<String, Address> found = new TreeMap<>(alive());
    placement.names().forEach(found::remove);
    outsiders.putAll(found);
    return List.copyOf(found.keySet());
  }

  /** Asks several nodes at once, and gives the replies of those that answered. */
  <Q, R> Map<String, R> ask(
      Placement placement,
      Collection<String> names,
      Method<Q, R> method,
      Q request,
      Duration wait) {
    Map<String, CompletableFuture<Optional<R>>> calls = new LinkedHashMap<>();
    for (String node : names) {
      calls.put(
          node,
          call(placement, node, method, request, Deadline.after(wait))
              .handle((reply, _) -> Optional.ofNullable(reply)));
    }
    Map<String, R> replies = new LinkedHashMap<>();
    calls.forEach((node, call) -> await(node, call).ifPresent(reply -> replies.put(node, reply)));
    return replies;
  }

  /** A scrub may take many minutes, which a node that has left the fleet does not get. */
  private <R> Optional<R> await(String node, CompletableFuture<Optional<R>> call) {
    do {
      var _ =
          call.copy()
              .completeOnTimeout(Optional.empty(), ROLL_CALL.toMillis(), TimeUnit.MILLISECONDS)
              .join();
    } while (!call.isDone() && isAlive(node));
    return call.getNow(Optional.empty());
  }

  /** A tool that has not joined the fleet hears of no one, and then gives everyone a try. */
  boolean isAlive(String node) {
    Map<String, Address> up = alive();
    return up.isEmpty() || up.containsKey(node);
  }

  boolean isSound(String node) {
    return isAlive(node) && !fleets.get().limping().contains(node);
  }

  /** Those that the catalog holds to be alive, or all of them if that leaves too few. */
  List<String> preferAlive(List<String> names, int needed) {
    List<String> up = names.stream().filter(this::isAlive).toList();
    return up.size() < needed ? names : up;
  }

  void suspect(String node) {
    suspects.put(node, Deadline.after(SUSPICION));
  }

  boolean isSuspect(String node) {
    Deadline until = suspects.get(node);
    return (until != null && !until.passed()) || !isSound(node);
  }

  @SuppressWarnings("ReferenceEquality") // A fleet is replaced whole.
  private Map<String, Address> alive() {
    Fleet fleet = fleets.get();
    Alive known = alive;
    if (known.fleet() != fleet) {
      known =
          new Alive(
              fleet,
              fleet.withRole(Member.Role.BLOB).stream()
                  .collect(Collectors.toMap(Member::name, Member::address, (_, later) -> later)));
      known.addresses().forEach((name, address) -> lastAt.put(address, name));
      alive = known;
    }
    return known.addresses();
  }
}
