package turntable.blob;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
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
   */
  public record Report(
      long objects, long copied, int shortGroups, int movingGroups, List<String> nodesDown) {
    public boolean healthy() {
      return shortGroups == 0 && movingGroups == 0;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(BlobRepair.class);
  private static final Duration WAIT = Duration.ofSeconds(10);
  private static final Duration SCRUB_WAIT = Duration.ofMinutes(30);

  /** Each holds one object in memory. */
  private static final int GROUPS_AT_ONCE = 8;

  public static final int GROUPS = Placement.GROUPS;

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
    LongAdder copied = new LongAdder();
    List<List<String>> complete = eachGroup(group -> repairGroup(map, group, digests, copied));
    // A move may end with one member down or full: the other two then hold as much as any put left.
    Placement next =
        map.advance(
                group -> complete.get(group).size() >= map.groups().get(group).acknowledgements())
            .filter(changed -> entry.replace(found, changed))
            .orElse(map);
    long objects =
        IntStream.range(0, GROUPS)
            .mapToLong(group ->
                digests.values().stream().mapToInt(node -> node.counts()[group]).max().orElse(0))
            .sum();
    return new Report(
        objects,
        copied.sum(),
        (int)
            IntStream.range(0, GROUPS)
                .filter(
                    group -> complete.get(group).size() < map.groups().get(group).members().size())
                .count(),
        (int) next.groups().stream().filter(Placement.Group::isMoving).count(),
        map.names().stream().filter(node -> !digests.containsKey(node)).toList());
  }

  /**
   * Returns the members that are now known to hold everything that was acknowledged before the
   * round.
   */
  private List<String> repairGroup(
      Placement map, int number, Map<String, BlobProtocol.Digests> digests, LongAdder copied) {
    Placement.Group group = map.groups().get(number);
    List<String> heard =
        digests.entrySet().stream()
            .filter(node ->
                group.holders().contains(node.getKey()) || node.getValue().counts()[number] > 0)
            .map(Map.Entry::getKey)
            .toList();
    List<String> complete = group.members().stream().filter(heard::contains).toList();
    BlobProtocol.InGroup request = new BlobProtocol.InGroup(map.version(), number);
    if (heard.stream()
            .map(node -> requireNonNull(digests.get(node)).hashes()[number])
            .distinct()
            .count()
        > 1) {
      Map<String, BlobProtocol.Names> inventories =
          nodes.ask(map, heard, BlobProtocol.INVENTORY, request, WAIT);
      heard = List.copyOf(inventories.keySet());
      complete = copyMissing(map, group, inventories, copied);
    }
    if (!group.isCoveredBy(heard)) {
      return List.of();
    }
    if (complete.size() == group.members().size()) {
      nodes.ask(
          map,
          heard.stream().filter(node -> !group.holders().contains(node)).toList(),
          BlobProtocol.RELEASE,
          request,
          WAIT);
    }
    return complete;
  }

  /** Returns the members that now hold every object of the inventories. */
  private List<String> copyMissing(
      Placement map,
      Placement.Group group,
      Map<String, BlobProtocol.Names> inventories,
      LongAdder copied) {
    Map<String, List<String>> holders = new TreeMap<>();
    inventories.forEach((node, held) ->
        held.names()
            .forEach(name -> holders.computeIfAbsent(name, _ -> new ArrayList<>()).add(node)));
    List<String> willing =
        new ArrayList<>(group.members().stream().filter(inventories::containsKey).toList());
    List<String> complete = new ArrayList<>(willing);
    holders.forEach((name, having) -> {
      List<String> lacking = willing.stream().filter(node -> !having.contains(node)).toList();
      // An object that cannot be fetched may just have been deleted. The next round will tell.
      byte[] contents = lacking.isEmpty() ? null : fetch(map, name, having);
      Map<String, BlobProtocol.Stored> replies =
          contents == null
              ? Map.of()
              : nodes.ask(
                  map,
                  lacking,
                  BlobProtocol.PUT,
                  new BlobProtocol.Put(
                      map.version(), name, contents, BlobProtocol.checksum(contents)),
                  WAIT);
      for (String node : lacking) {
        if (replies.get(node) == BlobProtocol.Stored.YES) {
          copied.increment();
        } else {
          complete.remove(node);
          if (contents != null) {
            willing.remove(node);
          }
        }
      }
    });
    return complete;
  }

  private byte @Nullable [] fetch(Placement map, String name, List<String> holders) {
    for (String node : holders) {
      BlobProtocol.Got got =
          nodes
              .ask(
                  map,
                  List.of(node),
                  BlobProtocol.GET,
                  new BlobProtocol.Get(name, new int[0], new int[0]),
                  WAIT)
              .get(node);
      if (got != null && got.bytes() != null) {
        return got.bytes();
      }
    }
    return null;
  }

  /**
   * Has a group's nodes read all their copies, and returns how many were damaged. The next round
   * replaces those.
   */
  public int scrub(int group) {
    Placement map = entry.require().placement();
    return scrub(map, group, digests(map).keySet());
  }

  public int scrubAll() {
    Placement map = entry.require().placement();
    Set<String> up = digests(map).keySet();
    return eachGroup(group -> scrub(map, group, up)).stream().reduce(0, Integer::sum);
  }

  private int scrub(Placement map, int group, Set<String> up) {
    return nodes
        .ask(
            map,
            map.groups().get(group).holders().stream().filter(up::contains).toList(),
            BlobProtocol.SCRUB,
            new BlobProtocol.InGroup(map.version(), group),
            SCRUB_WAIT)
        .values()
        .stream()
        .mapToInt(damaged -> damaged.names().size())
        .sum();
  }

  private Map<String, BlobProtocol.Digests> digests(Placement map) {
    return nodes.ask(
        map,
        nodes.preferAlive(map.names(), 1),
        BlobProtocol.DIGESTS,
        new BlobProtocol.Fence(map.version()),
        WAIT);
  }

  private static <T> List<T> eachGroup(Function<Integer, T> work) {
    return IntStream.range(0, GROUPS)
        .boxed()
        .gather(Gatherers.mapConcurrent(GROUPS_AT_ONCE, work))
        .toList();
  }

  /** Gives a running blob node its share of the groups, over the next rounds. */
  public void add(Member member) {
    PlacementEntry.Found found = entry.require();
    Placement.Node node = Placement.Node.of(member);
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

  /** Moves a node's groups away, over the next rounds. The node may be dead. */
  public void remove(String name) {
    PlacementEntry.Found found = entry.require();
    Placement.Node node =
        found
            .placement()
            .node(name)
            .orElseThrow(() ->
                new IllegalArgumentException("no blob node named \"" + name + "\" holds data"));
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
    LOG.info("Blob node {} is being {}", node.name(), node.leaving() ? "removed" : "added");
  }
}
