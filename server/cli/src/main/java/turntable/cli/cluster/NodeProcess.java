package turntable.cli.cluster;

import static java.util.Objects.requireNonNull;
import static turntable.controlapi.Plural.count;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.cli.cluster.ProcessNote.Stage;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.net.Versions;
import turntable.sql.memory.Futures;

/**
 * The life of a node's process: how it takes the place of the last one, and how it gives that place
 * up, to a successor or for good.
 */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  /** Sent by a successor that serves. The answer says that the node's lock and ports are free. */
  private static final Method<Method.Nothing, Method.Nothing> GIVE_WAY =
      Method.of("node.give-way", Method.Nothing.class, Method.Nothing.class);

  /** Asks a node whether it can reach this address. */
  private static final Method<Address, Boolean> REACH =
      Method.of("node.reach", Address.class, Boolean.class);

  private static final Duration CALL_WAIT = Duration.ofSeconds(10);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  /** Lets a session whose first offer failed, or that was in a short transaction, still move. */
  private static final Duration SECOND_TRIES = Duration.ofSeconds(3);

  private static final Duration MAX_HAND_OVER = Duration.ofSeconds(30);

  private final ClusterDirectory directory;
  private final NodeDescription self;
  private final ProcessNote note;
  private final AtomicBoolean leaving = new AtomicBoolean();

  /** Completes once a replaced process has handed over all that can go without waiting. */
  private final CompletableFuture<Method.Nothing> handedOver = new CompletableFuture<>();

  /** Kept until the process ends, or gives way. */
  private volatile @Nullable NodeLock lock;

  /** Held by a successor from when it is told to take over until it serves. */
  private @Nullable FileLock succession;

  public NodeProcess(ClusterDirectory directory, NodeDescription self) throws IOException {
    this.directory = directory;
    this.self = self;
    this.note = new ProcessNote(directory, self);
  }

  /** Is the node, until that stops. {@code warmUp} runs before it listens. */
  public void run(Runnable warmUp) throws IOException {
    lock = new NodeLock(directory, self);
    warmUp.run();
    serve(null);
  }

  /**
   * Warms up beside the process that serves, and replaces it once a byte comes from {@code orders}.
   * If they end first, so does this process.
   */
  public void replace(Runnable warmUp, InputStream orders) throws IOException {
    try (Background _ = new Background()) {
      warmUp.run();
      note.say(Stage.STANDING_BY, "");
      if (orders.read() < 0) {
        return;
      }
    }
    // An interrupted restart may have left another successor on its way.
    succession =
        FileChannel.open(
                directory.runDirectory().resolve(self.name() + ".succession"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)
            .lock();
    Optional<ProcessNote.Run> serving =
        others().filter(run -> run.stage() == Stage.SERVING).findAny();
    if (serving.isPresent() && SparePorts.allowOverlap(self)) {
      serve(serving.get());
    } else {
      new LocalCluster(directory).stop(List.of(self));
      run(() -> {});
    }
  }

  private Stream<ProcessNote.Run> others() {
    return ProcessNote.runsOf(directory, self).stream();
  }

  private void serve(ProcessNote.@Nullable Run predecessor) throws IOException {
    Namesakes namesakes =
        new Namesakes(
            predecessor == null ? null : self.onPort(predecessor.port()).address(),
            () -> others().anyMatch(run -> run.port() != 0 && run.stage() != Stage.RELAYING));
    NodeDescription placed = onFreePort();
    try (Node node = new Node(directory, placed, namesakes, transport -> transport)) {
      note.listensOn(placed.port());
      Transport transport = node.transport();
      transport.serveBlocking(REACH, address -> Versions.anyAnswers(transport, List.of(address)));
      transport.serveBlocking(GIVE_WAY, _ -> giveWay(node));
      if (placed.port() != self.port()) {
        requireReachable(transport, placed.address());
      }
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node)));
      node.start();
      if (predecessor != null) {
        succeed(node, predecessor);
      }
      NodeLock held = requireNonNull(lock);
      if (!leaving.get()) {
        note.say(Stage.SERVING, "");
      }
      held.markReady();
      if (succession != null) {
        succession.channel().close();
      }
      node.awaitRefill(held);
      LOG.info("{} is up", self.name());
      node.awaitStop();
    }
  }

  private NodeDescription onFreePort() throws IOException {
    List<Integer> taken =
        others().filter(run -> run.stage() != Stage.RELAYING).map(ProcessNote.Run::port).toList();
    return SparePorts.of(self, directory.description()).stream()
        .filter(
            place -> !taken.contains(place.port()) && (place.equals(self) || !place.portIsTaken()))
        .findFirst()
        .orElseThrow(() ->
            new IllegalStateException(
                "earlier processes of "
                    + self.name()
                    + " still have all its ports; end them with: turntable node cut "
                    + self.name()));
  }

  /** A firewall may know only the described port, and the node would then join and fail. */
  private void requireReachable(Transport transport, Address address) throws IOException {
    Deadline deadline = Deadline.after(CALL_WAIT);
    List<CompletableFuture<Boolean>> answers =
        directory.description().catalogAddresses().stream()
            .filter(member -> self.isForwarded() || !member.host().equals(address.host()))
            .map(member ->
                transport.call(member, REACH, address, deadline).exceptionally(_ -> false))
            .toList();
    if (!answers.isEmpty() && answers.stream().noneMatch(CompletableFuture::join)) {
      throw new IllegalStateException(
          "other machines cannot reach "
              + self.name()
              + " on its spare port, at "
              + address
              + "; open or forward that port");
    }
  }

  private void succeed(Node node, ProcessNote.Run predecessor) throws IOException {
    node.duties().takeOver();
    // A load balancer drops a proxy's clients if its health port is closed for half a second.
    CompletableFuture<?> monitored =
        CompletableFuture.runAsync(node::monitorOnceFree, Thread.ofPlatform().daemon()::start);
    while (others().anyMatch(run -> run.pid() == predecessor.pid())) {
      try {
        Transport.await(
            node.transport()
                .call(
                    self.onPort(predecessor.port()).address(),
                    GIVE_WAY,
                    Method.NOTHING,
                    Deadline.after(CALL_WAIT)));
        break;
      } catch (RpcException failure) {
        LOG.warn("the process that this one replaces has not given way: {}", failure.getMessage());
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
      }
    }
    lock = NodeLock.onceFree(directory, self);
    monitored.join();
  }

  private Method.Nothing giveWay(Node node) {
    node.stopMonitoring();
    if (leaving.compareAndSet(false, true)) {
      note.say(Stage.LEAVING, "");
      Thread.ofPlatform().name("giving way").daemon().start(() -> retire(node));
    }
    try {
      requireNonNull(lock).close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Method.NOTHING;
  }

  private void retire(Node node) {
    LOG.info("process {} gives way to its successor", ProcessHandle.current().pid());
    node.duties()
        .giveWay(what -> {
          note.say(Stage.LEAVING, what);
          var _ =
              handedOver.completeOnTimeout(
                  Method.NOTHING, SECOND_TRIES.toMillis(), TimeUnit.MILLISECONDS);
        });
    handedOver.complete(Method.NOTHING);
    LongSupplier relayed = node.duties()::relayed;
    if (relayed.getAsLong() > 0) {
      node.keepOnlyRelays();
      for (long clients = relayed.getAsLong(); clients > 0; clients = relayed.getAsLong()) {
        note.say(Stage.RELAYING, count(clients, "client") + " with TLS to disconnect");
        LockSupport.parkNanos(LOOK_EVERY.toNanos());
      }
    }
    LOG.info("process {} has finished its work", ProcessHandle.current().pid());
    node.close();
  }

  /** At SIGTERM. One that has been replaced gives up the work that it is only waiting for. */
  private void stop(Node node) {
    try (node) {
      if (leaving.compareAndSet(false, true)) {
        note.say(Stage.LEAVING, "");
        node.leave(what -> note.say(Stage.LEAVING, what));
      } else {
        Futures.awaitFor(handedOver, MAX_HAND_OVER.toNanos());
      }
    }
  }
}
