package turntable.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import turntable.adoption.Cluster;
import turntable.adoption.Follower;
import turntable.adoption.LakeAccess;
import turntable.adoption.Unwatched;
import turntable.blob.BlobNode;
import turntable.blob.BlobStore;
import turntable.blob.Refill;
import turntable.blob.UnprovenFiles;
import turntable.catalog.CatalogClient;
import turntable.catalog.CatalogNode;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.catalog.store.SightingFiles;
import turntable.cli.monitor.Metrics;
import turntable.cli.monitor.Monitor;
import turntable.control.ControllerNode;
import turntable.control.Deputy;
import turntable.control.backup.BackupKeeper;
import turntable.control.backup.Shipper;
import turntable.control.console.Console;
import turntable.controlapi.ControlProtocol;
import turntable.controlapi.Subscription;
import turntable.engine.EngineNode;
import turntable.engine.Joining;
import turntable.engine.run.QueryEngine;
import turntable.engine.standin.StandInA;
import turntable.engine.standin.StandInB;
import turntable.iceberg.IcebergNode;
import turntable.kernel.Resources;
import turntable.net.Cores;
import turntable.net.Deadline;
import turntable.net.LoopQueues;
import turntable.net.Method;
import turntable.net.Network;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.proxy.ProxyNode;
import turntable.proxy.settings.ProxySettings;
import turntable.table.StoredTables;
import turntable.table.upkeep.SpareFlusher;
import turntable.table.upkeep.TailFlusher;
import turntable.table.upkeep.WriterFlushes;

