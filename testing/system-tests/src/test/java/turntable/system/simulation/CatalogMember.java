package turntable.system.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import turntable.catalog.api.Member;
import turntable.catalog.host.Disk;
import turntable.catalog.raft.Machine;
import turntable.catalog.raft.Replica;
import turntable.catalog.raft.Startup;
import turntable.catalog.raft.Tuning;
import turntable.catalog.server.CatalogService;
import turntable.catalog.simulation.SimulatedDisk;
import turntable.catalog.simulation.World;
import turntable.catalog.state.CatalogState;
import turntable.net.Address;
import turntable.net.Transport;

/**
 * The real member, on a disk whose syncs take time and that can be slow, fail, lose power or be
 * swapped.
 */
final class CatalogMember implements Box.Program {
  static final Duration USUAL_SYNC = Duration.ofMillis(1);

  private final World world;
  private final List<Address> seeds;
  private final Tuning tuning;
  private final Consumer<Throwable> onStop;
  private final List<SimulatedDisk> backups = new ArrayList<>();
  private SimulatedDisk disk = new SimulatedDisk();
  private LongSupplier syncNanos;
  private Replica replica;
  private boolean lostData;

  CatalogMember(World world, List<Address> seeds, Tuning tuning, Consumer<Throwable> onStop) {
    this.world = world;
    this.seeds = seeds;
    this.tuning = tuning;
    this.onStop = onStop;
    syncWithin(USUAL_SYNC);
    try {
      Startup.create(disk, seeds);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    backUp();
  }

  @Override
  public void run(Member self, Transport transport, Threads.Group process) {
    replica = null;
    disk.failAfter(Long.MAX_VALUE);
    Loop loop = new Loop(world, process);
    try {
      Startup startup =
          new Startup(
              new Machine(
                  self.address(),
                  seeds,
                  transport,
                  loop,
                  new TimedDisk(disk),
                  world.random.split(),
                  tuning),
              running -> {
                replica = running;
                CatalogService.serve(running, transport, loop);
              });
      var _ = startup.ready().thenRun(() -> lostData = false);
      var _ = startup.stopped().whenComplete((_, failure) -> onStop.accept(failure));
    } catch (IOException e) {
      onStop.accept(e);
    }
  }

  boolean leads() {
    return replica != null && replica.standing().leads();
  }

  /** Of what it has applied, or null while it starts. */
  CatalogState.Totals totals() {
    return replica == null ? null : replica.state().totals();
  }

  /** Whether its disk has been swapped or damaged since it last counted toward a majority. */
  boolean lostData() {
    return lostData;
  }

  void backUp() {
    backups.add(disk.copy());
  }

  void losePower() {
    disk.losePower(world.random);
  }

  void failDisk() {
    disk.failAfter(world.random.nextInt(10));
  }

  void syncWithin(Duration longest) {
    syncNanos = () -> world.random.nextLong(longest.toNanos() / 2, longest.toNanos());
  }

  void syncIn(long nanos) {
    syncNanos = () -> nanos;
  }

  void loseData() {
    lostData = true;
    switch (world.random.nextInt(3)) {
      case 0 -> disk = new SimulatedDisk();
      case 1 -> disk.damage(world.random);
      default -> disk = world.anyOf(backups).copy();
    }
  }

  @Override
  public String toString() {
    return replica == null ? "starting" : replica.standing().toString();
  }

  private final class TimedDisk implements Disk {
    private final Disk files;

    TimedDisk(Disk files) {
      this.files = files;
    }

    @Override
    public List<String> list(String prefix) throws IOException {
      return files.list(prefix);
    }

    @Override
    public InputStream open(String name) throws IOException {
      return files.open(name);
    }

    @Override
    public void rename(String from, String to) throws IOException {
      files.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
      files.delete(name);
    }

    @Override
    public Output create(String name) throws IOException {
      Output file = files.create(name);
      return new Output() {
        @Override
        public void append(byte[] bytes) throws IOException {
          file.append(bytes);
        }

        @Override
        public void sync() throws IOException {
          Pause.of(syncNanos.getAsLong());
          file.sync();
        }

        @Override
        public void close() throws IOException {
          file.close();
        }
      };
    }
  }
}
