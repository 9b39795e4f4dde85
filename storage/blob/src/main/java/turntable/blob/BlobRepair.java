package turntable.blob;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.net.Address;
import turntable.net.Transport;

/**
 * Brings every object back to its full number of copies, and moves groups when nodes come and go.
 * Each step is safe to repeat, so it keeps no state and two may run at once.
 */
public final class BlobRepair {
  /**
   * What a round found.
   *
   * @param objects counted once each, among the nodes that answered
   * @param copied copies made
   * @param shortGroups groups that still have a member that is down, full or lacks an object
   * @param movingGroups groups that are changing nodes
   * @param unfinished whether copying stopped only because the round was over
   * @param settled whether the placement needed no change, and every node that answered has its
   *     files
   */
  public record Report(
      long objects,
      long copied,
      int shortGroups,
      int movingGroups,
      List<String> nodesDown,
      int nodes,
      boolean unfinished,
      boolean settled) {
    public boolean healthy() {
      return shortGroups == 0 && movingGroups == 0;
    }
  }

  private static final Duration WAIT = Duration.ofSeconds(10);
  private static final Duration SCRUB_WAIT = Duration.ofMinutes(30);

  private static final Duration PULL_WAIT = Duration.ofMinutes(1);

  /** More than a node copies in one round. */
  private static final int MAX_PULLED = 10_000;

  /**
   * Each holds a group's names in memory. The nodes pace the copying themselves, so more nodes get
   * more groups at once.
   */
  private static final int LEAST_GROUPS_AT_ONCE = 8;

  /** The parts in which a scrub goes through every node's objects. */
  public static final int GROUPS = Placement.LEAST_GROUPS;

  /** The members that are now known to hold everything that was acknowledged before the round. */
  private record Outcome(
      List<String> heard, List<String> complete, long copied, boolean unfinished) {
    boolean fills(Placement.Group group) {
      return complete.size() == group.members().size();
    }

    /** One member may be down or full: the other two then hold as much as any put left. */
    boolean endsMoveOf(Placement.Group group) {
      return !unfinished && complete.size() >= group.acknowledgements();
    }

    Outcome then(Outcome later) {
      return new Outcome(
          later.heard, later.complete, copied + later.copied, unfinished || later.unfinished);
    }

    /** A member in which a scrub found damage has more to copy. */
    Outcome amongSound(Map<String, BlobProtocol.Names> damaged) {
      List<String> sound =
          damaged.entrySet().stream()
              .filter(found -> found.getValue().names().isEmpty())
              .map(Map.Entry::getKey)
              .toList();
      return new Outcome(heard, sound, copied, unfinished || sound.size() < damaged.size());
    }
  }

  private final Nodes nodes;
  private final PlacementEntry entry;

  public BlobRepair(Transport transport, Catalog catalog) {

    nodes = new Nodes(transport, catalog);
    entry = new PlacementEntry(catalog);
  }

  /** One round. When all is well it costs one small request to each node. */
  public Report repair() {
    PlacementEntry.Found found = entry.require();
    Placement map = found.placement();
    Map<String, BlobProtocol.Digests> digests = digests(map);
    Map<Integer, Map<String, BlobProtocol.Digest>> held = byGroup(digests);
    List<Outcome> outcomes =
        each(
            map.groups().size(),
            Math.max(LEAST_GROUPS_AT_ONCE, digests.size()),
            group -> repairGroup(map, group, digests.keySet(), held.getOrDefault(group, Map.of())));
    Optional<Placement> wanted =
        map.withZonesOf(nodes.running())
            .or(() ->
                map.advance(group -> outcomes.get(group).endsMoveOf(map.groups().get(group))));
    Placement next = wanted.filter(changed -> entry.replace(found, changed)).orElse(map);
    return new Report(
        held.values().stream()
            .mapToLong(group ->
                group.values().stream().mapToInt(BlobProtocol.Digest::count).max().orElse(0))
            .sum(),
        outcomes.stream().mapToLong(Outcome::copied).sum(),
        (int)
            IntStream.range(0, outcomes.size())
                .filter(group -> !outcomes.get(group).fills(map.groups().get(group)))
                .count(),
        (int) next.groups().stream().filter(Placement.Group::isMoving).count(),
        next.names().stream().filter(node -> !digests.containsKey(node)).toList(),
        map.nodes().size(),
        outcomes.stream().anyMatch(Outcome::unfinished),
        wanted.isEmpty()
            && IntStream.range(0, outcomes.size())
                .allMatch(group ->
                    isSettled(map.groups().get(group), outcomes.get(group), digests.keySet())));
  }

