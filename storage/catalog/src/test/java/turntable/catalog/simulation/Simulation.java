package turntable.catalog.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import turntable.catalog.CatalogClient;
import turntable.catalog.Commits;
import turntable.catalog.api.Absences;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.raft.Replica;
import turntable.catalog.raft.Tuning;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Limits;
import turntable.catalog.state.StateChunk;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.codec.Codec;

/** One seeded run of the real members and clients: faults, then calm, then the checks. */
final class Simulation {
  private static final Duration STORM = Duration.ofSeconds(10);
  private static final int MAX_CALM_SECONDS = 20;

  /**
   * Small enough that ids and keys are forgotten, tails fill, and snapshots and new files are
   * frequent.
   */
  static final Limits LIMITS = new Limits(60, 6, 4_000, 7_000);

  private static final Codec<StateChunk> CHUNK = Codec.of(StateChunk.class);

  record Report(List<String> violations, Map<String, Long> counts) {}

  private final World world;
  private final SimulatedNetwork network;
  private final History history = new History();
  private final List<String> violations = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<SimulatedMember> members = new ArrayList<>();
  private final List<Address> seeds;
  private final boolean withAbsences;
  private long ids;

  private Simulation(long seed, boolean withAbsences) {
    this.withAbsences = withAbsences;
    world = new World(seed);
    network = new SimulatedNetwork(world);
    seeds = addresses("member", world.oneIn(3) ? 5 : 3);
    Tuning tuning =
        new Tuning(
            LIMITS,
            world.anyOf(List.of(40, 100, 2000)),
            1 << 20,
            world.anyOf(List.of(1000, 10_000)),
            withAbsences
                ? Duration.ofMillis(world.anyOf(List.of(200, 600, 2000)))
                : Tuning.DEFAULT.patience());
    addresses("member", seeds.size() + 1)
        .forEach(address ->
            members.add(new SimulatedMember(address, world, network, seeds, tuning, violations)));
  }

  static Report run(long seed) {
    return new Simulation(seed, false).run();
  }

  /**
   * The same while members stay dead for seconds, and are soon taken out of the voters. In the end
   * a minority dies for good, and then others restart.
   */
  static Report runWithAbsences(long seed) {
    Simulation simulation = new Simulation(seed, true);
    World world = simulation.world;
    for (int i = world.random.nextInt(6); i > 0; i--) {
      world.within(
          STORM,
          () ->
              world
                  .anyOf(simulation.members)
                  .dieFor(Duration.ofMillis(world.random.nextInt(4000))));
    }
    return simulation.run();
  }

  /** The same on full machines, while leaders also keep making way. Half of them then stop. */
  static Report runWithHandOvers(long seed) {
    Simulation simulation = new Simulation(seed, false);
    simulation.world.machineLoad = 1;
    for (int i = 0; i < 30; i++) {
      simulation.world.within(STORM, simulation::handOver);
    }
    return simulation.run();
  }

  /** The same while some or all disks take up to three seconds over a sync, or are nearly full. */
  static Report runWithSlowDisks(long seed) {
    Simulation simulation = new Simulation(seed, seed % 2 == 0);
    for (int i = 0; i < 6; i++) {
      simulation.world.within(STORM, simulation::slowDisks);
    }
    simulation.world.at(
        STORM.toNanos(),
        () -> simulation.members.forEach(member -> member.slowSyncsBy(Duration.ZERO)));
    return simulation.run();
  }

  private void slowDisks() {
    Duration time = Duration.ofMillis(world.anyOf(List.of(0, 30, 100, 300, 1000, 3000)));
    boolean all = world.oneIn(2);
    boolean full = world.oneIn(3);
    members.stream()
        .filter(_ -> all || world.oneIn(2))
        .forEach(member -> {
          member.slowSyncsBy(time);
          member.setNearlyFull(full);
        });
  }

  private void handOver() {
    for (SimulatedMember member : members) {
      if (member.leads()) {
        var _ =
            member
                .replica()
                .handOver()
                .thenRun(() -> {
                  counts.merge(member.leads() ? "kept leading" : "handed over", 1L, Long::sum);
                  if (world.oneIn(2)) {
                    world.within(
                        Duration.ofMillis(5),
                        () -> {
                          member.process().kill();
                          member.startIfDown();
                        });
                  }
                });
      }
    }
  }

