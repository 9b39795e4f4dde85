package turntable.catalog.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Reply;
import turntable.catalog.protocol.Request;
import turntable.catalog.raft.Machine;
import turntable.catalog.raft.Replica;
import turntable.catalog.raft.Startup;
import turntable.catalog.raft.Tuning;
import turntable.catalog.server.CatalogService;
import turntable.catalog.store.StoredState;
import turntable.net.Address;
import turntable.net.Transport;

/** One machine that runs the real member, again and again, on whatever its disk then holds. */
final class SimulatedMember {
  final Address address;

  /** What the cluster's other nodes say that they have seen. */
  CompletableFuture<List<Sighting>> hearing = CompletableFuture.completedFuture(List.of());

  private final World world;
  private final SimulatedNetwork network;
  private List<Address> seeds;
  private final Tuning tuning;
  private final List<String> violations;
  private final List<SimulatedDisk> backups = new ArrayList<>();
  private SimulatedDisk disk = new SimulatedDisk();
  private SimulatedProcess process;
  private Replica replica;
  private boolean lostData;
  private long deadUntil;
  private Duration syncTime = Duration.ZERO;

  SimulatedMember(
      Address address,
      World world,
      SimulatedNetwork network,
      List<Address> seeds,
      Tuning tuning,
      List<String> violations) {
    this.address = address;
    this.world = world;
    this.network = network;
    this.seeds = seeds;
    this.tuning = tuning;
    this.violations = violations;
    process = new SimulatedProcess(world);
    process.kill();
    lostData = !seeds.contains(address);
    try {
      if (!lostData) {
        Startup.create(disk, seeds);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    backUp();
  }

  void startIfDown() {
    if (!process.isDead() || world.now() < deadUntil) {
      return;
    }
    SimulatedProcess started = new SimulatedProcess(world);
    process = started;
    replica = null;
    disk.failAfter(Long.MAX_VALUE);
    disk.onSync(started::noteSync);
    started.slowSyncsBy(syncTime);
    Transport transport = network.attach(address, started);
    try {
      if (!lostData) {
        new StoredState(disk)
            .damagedFile()
            .ifPresent(
                file -> violations.add("trusted an unsynced write: " + address + " " + file));
      }
      Startup startup =
          new Startup(
              new Machine(
                  address,
                  seeds,
                  transport,
                  started,
                  disk,
                  world.random.split(),
                  tuning,
                  () -> hearing),
              running -> {
                replica = running;
                CatalogService.serve(running, transport, started);
                CatalogClient.connect(transport, seeds, List.of(), started).serveAsRelay();
              });
      var _ = startup.ready().thenRun(() -> lostData = false);
      var _ =
          startup
              .stopped()
              .whenComplete((_, failure) -> {
                started.kill();
                if (failure != null && !(failure instanceof SimulatedDisk.Failure)) {
                  violations.add(
                      "crash: "
                          + address
                          + " stopped with "
                          + failure
                          + " at "
                          + Arrays.toString(failure.getStackTrace()));
                }
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reports a violation if it leads, and commits an entry while {@code forbidden} holds. */
  void tryToCommit(BooleanSupplier forbidden) {
    Request.Commands nothing = new Request.Commands(List.of());
    var _ =
        replica
            .submit(replica.term().term(), nothing, false)
            .thenAccept(reply -> {
              if (reply instanceof Reply.Results && forbidden.getAsBoolean()) {
                violations.add("committed without a majority: " + this);
              }
            });
  }

  SimulatedProcess process() {
    return process;
  }

  /** Null unless it is running. */
  Replica replica() {
    return process.isDead() ? null : replica;
  }

  boolean leads() {
    return replica() != null && replica.standing().leads();
  }

  /** Whether its disk has been replaced or damaged since it last counted toward a majority. */
  boolean lostData() {
    return lostData;
  }

  SimulatedDisk backUp() {
    backups.add(disk.copy());
    return backups.getLast().copy();
  }

  /** For its next start. */
  void settingsName(List<Address> members) {
    seeds = members;
  }

  void replaceDisk(SimulatedDisk other) {
    process.kill();
    disk = other;
  }

  /** Nothing starts it meanwhile. */
  void dieFor(Duration time) {
    losePower();
    deadUntil = world.now() + time.toNanos();
  }

  void losePower() {
    process.kill();
    disk.losePower(world.random);
  }

  /** Also after a restart. */
  void slowSyncsBy(Duration time) {
    syncTime = time;
    process.slowSyncsBy(time);
  }

  void setNearlyFull(boolean full) {
    disk.leaveFree(full ? 10 << 20 : Long.MAX_VALUE);
  }

  void failDiskAfter(int writes) {
    disk.failAfter(writes);
  }

  void loseData() {
    process.kill();
    lostData = true;
    switch (world.random.nextInt(4)) {
      case 0 -> disk = new SimulatedDisk();
      case 1 -> disk.damage(world.random);
      default -> disk = world.anyOf(backups).copy();
    }
  }

  @Override
  public String toString() {
    return replica() == null
        ? address + " is down"
        : replica.standing() + " at position " + replica.state().position();
  }
}