  /**
   * How many groups have their copies in fewer zones than they could, if the nodes are where {@code
   * described} says.
   */
  public int narrowGroups(List<Member> described) {
    return entry.require().placement().narrowGroups(described);
  }

  private static boolean isSettled(Placement.Group group, Outcome outcome, Set<String> up) {
    return !group.isMoving()
        && group.members().stream().filter(up::contains).allMatch(outcome.complete()::contains);
  }

  private static Map<Integer, Map<String, BlobProtocol.Digest>> byGroup(
      Map<String, BlobProtocol.Digests> digests) {
    Map<Integer, Map<String, BlobProtocol.Digest>> held = new HashMap<>();
    digests.forEach((node, own) ->
        own.groups()
            .forEach((group, digest) ->
                held.computeIfAbsent(group, _ -> new TreeMap<>()).put(node, digest)));
    return held;
  }

  /** What a round for one node did: {@code complete} has the groups of which it now has all. */
  record Refilled(Set<Integer> complete, long copied, boolean done) {}

  /**
   * A round for one node's groups, apart from those that are known to be {@code complete}. A node
   * with a {@code newDisk} must hear from all of a group, since any one may share a put with its
   * old disk alone.
   */
  Refilled refill(String node, boolean newDisk, Set<Integer> complete) {
    Placement map = entry.require().placement();
    List<Integer> due =
        IntStream.range(0, map.groups().size())
            .filter(group ->
                map.groups().get(group).members().contains(node) && !complete.contains(group))
            .boxed()
            .toList();
    Map<String, BlobProtocol.Digests> digests = digests(map);
    Map<Integer, Map<String, BlobProtocol.Digest>> held = byGroup(digests);
    List<Outcome> outcomes =
        each(
            due.size(),
            LEAST_GROUPS_AT_ONCE,
            i ->
                fill(
                    map,
                    due.get(i),
                    digests.keySet(),
                    held.getOrDefault(due.get(i), Map.of()),
                    node::equals));
    Set<Integer> found = new HashSet<>(complete);
    for (int i = 0; i < due.size(); i++) {
      Placement.Group group = map.groups().get(due.get(i));
      List<String> heard = outcomes.get(i).heard();
      if (outcomes.get(i).complete().contains(node)
          && (!newDisk || heard.containsAll(group.holders()))) {
        found.add(due.get(i));
      }
    }
    return new Refilled(
        found, outcomes.stream().mapToLong(Outcome::copied).sum(), found.containsAll(due));
  }

  private Outcome repairGroup(
      Placement map, int number, Set<String> up, Map<String, BlobProtocol.Digest> held) {
    Placement.Group group = map.groups().get(number);
    Outcome outcome = fill(map, number, up, held, _ -> true);
    List<String> former =
        outcome.heard().stream().filter(node -> !group.holders().contains(node)).toList();
    BlobProtocol.InGroup request =
        new BlobProtocol.InGroup(map.version(), number, map.groups().size());
    // No copy is given up on the strength of names alone.
    if ((group.isMoving() && outcome.endsMoveOf(group))
        || (!former.isEmpty() && outcome.fills(group))) {
      outcome =
          outcome.amongSound(
              nodes.ask(map, outcome.complete(), BlobProtocol.SCRUB, request, SCRUB_WAIT));
      // A read may have set a copy aside since the names were listed, and the scrub then passed it
      // by.
      outcome =
          outcome.then(
              coveredOnly(
                  group,
                  copyMissing(
                      map,
                      outcome.complete(),
                      nodes.ask(map, outcome.heard(), BlobProtocol.INVENTORY, request, WAIT))));
    }
    if (outcome.fills(group)) {
      nodes.ask(
          map,
          former.stream().filter(outcome.heard()::contains).toList(),
          BlobProtocol.RELEASE,
          request,
          WAIT);
    }
    return outcome;
  }