  private Report run() {
    members.subList(0, seeds.size()).forEach(SimulatedMember::startIfDown);
    List<Address> clients = addresses("client", 3);
    List<Worker> workers = new ArrayList<>();
    CatalogClient client = null;
    for (Address address : clients) {
      SimulatedProcess process = new SimulatedProcess(world);
      client =
          CatalogClient.connect(
              network.attach(address, process),
              members.stream().map(member -> member.address).toList(),
              List.of(),
              process);
      workers.add(new Worker(world, client, process, history, () -> ++ids));
    }
    for (long table : History.TABLES) {
      var _ = client.commit(Commits.createTable(new CommitId(0, ++ids), table), deadline());
    }
    if (withAbsences) {
      // Some networks lose so much that this takes until the calm.
      var _ = client.raiseVersion(Absences.SINCE_VERSION, new Deadline(3 * STORM.toNanos()));
      world.within(STORM, this::countAbsences);
    }
    world.runFor(Duration.ofMillis(700));
    workers.forEach(Worker::work);
    Faults faults = new Faults(world, network, members, clients, client.administration(), counts);
    faults.inject();
    world.runFor(STORM);
    faults.stop();
    workers.forEach(Worker::stop);
    settle(client);
    if (withAbsences && violations.isEmpty()) {
      // A change of members may still be on its way, and would change what a minority is.
      world.runFor(Duration.ofSeconds(4));
      restartBesideTheDead(client);
    }
    history.heard.forEach(heard ->
        counts.merge(
            heard.outcome() instanceof Outcome.Rejected rejected
                ? rejected.reason().name()
                : heard.outcome().getClass().getSimpleName(),
            1L,
            Long::sum));
    counts.put("read points", (long) history.reads.size());
    counts.put("events", world.eventCount());
    return new Report(violations, counts);
  }

  private void countAbsences() {
    for (SimulatedMember member : members) {
      if (member.leads() && !member.replica().standing().excused().isEmpty()) {
        counts.merge("a member was excused", 1L, Long::sum);
      }
    }
  }

  private void restartBesideTheDead(CatalogClient client) {
    Replica leader =
        members.stream().filter(SimulatedMember::leads).findFirst().orElseThrow().replica();
    List<SimulatedMember> group = new ArrayList<>(members);
    group.removeIf(member -> !leader.members().contains(member.address));
    group.forEach(member -> member.settingsName(leader.members()));
    int size = group.size();
    Collections.shuffle(group, world.random);
    CompletableFuture<Long> before = client.reserve(1, 1, deadline());
    for (int dead = (group.size() - 1) / 2; dead > 0; dead--) {
      group.removeLast().dieFor(STORM.multipliedBy(2));
      world.runFor(Duration.ofMillis(world.random.nextInt(1500)));
    }
    world.runFor(Duration.ofSeconds(3));
    // A majority that restarts waits for the dead too, as AbsenceTest shows.
    int mayRestart = group.size() == size ? size : size / 2;
    if (world.oneIn(2)) {
      group.getFirst().loseData();
    }
    group.stream()
        .limit(mayRestart)
        .filter(_ -> world.oneIn(2))
        .forEach(SimulatedMember::losePower);
    group.forEach(SimulatedMember::startIfDown);
    CompletableFuture<Long> after = client.reserve(1, 1, deadline());
    world.runFor(Duration.ofSeconds(2));
    if (after.getNow(-1L) <= before.getNow(Long.MAX_VALUE)) {
      violations.add("no service beside the dead: " + members);
    }
  }

  /** Once the faults stop, every member must rejoin without help and reach the same state. */
  private void settle(CatalogClient client) {
    for (int second = 0; second < MAX_CALM_SECONDS; second++) {
      members.forEach(SimulatedMember::startIfDown);
      CompletableFuture<ReadPoint> point = client.allTables(deadline());
      world.runFor(Duration.ofSeconds(1));
      Replica leader =
          members.stream()
              .filter(SimulatedMember::leads)
              .map(SimulatedMember::replica)
              .findFirst()
              .orElse(null);
      if (leader == null || !point.isDone() || point.isCompletedExceptionally()) {
        continue;
      }
      List<Replica> group =
          members.stream()
              .filter(member -> leader.members().contains(member.address))
              .map(SimulatedMember::replica)
              .toList();
      if (group.stream()
          .allMatch(each ->
              each != null
                  && each.term().trusted()
                  && each.standing().out().isEmpty()
                  && each.state().position() == leader.state().position())) {
        if (group.stream().map(each -> contentsOf(each.state())).distinct().count() > 1) {
          violations.add("members differ: " + members);
        }
        History.TABLES.forEach(
            table -> leader.state().tableLog(table, 0).ifPresent(history.logs::add));
        new Checker(history, violations).check();
        return;
      }
    }
    violations.add("stuck: " + members);
  }

  private static List<String> contentsOf(CatalogState state) {
    return state.snapshot().stream()
        .map(chunk -> HexFormat.of().formatHex(CHUNK.toBytes(chunk)))
        .toList();
  }

  private Deadline deadline() {
    return new Deadline(world.now() + STORM.toNanos());
  }

  static List<Address> addresses(String host, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(port -> new Address(host, port)).toList();
  }
}
