package turntable.catalog;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import turntable.catalog.api.Origin;
import turntable.catalog.host.FileDisk;
import turntable.catalog.host.PatientDisk;
import turntable.catalog.host.ThreadScheduler;
import turntable.catalog.raft.Machine;
import turntable.catalog.raft.Startup;
import turntable.catalog.raft.Tuning;
import turntable.catalog.server.CatalogService;
import turntable.catalog.store.OriginFile;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.Transport;

/** One member of the catalog. */
public final class CatalogNode implements AutoCloseable {
  /**
   * Where a member is, and where its data is.
   *
   * @param address where the other nodes reach this one; it is also the member's name in the group
   * @param members the group's members, from which a member with an empty disk learns the group
   */
  public record Settings(Address address, List<Address> members, Path directory, Hearing hearing) {
    public Settings {
      members = List.copyOf(members);
    }

    /** For a catalog with no other nodes. */
    public Settings(Address address, List<Address> members, Path directory) {
      this(address, members, directory, new Hearing(List.copyOf(members), List.of()));
    }
  }

  /**
   * Full tails, the last snapshot and the log since it must all fit. Members share one state, so
   * they would run out together.
   */
  public static final int LEAST_HEAP_MB = 1024;

  /** After this long, a closing member stops serving while it finishes its snapshot. */
  private static final long MAX_SNAPSHOT_SECONDS = 5;

  private final FileDisk disk;
  private final PatientDisk patientDisk;
  private final ThreadScheduler scheduler = new ThreadScheduler("catalog");
  private final Startup startup;

  CatalogNode(Transport transport, Settings settings, Tuning tuning) throws IOException {
    disk = new FileDisk(settings.directory());
    patientDisk = new PatientDisk(disk);
    try {
      startup =
          new Startup(
              new Machine(
                  settings.address(),
                  settings.members(),
                  transport,
                  scheduler,
                  patientDisk,
                  new SecureRandom(),
                  tuning,
                  () -> settings.hearing().hold(transport)),
              replica -> CatalogService.serve(replica, transport, scheduler));
    } catch (IOException | RuntimeException e) {
      disk.close();
      throw e;
    }
  }

  /**
   * Prepares the directory of one member of a new cluster. Every first member needs it, with the
   * same list.
   */
  public static void create(Path directory, List<Address> members, Origin origin) {
    if (members.isEmpty() || Set.copyOf(members).size() != members.size()) {
      throw new IllegalArgumentException("a catalog needs distinct members, not " + members);
    }
    try (FileDisk disk = new FileDisk(directory)) {
      Startup.create(disk, members);
      OriginFile.write(disk, origin);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot create a catalog in " + directory + ": " + e.getMessage(), e);
    }
  }

  /**
   * Which cluster a directory belongs to. One from a release that did not say is given {@code
   * assumed}.
   */
  public static Origin originOf(Path directory, Origin assumed) throws IOException {
    try (FileDisk disk = new FileDisk(directory)) {
      OriginFile.ensure(disk, assumed);
      return OriginFile.read(disk);
    }
  }

  /** Makes a member's directory count as empty, and keeps its files under other names. */
  public static void setAside(Path directory) throws IOException {
    try (FileDisk disk = new FileDisk(directory)) {
      OriginFile.setAside(disk);
    }
  }

  /** Returns once the disk has been read, without waiting for the other members. */
  public static CatalogNode start(Transport transport, Settings settings) {
    try {
      return new CatalogNode(transport, settings, Tuning.DEFAULT);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot start the catalog in " + settings.directory() + ": " + e.getMessage(), e);
    }
  }

  /**
   * Completes once this member counts toward a majority. Until then, stopping another may halt the
   * catalog.
   */
  public CompletableFuture<Method.Nothing> ready() {
    return startup.ready();
  }

  /**
   * Completes when the member is closed, or removes itself as leader, and fails if a failed sync or
   * another failure stopped it.
   */
  public CompletableFuture<Method.Nothing> stopped() {
    return startup.stopped();
  }

  /**
   * It serves on while it saves a snapshot, and a leader then makes way for another. The log is
   * left as a crash would leave it.
   */
  @Override
  public void close() {
    patientDisk.stopWaiting();
    startup
        .shortenReplay()
        .completeOnTimeout(Method.NOTHING, MAX_SNAPSHOT_SECONDS, TimeUnit.SECONDS)
        .join();
    startup.handOver().join();
    // On the member's own thread, so that the library is not stopped in the middle of a step.
    scheduler.execute(startup::stop);
    scheduler.close();
    try (disk) {
      startup.closeFiles();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
