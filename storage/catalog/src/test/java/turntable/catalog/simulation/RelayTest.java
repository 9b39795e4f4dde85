package turntable.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Entry;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.EntryUpdates;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.protocol.Request;
import turntable.catalog.raft.Tuning;
import turntable.catalog.state.Limits;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;

/** Requests through relays, and around a cut, on the simulated clock. */
class RelayTest {
  private static final Duration LONG = Duration.ofSeconds(5);
  private static final Duration STEP = Duration.ofMillis(1);

  private final World world = new World(1);
  private final SimulatedNetwork network = new SimulatedNetwork(world);
  private final List<String> crashes = new ArrayList<>();
  private final List<Address> seeds = Simulation.addresses("member", 3);
  private final List<Address> relays = Simulation.addresses("relay", 2);
  private final List<SimulatedMember> members =
      seeds.stream()
          .map(address ->
              new SimulatedMember(
                  address,
                  world,
                  network,
                  seeds,
                  new Tuning(Limits.DEFAULT, 1000, 1 << 20, 1 << 20),
                  crashes))
          .toList();
  private final Map<Address, SimulatedProcess> processes = new HashMap<>();
  private final Map<Address, List<Object>> sent = new HashMap<>();
  private final Address nodeAddress = new Address("node", 1);
  private SimulatedMember leader;
  private CatalogClient bystander;
  private long tables;

  private CatalogClient client(Address address, List<Address> through) {
    SimulatedProcess process = new SimulatedProcess(world);
    processes.put(address, process);
    Transport inner = network.attach(address, process);
    List<Object> requests = new ArrayList<>();
    sent.put(address, requests);
    CatalogClient client =
        CatalogClient.connect(
            new WatchedTransport(
                inner, (to, request) -> requests.add(seeds.contains(to) ? request : to)),
            seeds,
            through,
            process);
    client.join(member(address), () -> Long.MAX_VALUE);
    return client;
  }

  private static Member member(Address address) {
    return new Member(address.toString(), Member.Role.PROXY, address, "zone", 1);
  }

  @BeforeEach
  void start() {
    network.calm();
    members.forEach(SimulatedMember::startIfDown);
    relays.forEach(relay -> client(relay, List.of()).serveAsRelay());
    bystander = client(new Address("bystander", 1), List.of());
    world.runFor(LONG);
    leader = members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow();
  }

  @AfterEach
  void noMemberCrashed() {
    assertThat(crashes).isEmpty();
  }

  private Deadline deadline() {
    return new Deadline(world.now() + LONG.toNanos());
  }

  private <T> T finish(CompletableFuture<T> call) {
    while (!call.isDone()) {
      world.runFor(STEP);
    }
    return call.join();
  }

  private long create(Catalog client) {
    tables++;
    assertThat(
            finish(client.commit(Commits.createTable(new CommitId(0, tables), tables), deadline())))
        .isInstanceOf(Outcome.Committed.class);
    return tables;
  }

  private CompletableFuture<ReadPoint> read(Catalog client, long table) {
    return client.readPoint(new long[] {table}, deadline());
  }

  /** Works for a while, and requires that no step stalls and that the node stays in the fleet. */
  private void assertKeepsWorking(Catalog node, Duration longestStall) {
    for (Deadline end = deadline(); world.now() < end.nanoTime(); ) {
      long began = world.now();
      long table = create(node);
      assertThat(finish(read(node, table)).tables()).containsKey(table);
      assertThat(Duration.ofNanos(world.now() - began)).isLessThan(longestStall);
      assertThat(bystander.fleet().members()).contains(member(nodeAddress));
    }
  }

  enum Cut {
    TO_LEADER,
    FROM_LEADER,
    BOTH_WAYS,
    FOLLOWERS
  }

  @ParameterizedTest
  @EnumSource
  void aNodeGoesAroundACutAndComesBack(Cut cut) {
    CatalogClient node = client(nodeAddress, List.of());
    world.runFor(LONG);
    switch (cut) {
      case TO_LEADER -> network.cut(nodeAddress, leader.address);
      case FROM_LEADER -> network.cut(leader.address, nodeAddress);
      case BOTH_WAYS -> network.separate(nodeAddress, leader.address);
      case FOLLOWERS ->
          seeds.stream()
              .filter(seed -> !seed.equals(leader.address))
              .forEach(seed -> network.separate(nodeAddress, seed));
    }
    assertKeepsWorking(node, Duration.ofMillis(1_500));

    network.heal();
    world.runFor(LONG);
    sent.get(nodeAddress).clear();
    finish(read(node, tables));
    assertThat(sent.get(nodeAddress))
        .as("asks the members for their terms itself again")
        .contains(Method.NOTHING);
  }

