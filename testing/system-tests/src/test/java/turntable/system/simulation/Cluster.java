package turntable.system.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import turntable.blob.BlobException;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.catalog.api.Member.Role;
import turntable.catalog.raft.Tuning;
import turntable.catalog.simulation.SimulatedDisk;
import turntable.catalog.simulation.World;
import turntable.catalog.state.CatalogState;
import turntable.catalog.state.Limits;
import turntable.engine.EngineNode;
import turntable.engine.run.QueryEngine;
import turntable.engine.standin.StandInA;
import turntable.engine.standin.StandInB;
import turntable.kernel.Resources;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.net.Versions;
import turntable.sql.SqlException;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.table.StoredTables;
import turntable.table.upkeep.TableCleanUp;
import turntable.table.upkeep.TailFlusher;

/**
 * The real catalog members, engines, proxies and clean-up, wired together with sizes so small that
 * every limit is reached.
 */
final class Cluster {
  /**
   * {@code large} is for a table of thousands of rows, and {@code cramped} for a catalog that soon
   * forgets ids and keys. With a {@code retention} above zero, clean-up must never overtake a
   * statement; zero stands for next to none.
   */
  record Shape(boolean large, boolean relays, boolean cramped, Duration retention) {}

  /** What runs in a proxy's process once the proxy serves. */
  interface Clients {
    void start(Proxy proxy, Threads.Group process);
  }

  /** A property for runs at real rates, at which the small limits would decide the outcome. */
  static final String FULL_SIZE = "simulation.fullSize";

  final Wires wires;
  final SlowStore store;
  final List<Box> boxes = new ArrayList<>();
  final Map<Box, CatalogMember> members = new LinkedHashMap<>();
  final List<Proxy> proxies = new ArrayList<>();
  final Map<Threads.Group, EngineNode> engines = new LinkedHashMap<>();
  final Map<Address, Catalog> catalogsOfEngines = new HashMap<>();
  private final World world;
  private final Threads threads;
  private final Journal journal;
  private final List<Address> seeds;
  private final List<Address> relays;
  private final StoredTables.Settings storage;
  private final Duration safeRetention;
  private long horizon;

  Cluster(World world, Weather weather, Journal journal, Shape shape, Clients clients) {
    this.world = world;
    threads = new Threads(world, weather);
    Hooks.install(threads);
    this.journal = journal;
    wires = new Wires(world, weather);
    store = new SlowStore(world, weather);
    // What is timed must not depend on the sizes that a seed picks.
    boolean usual = weather.equals(Weather.STILL);
    seeds = addresses(Role.CATALOG, !usual && world.oneIn(5) ? 5 : 3);
    relays = addresses(Role.RELAY, shape.relays() ? 2 : 0);
    storage =
        usual
            ? StoredTables.Settings.defaults(isFullSize() ? 512 << 20 : 16 << 20)
            : new StoredTables.Settings(
                world.anyOf(List.of(shape.large() ? 1 << 20 : 20_000, 16 << 20)),
                world.oneIn(8) ? 0 : 128,
                256 << 10,
                world.anyOf(List.of(1_000, 1 << 20)));
    Tuning tuning =
        new Tuning(
            usual || !shape.cramped()
                ? new Limits(5_000, 1_000, 1 << 20, 4 << 20)
                : new Limits(150, 6, 8_000, 20_000),
            world.anyOf(List.of(60, 2_000)),
            1 << 20,
            10_000);
    seeds.forEach(address -> addMember(address, isFullSize() ? Tuning.DEFAULT : tuning));
    add(Role.RELAY, relays.size(), this::runRelay);
    add(Role.ENGINE_A, 2, this::runEngine);
    add(Role.ENGINE_B, 2, this::runEngine);
    add(Role.PROXY, 2, proxy(clients));
    add(Role.CONTROLLER, 1, this::runCleanUp);
    safeRetention = shape.retention();
  }

  static boolean isFullSize() {
    return Boolean.getBoolean(FULL_SIZE);
  }

  private static List<Address> addresses(Role role, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(port -> new Address(role.name(), port))
        .toList();
  }

  private void add(Role role, int count, Box.Program program) {
    addresses(role, count)
        .forEach(address -> boxes.add(new Box(address, role, world, threads, wires, program)));
  }

  /** Starts one more node of an engine. */
  void join(Role role) {
    int last =
        boxes.stream()
            .filter(box -> box.role == role)
            .mapToInt(box -> box.address.port())
            .max()
            .orElse(0);
    boxes.add(
        new Box(new Address(role.name(), last + 1), role, world, threads, wires, this::runEngine));
    boxes.getLast().startIfDown();
  }

  /** Starts an engine node beside this one and under its name. It takes half the tables first. */
  void startSuccessorOf(Box old, Duration half) {
    Box successor =
        new Box(
            new Address(old.address.host(), old.address.port() + 10),
            old.role,
            world,
            threads,
            wires,
            (self, transport, process) -> {
              Catalog catalog = connect(self, transport, process);
              catalog.askForShare(Fleet.WHOLE_SHARE / 2);
              runEngine(self, transport, process, catalog);
              Pause.of(half.toNanos());
              catalog.askForShare(Fleet.WHOLE_SHARE);
            });
    successor.name = old.name;
    boxes.add(successor);
    successor.startIfDown();
  }