/**
 * One node, running in this process. This is the only place where a role's parts are wired
 * together.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** The rest of the heap is for running queries, and is the collector's room to work. */
  private static final double TABLE_CACHE_SHARE = 0.4;

  /**
   * Set aside first, or in a small heap a full cache and a full account leave the collector none.
   */
  private static final long UNCACHED_MB = 256;

  /** Their heaps bound the catalog, and a heap changes only with a restart. */
  private static final Set<Member.Role> HOLD_ENTRIES =
      Set.of(Member.Role.CATALOG, Member.Role.PROXY, Member.Role.CONTROLLER);

  private static final Duration MAX_FLEET_WAIT = Duration.ofSeconds(5);
  private static final Duration PEERS_WATCHED = Duration.ofMillis(250);
  private static final Duration MAX_QUIET_WAIT = Duration.ofSeconds(20);
  private static final Duration MEMBER_POLL = Duration.ofMillis(100);
  private static final Duration FLEET_POLL = Duration.ofMillis(10);

  private final ClusterDirectory directory;
  private final ClusterDescription cluster;
  private final NodeDescription self;
  private final Namesakes namesakes;
  private final Network network;
  private final Transport transport;
  private final Monitor monitor = new Monitor();
  private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();
  private final CompletableFuture<Method.Nothing> stopped = new CompletableFuture<>();

  private volatile boolean abandoned;
  private volatile @Nullable Refill refill;
  private volatile Duties duties = Duties.NONE;

  /** Starts listening. {@code wrapper} lets a test stand between the node and the network. */
  public Node(ClusterDirectory directory, String name, UnaryOperator<Transport> wrapper)
      throws IOException {
    this(directory, directory.description().node(name), Namesakes.NONE, wrapper);
  }

  Node(
      ClusterDirectory directory,
      NodeDescription self,
      Namesakes namesakes,
      UnaryOperator<Transport> wrapper)
      throws IOException {
    this.directory = directory;
    this.self = self;
    this.namesakes = namesakes;
    cluster = directory.description();

    network = own(new Network(self.listenAddress(), directory.credentials(), networkThreads()));
    transport = wrapper.apply(network);
  }

  /**
   * Statements run on these threads. Nodes that share a machine get more than their even share,
   * since blob nodes, the controller and often one engine leave theirs idle.
   */
  private int networkThreads() {
    double cores = Cores.ofThisNode();
    double wanted =
        switch (self.memberRole()) {
          case PROXY -> 2.5 * cores;
          case ENGINE_A, ENGINE_B -> 2.1 * cores;
          case CATALOG -> Math.min(cores, 2 + cores / 8);
          case RELAY, BLOB, CONTROLLER, BATCH, SPARK_WORKER -> cores / 4;
        };
    return Math.clamp((long) wanted, 1, Runtime.getRuntime().availableProcessors());
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  /** Returns once the node serves, which it cannot before the catalog does. */
  public void start() throws IOException {
    if (cluster.s3() != null) {
      new S3Access(directory, cluster.s3()).refuseCopy();
    }
    Path data = Files.createDirectories(directory.dataDirectory(self));
    Member member = self.member(new SecureRandom().nextLong(1, Long.MAX_VALUE));
    monitor.add(page -> Metrics.ofProcess(page, data));
    if (self.httpPort() != null && namesakes.predecessor() == null) {
      own(monitor).listen(self.host(), self.httpPort());
    }
    if (member.role() != Member.Role.CATALOG) {
      awaitAnyMember();
    }
    Entrance entrance = new Entrance(transport, cluster.catalogAddresses(), self, stopped);
    CompletableFuture<?> probed = entrance.probeMembers();
    if (member.role() == Member.Role.CATALOG) {
      // Refused before it writes, a member can still go back to its old build.
      Transport.await(probed);
      // A member that is too old may never catch up, so it hears of that as a client.
      try (CatalogClient early = CatalogClient.connect(transport, cluster.catalogAddresses())) {
        entrance.watch(early);
        startCatalog(member, data);
      }
    }
    CatalogClient catalog = awaitCatalog(entrance, data);
    if (SeenNote.isKeptBy(self)) {
      own(SeenNote.start(directory, self, catalog));
    }
    switch (member.role()) {
      case CATALOG -> {
        catalog.join(member, () -> Long.MAX_VALUE);
        monitor.add(page -> Metrics.ofCatalog(page, catalog, member.address()));
      }
      case BLOB -> {
        BlobNode node =
            own(
                new BlobNode(
                    transport,
                    catalog,
                    new BlobNode.Settings(data, cluster.withRole(Member.Role.BLOB).size())));
        catalog.join(member, () -> Long.MAX_VALUE);
        spark().admitExecutors(node);
        Refill started = own(node.refill(member.name()));
        refill = started;
        monitor.refillingUntil(started.done());
        UnprovenFiles unproven = new UnprovenFiles(data);
        if (unproven.exist()) {
          own(new FileProof(unproven, catalog, own(directory.openStore(transport, catalog))));
        }
      }
      case ENGINE_A, ENGINE_B -> {
        Joining joining = null;
        if (self.engine() == null && hasPeer(catalog, member)) {
          joining = new Joining(transport, catalog, member);
          LockSupport.parkNanos(PEERS_WATCHED.toNanos());
          joining.begin(new LoopQueues(network.loops()));
        }
        BlobStore store = own(directory.openStore(transport, catalog, self.zone()));
        StoredTables tables = tables(catalog, store);
        own(new SpareFlusher(
                catalog,
                member,
                TailFlusher.DEFAULT_TOTAL_BYTES,
                store,
                new WriterFlushes(transport, catalog)))
            .start();
        WriterFlushes.serve(transport, tables);
        Deputy deputy = deputy(catalog, store, member);
        EngineNode engine =
            own(
                new EngineNode(
                    transport,
                    catalog,
                    tables,
                    queryEngine(data, catalog, member),
                    EngineNode.Settings.defaults(member)
                        .withBatchAnswers(spark().roomForAnswers())));
        monitor.add(page -> Metrics.ofEngine(page, engine));
        duties = new Duties.OfEngine(engine, deputy, joining, catalog, member);
      }
      case PROXY -> {
        ProxyNode proxy =
            own(
                new ProxyNode(
                    transport,
                    network.loops(),
                    catalog,
                    new ProxySettings(
                        member,
                        self.host(),
                        cluster.endpointHost() == null ? cluster.endpointPort() : 0,
                        self.sqlPort(),
                        cluster.database(),
                        cluster.administrator(),
                        directory.firstPassword(),
                        directory.read(ClusterDirectory.SECRET),
                        ProxySettings.DEFAULT_MAX_CONNECTIONS,
                        directory.usesTls()
                            ? new ProxySettings.Tls(
                                directory.certificate(), directory.privateKey(), true)
                            : null),
                    namesakes.predecessor(),
                    namesakes.anyWorks(),
                    new DescribedProxies(directory, cluster)));
        if (cluster.endpointHost() != null) {
          proxy.standBehindBalancer();
        }
        monitor.add(page -> Metrics.ofProxy(page, proxy));
        duties = new Duties.OfProxy(proxy);
      }
      case CONTROLLER -> {
        BlobStore store =
            own(
                cluster.s3() == null
                    ? directory.openStore(transport, catalog, self.zone())
                    : new S3Access(directory, cluster.s3()).openToCleanUp(catalog));
        ConsoleAccess access = new ConsoleAccess(directory, cluster, catalog);
        String password = Subscription.password(directory.read(ClusterDirectory.SECRET));
        BackupKeeper backup =
            own(
                new BackupKeeper(
                    new Shipper.Cluster(
                        catalog, store, cluster.database(), cluster.administrator()),
                    new BackupPlaces(directory)::open));
        transport.serveBlocking(ControlProtocol.BACKUP, _ -> backup.progress());
        monitor.add(page -> Metrics.ofBackup(page, backup.progress()));
        ControllerNode controller =
            own(
                new ControllerNode(
                    transport,
                    catalog,
                    store,
                    member,
                    cluster.database(),
                    (role, database) ->
                        access.connect(role, password, database, ConsoleAccess.FOR_SUBSCRIPTIONS),
                    backup));
        duties = new Duties.OfController(controller);
        Follower follower =
            own(
                new Follower(
                    transport,
                    new Cluster(catalog, store, own(directory.openLakes(catalog))),
                    controller::isActive));
        monitor.add(page -> Metrics.ofLakes(page, follower));
        if (cluster.icebergPort() != null) {
          IcebergNode.Settings iceberg =
              new IcebergNode.Settings(
                  self.host(),
                  cluster.icebergPort(),
                  directory.read(ClusterDirectory.SECRET).getBytes(UTF_8),
                  cluster.needsTls() ? directory.serverContext() : null);
          openControllersPort(() -> new IcebergNode(catalog, store, iceberg));
        }
        openControllersPort(
            () -> new Console(cluster.consolePort(), access::connect, access::health));
      }
      case BATCH -> {
        BlobStore store = own(directory.openStore(transport, catalog));
        spark().startBatchNode(member, transport, catalog, store, tables(catalog, store));
      }
      case SPARK_WORKER -> spark().startWorker(member, transport, catalog);
      case RELAY -> catalog.join(member, () -> Long.MAX_VALUE);
    }
    awaitFleet(catalog, member);
    monitor.serving(transport, catalog, member);
  }

  /**
   * Work goes only to the fleet, so until then a rolling restart must not stop this node's peer.
   */
  private void awaitFleet(Catalog catalog, Member member) {
    Deadline patience = Deadline.after(MAX_FLEET_WAIT);
    while (!catalog.fleet().members().contains(member) && !patience.passed() && !stopped.isDone()) {
      LockSupport.parkNanos(FLEET_POLL.toNanos());
    }
  }

  /** A client would dial so often that it took much of the processors from those that rehearse. */
  private void awaitAnyMember() {
    Deadline patience = Deadline.after(MAX_QUIET_WAIT);
    while (cluster.withRole(Member.Role.CATALOG).stream()
            .noneMatch(member -> member.portIsTaken() || member.listens())
        && !patience.passed()
        && !stopped.isDone()) {
      LockSupport.parkNanos(MEMBER_POLL.toNanos());
    }
  }

  private void openControllersPort(Supplier<AutoCloseable> opener) {
    long here =
        cluster.withRole(Member.Role.CONTROLLER).stream()
            .filter(node -> !cluster.needsTls() || node.machine().equals(self.machine()))
            .count();
    own(here > 1 ? new SharedPort(opener) : opener.get());
  }

  private static boolean hasPeer(Catalog catalog, Member member) {
    Deadline patience = Deadline.after(MAX_FLEET_WAIT);
    while (catalog.fleet().version() == 0 && !patience.passed()) {
      LockSupport.parkNanos(FLEET_POLL.toNanos());
    }
    return catalog.fleet().withRole(member.role()).stream()
        .anyMatch(other -> !other.address().equals(member.address()));
  }

  private void startCatalog(Member member, Path data) throws IOException {
    new Origins(directory).check(data, transport);
    CatalogNode node =
        own(
            CatalogNode.start(
                transport,
                new CatalogNode.Settings(
                    member.address(),
                    cluster.catalogAddresses(),
                    data,
                    SeenNote.hearingOf(directory, cluster))));
    var _ =
        node.stopped()
            .whenComplete((nothing, failure) -> {
              if (failure == null) {
                stopped.complete(nothing);
              } else {
                stopped.completeExceptionally(failure);
              }
            });
    Transport.await(CompletableFuture.anyOf(node.ready(), stopped));
  }

  private CatalogClient awaitCatalog(Entrance entrance, Path data) {
    CatalogClient catalog =
        own(CatalogClient.connect(transport, cluster.catalogAddresses(), cluster.relaysOf(self)));
    catalog.testify(SightingFiles.readSeen(data).orElse(null));
    entrance.watch(catalog);
    catalog.report(new LoopQueues(network.loops()));
    if (self.reachesCatalogItself()) {
      catalog.serveAsRelay();
    }
    while (true) {
      try {
        Deadline deadline = Deadline.after(Duration.ofSeconds(10));
        entrance.pass(catalog, deadline);
        if (HOLD_ENTRIES.contains(self.memberRole())) {
          Transport.await(catalog.setRoom(cluster.room(), deadline));
        }
        return catalog;
      } catch (RpcException e) {
        if (stopped.isDone()) {
          throw e;
        }
        LOG.info("waiting for the catalog: {}", e.getMessage());
      }
    }
  }

  private Deputy deputy(Catalog catalog, BlobStore store, Member member) {
    LakeAccess lakes = own(directory.openLakes(catalog));
    return own(
        new Deputy(
            transport,
            catalog,
            store,
            member,
            cluster.database(),
            () -> new Unwatched(new Cluster(catalog, store, lakes))::status));
  }

  private SparkNodes spark() {
    return new SparkNodes(directory, cluster, self, this::own);
  }

  private QueryEngine queryEngine(Path scratch, Catalog catalog, Member member) throws IOException {
    if (self.engine() != null) {
      return InstalledEngines.start(
          self.engine(), Files.createDirectories(scratch.resolve("port-" + self.port())));
    }
    Resources resources = Resources.ofMachine(scratch);
    // The leader then takes this node for a limping one, and its tables go to the others.
    resources.disk().reportTo(failing -> catalog.setUnreachable(member, failing));
    return self.memberRole() == Member.Role.ENGINE_A
        ? new StandInA(resources)
        : new StandInB(resources);
  }

  private StoredTables tables(Catalog catalog, BlobStore store) {
    return own(
        new StoredTables(
            catalog,
            store,
            own(directory.openLakes(catalog)),
            StoredTables.Settings.defaults(tableCacheBytes(self.memoryMb()))));
  }

  /** Waits until a blob node has its files, or has stopped. Other nodes have none to wait for. */
  public void awaitRefill(NodeLock lock) throws IOException {
    Refill running = refill;
    if (running != null) {
      lock.follow(running, stopped);
    }
  }

  Transport transport() {
    return transport;
  }

  Duties duties() {
    return duties;
  }

  /**
   * For a successor: takes the port for health checks the moment that its predecessor closes it.
   */
  void monitorOnceFree() {
    while (self.httpPort() != null && !stopped.isDone()) {
      try {
        monitor.listen(self.host(), self.httpPort());
        own(monitor);
        return;
      } catch (IllegalArgumentException _) {
        LockSupport.parkNanos(FLEET_POLL.toNanos());
      }
    }
  }

  void stopMonitoring() {
    monitor.close();
  }

  /** The first step of a planned stop. */
  void leave(Consumer<String> waitingFor) {
    monitor.stopping();
    if (!stopped.isDone()) {
      duties.leave(waitingFor);
    }
  }

  /**
   * For a proxy that has given way: it has no more to do with the cluster, whatever changes there.
   */
  synchronized void keepOnlyRelays() {
    parts.stream()
        .filter(CatalogClient.class::isInstance)
        .map(CatalogClient.class::cast)
        .forEach(CatalogClient::close);
    network.stopListening();
  }

  /** Waits until the node is closed, or has stopped itself, as on a full disk. */
  public void awaitStop() {
    Transport.await(stopped);
  }

  /**
   * A second caller waits. Closing side by side would take the catalog from a proxy that is still
   * draining.
   */
  @Override
  public synchronized void close() {
    monitor.stopping();
    stopped.complete(Method.NOTHING);
    for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
      try {
        part.close();
      } catch (Exception e) {
        LOG.atLevel(abandoned ? Level.DEBUG : Level.WARN).log("could not close {}", part, e);
      }
    }
  }

  /** Closes a node whose cluster is gone, without waiting for any peer. */
  public void abandon() {
    abandoned = true;
    network.close();
    close();
  }

  private static long tableCacheBytes(long heapMb) {
    return (long) ((Math.max(heapMb / 2, heapMb - UNCACHED_MB) << 20) * TABLE_CACHE_SHARE);
  }
}