  enum RelayFault {
    KILLED,
    FROZEN,
    CUT_FROM_LEADER,
    CUT_FROM_MEMBERS,
    ALL_FROZEN
  }

  @ParameterizedTest
  @EnumSource
  void aNodeOutlivesItsRelay(RelayFault fault) {
    CatalogClient node = client(nodeAddress, relays);
    world.runFor(LONG);
    Address own = relays.getFirst();
    switch (fault) {
      case KILLED -> processes.get(own).kill();
      case FROZEN -> processes.get(own).freeze();
      case CUT_FROM_LEADER -> network.separate(own, leader.address);
      case CUT_FROM_MEMBERS -> seeds.forEach(seed -> network.separate(own, seed));
      case ALL_FROZEN -> relays.forEach(relay -> processes.get(relay).freeze());
    }
    assertKeepsWorking(node, Duration.ofSeconds(2));
  }

  @Test
  void nodesBehindRelaysLeaveTheMembersAloneThroughAnElection() {
    CatalogClient node = client(nodeAddress, relays);
    world.runFor(LONG);
    leader.process().freeze();
    assertKeepsWorking(node, Duration.ofMillis(2_500));
    assertThat(sent.get(nodeAddress)).isSubsetOf(relays.toArray());
  }

  @Test
  void aReadThatArrivesDuringARoundWaitsForTheNext() {
    CatalogClient early = client(nodeAddress, relays);
    CatalogClient late = client(new Address("node", 2), relays);
    world.runFor(LONG);
    // The relay's round is answered before the commit, but the relay sees that only afterwards.
    Address relay = relays.getFirst();
    var first = read(early, tables + 1);
    while (sent.get(relay).stream().noneMatch(Request.Heads.class::isInstance)) {
      world.runFor(Duration.ofNanos(1_000));
    }
    SimulatedProcess process = processes.get(relay);
    process.freeze();
    world.runFor(Duration.ofNanos(2 * network.longestLatencyNanos()));
    long table = create(bystander);
    var second = read(late, table);
    world.runFor(Duration.ofNanos(network.longestLatencyNanos()));
    process.thawNewestFirst();

    assertThat(finish(first).tables()).isEmpty();
    assertThat(finish(second).tables()).containsKey(table);
  }

  @Test
  void aRelayLeftWithADeposedLeaderConfirmsNothing() {
    CatalogClient node = client(nodeAddress, relays.subList(0, 1));
    world.runFor(LONG);
    leader.process().freeze();
    for (Address seed : seeds) {
      network.separate(nodeAddress, seed);
      if (!seed.equals(leader.address)) {
        network.separate(seed, leader.address);
        network.separate(seed, relays.getFirst());
      }
    }
    network.separate(new Address("bystander", 1), leader.address);
    long table = create(bystander);
    var stale = read(node, table);
    leader.process().thaw();
    world.runFor(LONG.multipliedBy(2));
    assertThat(stale).isCompletedExceptionally();
  }

  @Test
  void aNodeLeavesItsRelayOnlyWhileAnotherIsLastinglyMuchQuicker() {
    CatalogClient node = client(nodeAddress, relays);
    long table = create(bystander);
    Duration slow = Duration.ofNanos(2 * network.longestLatencyNanos()).plusMillis(10);
    world.runFor(Duration.ofMinutes(1));
    assertThat(relayOf(node, table)).isEqualTo(relays.getFirst());

    network.delay(relays.getFirst(), slow);
    world.runFor(Duration.ofSeconds(3));
    assertThat(relayOf(node, table)).as("after a short spell").isEqualTo(relays.getFirst());
    world.runFor(Duration.ofSeconds(12));
    assertThat(relayOf(node, table)).isEqualTo(relays.getLast());

    network.delay(relays.getFirst(), Duration.ZERO);
    world.runFor(Duration.ofSeconds(12));
    assertThat(relayOf(node, table)).as("soon after a change").isEqualTo(relays.getLast());
    world.runFor(Duration.ofMinutes(2));
    assertThat(relayOf(node, table)).isEqualTo(relays.getFirst());
  }

