package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import turntable.catalog.api.Member.Role;
import turntable.catalog.simulation.World;
import turntable.engineapi.Partnership;
import turntable.engineapi.Request;

/**
 * Payments through one fee row, most of them in one piece, while their tables flip together and
 * apart. Two runs in three also have random faults, and in the others engine nodes join.
 */
public final class PaymentSeeds {
  private static final List<String> TABLES = List.of("accounts", "payments", "entries", "fees");
  private static final Duration STEP = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final World world;
  private final boolean calm;
  private final Journal journal = new Journal();
  private final FeeLedger ledger;
  private final Cluster cluster;
  private final int clientsPerProxy;
  private final List<Threads.Group> working = new ArrayList<>();
  private boolean filled;
  private boolean stopped;
  private boolean audited;

  private PaymentSeeds(long seed) {
    world = new World(seed);
    calm = seed % 3 == 0;
    clientsPerProxy = world.anyOf(List.of(2, 6));
    ledger = new FeeLedger(world, journal, calm);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> ledger.complain("crash: " + failure));
    Cluster.Shape shape = new Cluster.Shape(false, false, false, Duration.ofMinutes(1));
    cluster =
        new Cluster(
            world,
            calm ? Weather.mild(world) : Weather.any(world),
            journal,
            shape,
            this::startClients);
    cluster.wires.listener =
        message -> {
          if (message instanceof Request request
              && request.work() instanceof Request.RunPiece run) {
            journal.count(
                run.piece().partner() == null ? "pieces for one writer" : "pieces for two");
          } else if (message instanceof Partnership.Await) {
            journal.count("waits at a partner");
          }
        };
  }

  public static void main(String[] arguments) {
    Seeds.play(arguments, seed -> new PaymentSeeds(seed).run());
  }

  private Run.Report run() {
    cluster.boxes.forEach(Box::startIfDown);
    world.runFor(Duration.ofSeconds(3));
    cluster.visit(
        "founder",
        client -> {
          ledger.create(client);
          filled = true;
        });
    await("the tables", () -> filled);
    if (calm) {
      for (Role role : List.of(Role.ENGINE_A, Role.ENGINE_B)) {
        world.within(Duration.ofSeconds(2), () -> cluster.join(role));
      }
      world.runFor(Duration.ofSeconds(3));
    } else {
      new Mischief(world, cluster, journal).rage();
    }
    cluster.mend();
    stopped = true;
    await("the clients", () -> working.stream().allMatch(Threads.Group::isDead));
    cluster.visit(
        "auditor",
        client -> {
          ledger.audit(client);
          audited = true;
        });
    await("the audit", () -> audited);
    cluster.proxies.forEach(Proxy::disconnect);
    return new Run.Report(ledger.complaints(), journal.counts, world.eventCount());
  }

  private void await(String what, BooleanSupplier done) {
    for (long end = world.now() + PATIENCE.toNanos(); !done.getAsBoolean(); world.runFor(STEP)) {
      cluster.boxes.forEach(Box::startIfDown);
      if (world.now() > end) {
        ledger.complain("waited in vain for " + what);
        return;
      }
    }
  }

  private void startClients(Proxy proxy, Threads.Group process) {
    for (int i = 0; i < clientsPerProxy; i++) {
      repeat(proxy, process, 30, ledger::pay);
    }
    repeat(proxy, process, 300, ledger::look);
    repeat(proxy, process, 1_500, this::flip);
  }

  private void repeat(Proxy proxy, Threads.Group process, int restMillis, Consumer<Client> work) {
    working.add(process);
    process.start(() -> {
      Client client = new Client(proxy);
      while (!stopped) {
        Pause.upTo(world, restMillis);
        if (filled) {
          work.accept(client);
        }
      }
      working.remove(process);
    });
  }

  private void flip(Client client) {
    String engine = world.anyOf(List.of("a", "b"));
    try {
      for (String table : world.oneIn(2) ? TABLES : List.of(world.anyOf(TABLES))) {
        client.run("ALTER TABLE " + table + " SET ENGINE " + engine);
        journal.count("flips");
      }
    } catch (Client.Failure _) {
      journal.count("flips that failed");
    }
  }
}