  /** Has the {@code chosen} members of a group copy what any node has of it. */
  private Outcome fill(
      Placement map,
      int number,
      Set<String> up,
      Map<String, BlobProtocol.Digest> held,
      Predicate<String> chosen) {
    Placement.Group group = map.groups().get(number);
    List<String> heard =
        Stream.concat(group.holders().stream().filter(up::contains), held.keySet().stream())
            .distinct()
            .toList();
    List<String> members = group.members().stream().filter(up::contains).filter(chosen).toList();
    Outcome outcome = new Outcome(heard, members, 0, false);
    if (heard.stream()
            .map(node -> held.getOrDefault(node, BlobProtocol.Digest.EMPTY))
            .distinct()
            .count()
        > 1) {
      BlobProtocol.InGroup request =
          new BlobProtocol.InGroup(map.version(), number, map.groups().size());
      outcome =
          copyMissing(map, members, nodes.ask(map, heard, BlobProtocol.INVENTORY, request, WAIT));
    }
    return coveredOnly(group, outcome);
  }

  private static Outcome coveredOnly(Placement.Group group, Outcome outcome) {
    return group.isCoveredBy(outcome.heard())
        ? outcome
        : new Outcome(outcome.heard(), List.of(), outcome.copied(), outcome.unfinished());
  }

  /** Has each member fetch what it lacks of the inventories. */
  private Outcome copyMissing(
      Placement map, List<String> members, Map<String, BlobProtocol.Names> inventories) {
    Map<String, List<String>> holders = new TreeMap<>();
    inventories.forEach((node, held) ->
        held.names()
            .forEach(name -> holders.computeIfAbsent(name, _ -> new ArrayList<>()).add(node)));
    List<String> complete = new ArrayList<>();
    long copied = 0;
    boolean unfinished = false;
    for (String member : members.stream().filter(inventories::containsKey).toList()) {
      List<BlobProtocol.Wanted> lacking =
          holders.entrySet().stream()
              .filter(object -> !object.getValue().contains(member))
              .map(object -> wanted(map, object.getKey(), object.getValue()))
              .toList();
      BlobProtocol.Pulled pulled =
          lacking.isEmpty()
              ? new BlobProtocol.Pulled(0, false)
              : nodes
                  .ask(
                      map,
                      List.of(member),
                      BlobProtocol.PULL,
                      new BlobProtocol.Pull(
                          map.version(), lacking.stream().limit(MAX_PULLED).toList()),
                      PULL_WAIT)
                  .get(member);
      if (pulled != null) {
        copied += pulled.copied();
        unfinished |= pulled.late() || pulled.copied() == MAX_PULLED;
        if (pulled.copied() == lacking.size()) {
          complete.add(member);
        }
      }
    }
    return new Outcome(List.copyOf(inventories.keySet()), complete, copied, unfinished);
  }

  /** The holders take turns at being asked first. */
  private BlobProtocol.Wanted wanted(Placement map, String name, List<String> holders) {
    List<Address> addresses =
        new ArrayList<>(holders.stream().map(node -> nodes.addressOf(map, node)).toList());
    Collections.rotate(addresses, name.hashCode());
    return new BlobProtocol.Wanted(name, addresses);
  }

  /**
   * Has the nodes read all their copies in one part, and returns how many were damaged. The next
   * round replaces those.
   */
  public int scrub(int group) {
    Placement map = entry.require().placement();
    return damagedIn(scrub(map, group, digests(map).keySet()));
  }

  /** Fails if a node that is up does not finish, since its copies would pass for sound. */
  public int scrubAll() {
    Placement map = entry.require().placement();
    Set<String> up = digests(map).keySet();
    List<Map<String, BlobProtocol.Names>> parts =
        each(GROUPS, LEAST_GROUPS_AT_ONCE, group -> scrub(map, group, up));
    for (String node : up) {
      if (!parts.stream().allMatch(part -> part.containsKey(node))) {
        throw new BlobException(
            BlobException.Reason.UNAVAILABLE, node + " did not read all its copies; see its log");
      }
    }
    return parts.stream().mapToInt(BlobRepair::damagedIn).sum();
  }