  private Object relayOf(CatalogClient node, long table) {
    sent.get(nodeAddress).clear();
    finish(read(node, table));
    return sent.get(nodeAddress).getFirst();
  }

  @Test
  void theLeaderHearsBatchesAndNotNodes() {
    List<CatalogClient> nodes =
        Simulation.addresses("node", 100).stream().map(address -> client(address, relays)).toList();
    long table = create(bystander);
    world.runFor(LONG);
    assertThat(nodes).allSatisfy(node -> assertThat(node.fleet()).isEqualTo(bystander.fleet()));
    assertThat(bystander.fleet().members()).hasSize(nodes.size() + relays.size() + 1);
    List<Object> forwarded = sent.get(relays.getFirst());
    forwarded.clear();

    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (CatalogClient node : nodes) {
      tables++;
      calls.add(
          node.commit(Commits.createTable(new CommitId(0, tables), tables), deadline())
              .thenAccept(outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class)));
      calls.add(
          read(node, table)
              .thenAccept(point -> assertThat(point.tables()).containsOnlyKeys(table)));
      calls.add(
          node.tableLog(table, 0, 1, deadline())
              .thenAccept(log -> assertThat(log.orElseThrow().head().id()).isEqualTo(table)));
      calls.add(
          node.entriesSince(0, 1, deadline())
              .thenAccept(updates -> assertThat(updates.put()).isNotEmpty()));
    }
    calls.forEach(this::finish);
    assertThat(forwarded).filteredOn(Request.class::isInstance).hasSizeLessThan(calls.size() / 20);
  }

  @Test
  void manyEntriesArriveWholeThroughAChangeOfLeaderAndAreFetchedOnceForAll() {
    List<CatalogClient> nodes =
        Simulation.addresses("node", 10).stream().map(address -> client(address, relays)).toList();
    long dropped = create(bystander);
    long before = finish(read(bystander, dropped)).definitionsAt();
    List<EntryChange> changes = new ArrayList<>(List.of(new EntryChange.Drop(dropped, before)));
    for (long id = 100; id < 200; id++) {
      changes.add(
          new EntryChange.Create(
              new Entry(
                  new Entry.Name(Entry.Space.RELATION, 0, "t" + id),
                  id,
                  Entry.Kind.TABLE,
                  0,
                  new byte[20_000]),
              Commits.A));
    }
    long position =
        ((Outcome.Committed)
                finish(
                    bystander.commit(
                        new Commit(new CommitId(0, 100), List.of(), changes), deadline())))
            .position();
    world.runFor(LONG);
    List<Object> forwarded = sent.get(relays.getFirst());

    var pulls =
        nodes.stream().map(node -> node.entriesSince(before, position, deadline())).toList();
    while (forwarded.stream().filter(Request.EntryPage.class::isInstance).count() < 3) {
      world.runFor(Duration.ofNanos(10_000));
    }
    leader.process().kill();

    for (var pull : pulls) {
      EntryUpdates updates = finish(pull);
      assertThat(updates.definitionsAt()).isEqualTo(position);
      assertThat(updates.dropped()).containsExactly(dropped);
      assertThat(updates.put())
          .extracting(Entry::id)
          .containsExactlyElementsOf(LongStream.range(100, 200).boxed().toList());
    }
    assertThat(forwarded).filteredOn(Request.EntryPage.class::isInstance).hasSizeBetween(8, 24);
  }

  @Test
  void aSilentNodeBehindARelayLeavesEveryFleet() {
    client(nodeAddress, relays);
    CatalogClient other = client(new Address("node", 2), relays);
    world.runFor(LONG);
    assertThat(other.fleet().members()).contains(member(nodeAddress));
    processes.get(nodeAddress).freeze();
    world.runFor(LONG);
    assertThat(other.fleet().members()).doesNotContain(member(nodeAddress));
    assertThat(other.fleet()).isEqualTo(bystander.fleet());
  }
}
