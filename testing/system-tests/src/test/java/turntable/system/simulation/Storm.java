package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import turntable.catalog.api.Member;
import turntable.catalog.simulation.World;

/**
 * One seed's run of a workload that checks itself. Two seeds in three have random faults, and in
 * the others engine nodes join.
 */
final class Storm {
  /** What one session of each proxy does again and again, with rests of up to this long. */
  record Chore(int restMillis, Consumer<Client> work) {}

  private static final Duration STEP = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  final World world;
  final boolean calm;
  final Journal journal = new Journal();
  private final List<Chore> chores = new ArrayList<>();
  private final List<Threads.Group> working = new ArrayList<>();
  private final StringBuilder complaints = new StringBuilder();
  private boolean filled;
  private boolean stopped;
  private boolean audited;

  Storm(long seed) {
    world = new World(seed);
    calm = seed % 3 == 0;
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> complain("crash: " + failure));
  }

  Cluster cluster(Cluster.Shape shape) {
    return new Cluster(
        world, calm ? Weather.mild(world) : Weather.any(world), journal, shape, this::startClients);
  }

  void add(int sessions, int restMillis, Consumer<Client> work) {
    chores.addAll(Collections.nCopies(sessions, new Chore(restMillis, work)));
  }

  /** The tables flip together and apart. */
  void addFlips(List<String> tables) {
    add(1, 1_500, client -> flip(client, tables));
  }

  void complain(String what) {
    complaints.append(what).append('\n');
  }

  Run.Report run(Cluster cluster, Consumer<Client> create, Consumer<Client> audit) {
    cluster.boxes.forEach(Box::startIfDown);
    world.runFor(Duration.ofSeconds(3));
    cluster.visit("founder", create.andThen(_ -> filled = true));
    await(cluster, "the tables", () -> filled);
    if (calm) {
      for (Member.Role role : List.of(Member.Role.ENGINE_A, Member.Role.ENGINE_B)) {
        world.within(Duration.ofSeconds(2), () -> cluster.join(role));
      }
      world.runFor(Duration.ofSeconds(3));
    } else {
      new Mischief(world, cluster, journal).rage();
    }
    cluster.mend();
    stopped = true;
    await(cluster, "the clients", () -> working.stream().allMatch(Threads.Group::isDead));
    cluster.visit("auditor", audit.andThen(_ -> audited = true));
    await(cluster, "the audit", () -> audited);
    cluster.proxies.forEach(Proxy::disconnect);
    return new Run.Report(complaints.toString(), journal.counts, world.eventCount());
  }

  private void await(Cluster cluster, String what, BooleanSupplier done) {
    for (long end = world.now() + PATIENCE.toNanos(); !done.getAsBoolean(); world.runFor(STEP)) {
      cluster.boxes.forEach(Box::startIfDown);
      if (world.now() > end) {
        complain("waited in vain for " + what);
        return;
      }
    }
  }

  private void startClients(Proxy proxy, Threads.Group process) {
    for (Chore chore : chores) {
      working.add(process);
      process.start(() -> {
        Client client = new Client(proxy);
        while (!stopped) {
          Pause.upTo(world, chore.restMillis());
          if (filled) {
            chore.work().accept(client);
          }
        }
        working.remove(process);
      });
    }
  }

  private void flip(Client client, List<String> tables) {
    String engine = world.anyOf(List.of("a", "b"));
    try {
      for (String table : world.oneIn(2) ? tables : List.of(world.anyOf(tables))) {
        client.run("ALTER TABLE " + table + " SET ENGINE " + engine);
        journal.count("flips");
      }
    } catch (Client.Failure _) {
      journal.count("flips that failed");
    }
  }
}