  private Map<String, BlobProtocol.Names> scrub(Placement map, int group, Set<String> up) {
    return nodes.ask(
        map,
        up,
        BlobProtocol.SCRUB,
        new BlobProtocol.InGroup(map.version(), group, GROUPS),
        SCRUB_WAIT);
  }

  private static int damagedIn(Map<String, BlobProtocol.Names> byNode) {
    return byNode.values().stream().mapToInt(damaged -> damaged.names().size()).sum();
  }

  /** A forced recovery of the catalog can forget a node, which may then hold the only copies. */
  private Map<String, BlobProtocol.Digests> digests(Placement map) {
    return nodes.ask(
        map,
        Stream.concat(nodes.preferAlive(map.names(), 1).stream(), nodes.outside(map).stream())
            .toList(),
        BlobProtocol.DIGESTS,
        new BlobProtocol.Fence(map.version(), map.groups().size()),
        WAIT);
  }

  private static <T> List<T> each(int count, int atOnce, Function<Integer, T> work) {
    return IntStream.range(0, count).boxed().gather(Gatherers.mapConcurrent(atOnce, work)).toList();
  }

  /** Gives a running blob node its share of the groups, over the next rounds. */
  public void add(Member member) {
    PlacementEntry.Found found = entry.require();
    Placement.Node node = Placement.Node.of(member);
    // A command does not see the fleet, and would count the one disk under both names.
    for (Placement.Node other : found.placement().nodes()) {
      if (other.address().equals(node.address()) && !other.name().equals(node.name())) {
        throw new IllegalArgumentException(
            "%s has the address of %s; give it that name, or another port"
                .formatted(node.name(), other.name()));
      }
    }
    if (nodes
        .ask(
            found.placement().with(node),
            List.of(node.name()),
            BlobProtocol.LIST,
            new BlobProtocol.Listing("", 1),
            WAIT)
        .isEmpty()) {
      throw new IllegalArgumentException(
          "\"" + node.name() + "\" does not answer as a blob node; start it first");
    }
    change(found, node);
  }

  /**
   * Moves a node's groups away, over the next rounds. The node may be dead. False if it was leaving
   * already.
   */
  public boolean remove(String name) {
    PlacementEntry.Found found = entry.require();
    Placement.Node node =
        found
            .placement()
            .node(name)
            .orElseThrow(() ->
                new IllegalArgumentException("no blob node named \"" + name + "\" holds data"));
    if (node.leaving()) {
      return false;
    }
    long staying =
        found.placement().nodes().stream()
            .filter(other -> !other.leaving() && !other.equals(node))
            .count();
    if (staying < Placement.COPIES) {
      throw new IllegalArgumentException(
          "removing \""
              + name
              + "\" would leave fewer than "
              + Placement.COPIES
              + " blob nodes; add another first");
    }
    change(found, new Placement.Node(name, node.zone(), node.address(), true));
    return true;
  }

  /**
   * Runs rounds until every group is at rest and every running node has its files. If {@code node}
   * has left and still runs, the nodes that are down must have theirs too: its disk may hold the
   * third copy.
   */
  public void finishMoving(String node, Consumer<Report> unfinished) {
    Placement before = entry.require().placement();
    while (true) {
      Report report = repair();
      if (report.settled()
          && (report.healthy() || nodes().contains(node) || isSilent(before, node))) {
        return;
      }
      unfinished.accept(report);
    }
  }

  /** Asks the node itself, at its address in {@code before}: it may be outside the fleet. */
  private boolean isSilent(Placement before, String node) {
    Placement now = entry.require().placement();
    BlobProtocol.Fence fence = new BlobProtocol.Fence(now.version(), now.groups().size());
    return before.names().contains(node)
        && nodes.ask(before, List.of(node), BlobProtocol.DIGESTS, fence, WAIT).isEmpty();
  }

  /**
   * The nodes that hold data, or are about to. One that is being removed is listed until it may be
   * stopped.
   */
  public List<String> nodes() {
    return entry.require().placement().names();
  }

  private void change(PlacementEntry.Found found, Placement.Node node) {
    if (!entry.replace(found, found.placement().with(node))) {
      throw new BlobException(
          BlobException.Reason.UNAVAILABLE, "the placement changed meanwhile; try again");
    }
  }
}