  private void addMember(Address address, Tuning tuning) {
    int index = boxes.size();
    CatalogMember member =
        new CatalogMember(
            world,
            seeds,
            tuning,
            failure -> {
              boxes.get(index).kill();
              if (!(failure instanceof SimulatedDisk.Failure)) {
                journal.crashed(failure);
              }
            });
    boxes.add(
        new Box(
            address,
            Role.CATALOG,
            world,
            threads,
            wires,
            (self, transport, process) -> {
              member.run(self, transport, process);
              runRelay(self, transport, process);
            }));
    members.put(boxes.getLast(), member);
  }

  /** How far clean-up has got. */
  long horizon() {
    return horizon;
  }

  /**
   * Tells whether clean-up may since have passed a read point that is taken from now on. With next
   * to no retention it can, before the proxy has reported the statement. Only then may that get
   * 72000.
   */
  BooleanSupplier watchCleanUp() {
    long committed = newest(CatalogState.Totals::position);
    return () ->
        safeRetention.isZero()
            && Math.max(horizon, newest(CatalogState.Totals::horizon)) > committed;
  }

  private long newest(ToLongFunction<CatalogState.Totals> total) {
    return members.values().stream()
        .map(CatalogMember::totals)
        .filter(Objects::nonNull)
        .mapToLong(total)
        .max()
        .orElse(0);
  }

  void mend() {
    wires.heal();
    store.setDown(false);
    members.values().forEach(member -> member.syncWithin(CatalogMember.USUAL_SYNC));
    boxes.forEach(box -> box.process().thaw());
  }

  /**
   * Frees what the processes' ends would. All nodes here share the JVM's account of memory, where a
   * charge would keep its whole cluster alive, and take room from the next.
   */
  void end() {
    proxies.forEach(Proxy::disconnect);
    Map<?, ?> charges =
        (Map<?, ?>) Proxy.field(MemoryAccount.class, MemoryAccount.ofHeap(), "charges");
    charges
        .values()
        .forEach(ofClient -> ((Set<?>) ofClient).forEach(each -> ((Charge) each).close()));
  }

  /** Runs a task on a new proxy that no fault strikes. */
  void visit(String name, Consumer<Client> task) {
    new Box(
            new Address(name, 1),
            Role.PROXY,
            world,
            threads,
            wires,
            proxy((proxy, _) -> task.accept(new Client(proxy))))
        .startIfDown();
  }

  private void runRelay(Member self, Transport transport, Threads.Group process) {
    CatalogClient catalog =
        CatalogClient.connect(transport, seeds, List.of(), new Loop(world, process));
    catalog.serveAsRelay();
    catalog.join(self, () -> Long.MAX_VALUE);
  }

  private Catalog connect(Member self, Transport transport, Threads.Group process) {
    CatalogClient catalog =
        CatalogClient.connect(
            transport,
            seeds,
            self.address().port() == 1 ? relays : relays.reversed(),
            new Loop(world, process));
    while (catalog
        .readPoint(new long[0], Deadline.after(Duration.ofSeconds(1)))
        .handle((_, failure) -> failure != null)
        .join()) {
      journal.count("waits for the catalog");
    }
    // As in a new cluster. If it is lost, the nodes go on as they do before an upgrade is final.
    var _ =
        catalog.raiseVersion(Versions.THIS_BUILD.newest(), Deadline.after(Duration.ofSeconds(1)));
    return catalog;
  }

  private Box.Program proxy(Clients clients) {
    return (self, transport, process) -> {
      Proxy proxy;
      try {
        proxy = new Proxy(self, transport, connect(self, transport, process), process);
      } catch (RpcException | SqlException _) {
        journal.count("proxies that failed to start");
        process.kill();
        wires.detach(self.address());
        return;
      }
      proxies.add(proxy);
      clients.start(proxy, process);
    };
  }

  private void runEngine(Member self, Transport transport, Threads.Group process) {
    runEngine(self, transport, process, connect(self, transport, process));
  }

  private void runEngine(Member self, Transport transport, Threads.Group process, Catalog catalog) {
    catalogsOfEngines.put(self.address(), catalog);
    QueryEngine queries =
        self.role() == Role.ENGINE_A
            ? new StandInA(Resources.serial())
            : new StandInB(Resources.serial());
    engines.put(
        process,
        new EngineNode(
            transport,
            catalog,
            new StoredTables(catalog, store, storage),
            queries,
            EngineNode.Settings.defaults(self)));
  }

  /**
   * The retention is next to nothing, so only the horizon's rules protect readers and slow writers.
   */
  private void runCleanUp(Member self, Transport transport, Threads.Group process) {
    Catalog catalog = connect(self, transport, process);
    TailFlusher flusher = new TailFlusher(catalog, store, 3_000);
    TableCleanUp cleanUp = new TableCleanUp(catalog, store);
    Duration retention =
        safeRetention.isZero() ? Duration.ofMillis(world.anyOf(List.of(0, 300))) : safeRetention;
    while (true) {
      Pause.upTo(world, 600);
      try {
        journal.count("flushes", flusher.flushLargest());
        cleanUp
            .sweepOlderThan(retention, Hooks::now)
            .ifPresent(swept -> {
              horizon = swept.horizon();
              journal.count("files deleted", swept.deleted());
            });
      } catch (RpcException | BlobException | SqlException _) {
        journal.count("chores put off");
      }
    }
  }
}
