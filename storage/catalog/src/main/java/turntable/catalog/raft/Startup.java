package turntable.catalog.raft;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.host.Disk;
import turntable.catalog.protocol.Standing;
import turntable.catalog.store.Identity;
import turntable.catalog.store.StoredState;
import turntable.net.Address;
import turntable.net.Method;

/**
 * Takes a member from whatever its disk holds to a running replica, and stands for it afterwards.
 */
public final class Startup {
  private static final Logger LOG = LoggerFactory.getLogger(Startup.class);

  private final Machine machine;
  private final Consumer<Replica> started;
  private final RaftThread thread;
  private final CompletableFuture<Method.Nothing> ready = new CompletableFuture<>();
  private volatile @Nullable Replica replica;

  /**
   * Reads the disk, and throws if the member must not start from it. {@code started} runs later, on
   * the member's thread.
   */
  public Startup(Machine machine, Consumer<Replica> started) throws IOException {
    this.machine = machine;
    this.started = started;
    thread = new RaftThread(machine.scheduler());
    var _ =
        thread
            .stopped()
            .whenComplete((_, failure) ->
                ready.completeExceptionally(
                    failure == null ? new IllegalStateException("the member stopped") : failure));
    StoredState stored = new StoredState(machine.disk());
    Identity found = Identity.read(machine.disk()).orElse(null);
    List<Address> others =
        machine.seeds().stream().filter(seed -> !seed.equals(machine.address())).toList();
    if (found == null) {
      if (others.isEmpty()) {
        throw nobodyToCopyFrom();
      }
      LOG.warn("the directory holds no catalog; waiting to copy it from {}", others);
      Peers peers = new Peers(machine.transport(), thread, _ -> {}, (_, _) -> {});
      thread.post(() -> learnGroup(peers, others, stored));
      return;
    }
    if (stored.members().orElse(found.members()).equals(List.of(machine.address()))) {
      checkAlone(stored, others);
    }
    stored
        .damagedFile()
        .ifPresent(file ->
            LOG.warn("{} is damaged; what follows it will be copied from the other members", file));
    Identity identity =
        new Identity(found.members(), found.whole() && stored.damagedFile().isEmpty());
    if (!identity.equals(found)) {
      identity.write(machine.disk());
    }
    thread.post(() -> run(identity, stored));
  }

  /** Makes a directory the start of a new cluster. Nothing else ever does. */
  public static void create(Disk disk, List<Address> members) throws IOException {
    StoredState stored = new StoredState(disk);
    if (Identity.read(disk).isPresent()
        || stored.vote().term() > 0
        || stored.damagedFile().isPresent()) {
      throw new IOException("the directory already holds a catalog");
    }
    new Identity(members, true).write(disk);
  }

  /** A member that is the whole group elects itself at once, so nobody else will correct it. */
  private static void checkAlone(StoredState stored, List<Address> others) throws IOException {
    if (stored.damagedFile().isPresent()) {
      throw new IOException(
          stored.damagedFile().get()
              + " is damaged, and there is no other member to copy from; restore the directory from a backup");
    }
    if (!others.isEmpty()) {
      throw new IOException(
          "the directory is from a catalog of one member, but the settings also name "
              + others
              + "; correct the settings, or empty the directory if it is an old copy");
    }
  }

  private void learnGroup(Peers peers, List<Address> others, StoredState stored)
      throws IOException {
    List<Standing> answering = peers.of(others);
    // A node that waits to be added has nothing to copy, and may name this one as the whole group.
    Standing teacher =
        answering.stream()
            .filter(each -> each.members().contains(each.address()))
            .max(Comparator.comparingInt(Standing::term))
            .orElse(null);
    if (teacher == null) {
      if (answering.size() == others.size()
          && answering.stream()
              .allMatch(each -> each.members().equals(List.of(machine.address())))) {
        throw nobodyToCopyFrom();
      }
      peers.ask(others);
      thread.post(() -> learnGroup(peers, others, stored), TickClock.TICK);
      return;
    }
    Identity identity = new Identity(teacher.members(), false);
    identity.write(machine.disk());
    run(identity, stored);
  }

  private static IOException nobodyToCopyFrom() {
    return new IOException(
        "the directory holds no catalog, and there is no other member to copy one from; restore it, or create a new cluster");
  }

  private void run(Identity identity, StoredState stored) throws IOException {
    Replica made = new Replica(machine, thread, identity, stored);
    replica = made;
    made.start();
    started.accept(made);
    var _ = made.ready().thenAccept(ready::complete);
  }

  /** Completes once the member votes and counts toward a majority. */
  public CompletableFuture<Method.Nothing> ready() {
    return ready;
  }

  /** Completes when the member stops, exceptionally if a failure stopped it. */
  public CompletableFuture<Method.Nothing> stopped() {
    return thread.stopped();
  }

  /** Completes once a restart would replay little. */
  public CompletableFuture<Method.Nothing> shortenReplay() {
    return whileRunning(Replica::shortenReplay);
  }

  /** Lets another member lead, if this one does. */
  public CompletableFuture<Method.Nothing> handOver() {
    return whileRunning(Replica::handOver);
  }

  /** Never fails, and completes early if the member stops. */
  private CompletableFuture<Method.Nothing> whileRunning(
      Function<Replica, CompletableFuture<Method.Nothing>> step) {
    Replica running = replica;
    return running == null
        ? CompletableFuture.completedFuture(Method.NOTHING)
        : step.apply(running)
            .applyToEither(stopped().exceptionally(_ -> Method.NOTHING), nothing -> nothing);
  }

  public void stop() {
    thread.stop();
  }

  /** Only once the member's thread has ended. */
  public void closeFiles() throws IOException {
    Replica running = replica;
    if (running != null) {
      running.closeFiles();
    }
  }
}
