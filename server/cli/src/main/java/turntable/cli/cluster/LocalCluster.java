package turntable.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Member.Role;
import turntable.cli.cluster.ProcessNote.Stage;
import turntable.net.Deadline;
import turntable.net.Network;
import turntable.net.Transport;

/** Starts and stops a cluster's nodes as processes on this machine. */
public final class LocalCluster {
  /** The option of {@code node run} that {@link #standBy} gives. */
  public static final String STAND_BY = "--stand-by";

  private static final Duration START_WAIT = Duration.ofMinutes(3);

  /** A proxy with thousands of clients takes 35 s to hand them over. */
  private static final Duration STOP_WAIT = Duration.ofSeconds(45);

  /** An engine node keeps no data, and nobody is left to take what it still computes. */
  private static final Duration STOP_WAIT_WITHOUT_CLIENTS = Duration.ofSeconds(10);

  private static final Duration SHORT_REFILL = Duration.ofSeconds(10);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(3);
  private static final Duration STATUS_WAIT = Duration.ofSeconds(15);
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final Path SETSID = Path.of("/usr/bin/setsid");

  /** Those that serve others stop last. */
  private static final List<Set<Role>> STOP_ORDER =
      List.of(
          Set.of(Role.PROXY, Role.CONTROLLER),
          Set.of(Role.ENGINE_A, Role.ENGINE_B, Role.BATCH, Role.SPARK_WORKER),
          Set.of(Role.BLOB, Role.RELAY, Role.CATALOG));

  /** An executor of Spark or a node that had run before did not start, and the others serve. */
  public static final class PartlyUp extends IllegalStateException {
    PartlyUp(String message) {
      super(message);
    }
  }

  private final ClusterDirectory directory;
  private final ClusterDescription description;

  public LocalCluster(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.description = directory.description();
  }

  public ClusterDirectory directory() {
    return directory;
  }

  public ClusterDescription description() {
    return description;
  }

  /** The nodes that belong on this machine. */
  public List<NodeDescription> nodes() throws IOException {
    Optional<String> machine = directory.machine();
    return description.nodes().stream()
        .filter(node -> machine.isEmpty() || machine.get().equals(node.machine()))
        .toList();
  }

  public Optional<ProcessHandle> process(NodeDescription node) throws IOException {
    return NodeLock.holder(directory, node);
  }

  /**
   * Starts whatever is not running, and waits until all of it serves. If a node fails, those
   * started here are stopped again, unless they can {@linkplain PartlyUp serve without it}.
   */
  public void up() throws IOException {
    up(nodes());
  }

  public void up(List<NodeDescription> nodes) throws IOException {
    Map<NodeDescription, Process> started = new LinkedHashMap<>();
    Set<NodeDescription> ranBefore = new HashSet<>();
    for (NodeDescription node : nodes) {
      if (Files.exists(directory.lockFile(node))) {
        ranBefore.add(node);
      }
      if (process(node).isEmpty()) {
        started.put(node, launch(node));
      }
    }
    Predicate<NodeDescription> stopped =
        node -> started.containsKey(node) && !started.get(node).isAlive();
    Predicate<NodeDescription> leftOut =
        node ->
            stopped.test(node)
                && ranBefore.contains(node)
                && node.memberRole() != Role.CATALOG
                && !description.withRole(node.memberRole()).stream().allMatch(stopped);
    try {
      Deadline deadline = Deadline.after(START_WAIT);
      await(
          started,
          leftOut,
          node -> node.memberRole() == Role.CATALOG || NodeLock.isReady(directory, node),
          deadline);
      await(started, leftOut, node -> becomesReadySoon(node) || waitsToBeAdded(node), deadline);
    } catch (IllegalStateException e) {
      started.values().forEach(Process::destroyForcibly);
      throw e;
    }
    for (NodeDescription node : nodes) {
      // It may have been left waiting for the catalog. A new member waits until it is added.
      if (node.memberRole() != Role.CATALOG && !leftOut.test(node)) {
        awaitReady(node);
      }
    }
    // The cluster answers meanwhile, so a long refill is not waited for.
    Deadline patience = Deadline.after(SHORT_REFILL);
    await(
        started,
        leftOut,
        node -> !NodeLock.isCopying(directory, node) || patience.passed(),
        Deadline.after(START_WAIT));
    StringJoiner failures = new StringJoiner("\n");
    for (NodeDescription node : nodes.stream().filter(leftOut).toList()) {
      failures.add(failure(node, "stopped").getMessage());
    }
    if (failures.length() > 0) {
      throw new PartlyUp(failures + "\nThe other nodes are running.");
    }
    awaitExecutors(started.keySet());
  }

  private void awaitExecutors(Set<NodeDescription> started) throws IOException {
    new SparkExecutors(directory, description).awaitAfter(started);
  }

  private boolean becomesReadySoon(NodeDescription node) throws IOException {
    for (Deadline soon = Deadline.after(REPORT_EVERY); !NodeLock.isReady(directory, node); ) {
      if (soon.passed()) {
        return false;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return true;
  }

  /** Whether the catalog serves, and this node of it runs without a seat. */
  private boolean waitsToBeAdded(NodeDescription node) throws IOException {
    if (node.memberRole() != Role.CATALOG || !node.listens()) {
      return false;
    }
    CatalogStatus catalog = catalogStatus();
    return catalog.leader() != null && !hasSeat(node, catalog);
  }

  private static boolean hasSeat(NodeDescription node, CatalogStatus catalog) {
    return catalog.members().stream().anyMatch(seat -> seat.address().equals(node.address()));
  }

  /** Fails if the node is down. */
  public void awaitReady(NodeDescription node) throws IOException {
    for (Deadline deadline = Deadline.after(START_WAIT); !NodeLock.isReady(directory, node); ) {
      if (process(node).isEmpty()) {
        throw failure(node, "stopped");
      }
      if (deadline.passed()) {
        throw failure(node, "did not start in time");
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /**
   * Starts one node, and returns whether it serves. It cannot while too few catalog members are up,
   * and is then left waiting.
   */
  public boolean start(NodeDescription node) throws IOException {
    if (process(node).isPresent()) {
      throw new IllegalStateException(node.name() + " is already running");
    }
    Map<NodeDescription, Process> started = Map.of(node, launch(node));
    await(started, _ -> process(node).isPresent(), Deadline.after(START_WAIT));
    Deadline patience = Deadline.after(Duration.ofSeconds(canServe(node) ? 30 : 2));
    await(
        started,
        _ -> NodeLock.isReady(directory, node) || patience.passed(),
        Deadline.after(START_WAIT));
    // With the catalog in service it is only slow, as in a long rehearsal.
    if (!NodeLock.isReady(directory, node) && canServe(node) && catalogStatus().leader() != null) {
      awaitReady(node);
    }
    boolean serves = NodeLock.isReady(directory, node);
    if (serves) {
      awaitExecutors(started.keySet());
    }
    return serves;
  }

  /**
   * Waits for as long as a node that serves is copying files, and returns whether it then has them
   * all. {@code ifLong} runs once if that takes a while.
   */
  public boolean awaitRefill(NodeDescription node, Runnable ifLong) throws IOException {
    Deadline notice = Deadline.after(SHORT_REFILL);
    FrozenProcesses frozen = new FrozenProcesses();
    for (boolean told = false; NodeLock.isCopying(directory, node); ) {
      if (process(node).filter(copier -> frozen.include(copier.pid())).isPresent()) {
        throw failure(node, "has frozen");
      }
      if (!told && notice.passed()) {
        told = true;
        ifLong.run();
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    boolean refilled = !NodeLock.isRefilling(directory, node);
    if (process(node).isEmpty()) {
      throw failure(node, "stopped");
    }
    return refilled;
  }

  /** A node cannot serve without a catalog, nor a new catalog node before it has been added. */
  private boolean canServe(NodeDescription node) throws IOException {
    boolean allMembersRunHere = true;
    for (NodeDescription member : description.withRole(Role.CATALOG)) {
      allMembersRunHere &= process(member).isPresent();
    }
    if (allMembersRunHere && node.memberRole() != Role.CATALOG) {
      return true;
    }
    CatalogStatus catalog = catalogStatus();
    if (catalog.leader() == null) {
      return allMembersRunHere || catalog.awaited().stream().allMatch(node.address()::equals);
    }
    return node.memberRole() != Role.CATALOG || hasSeat(node, catalog);
  }

  /**
   * Starts a process that warms up, and then waits to be told to replace the node's present one.
   */
  public Process standBy(NodeDescription node) throws IOException {
    Process process = launch(node, List.of(STAND_BY));
    try {
      awaitStage(node, process, Stage.STANDING_BY);
    } catch (IllegalStateException failure) {
      process.destroyForcibly();
      throw failure;
    }
    return process;
  }

  /**
   * Tells a process that stands by to replace the node's present one, and waits until it serves.
   */
  public void switchTo(Process successor, NodeDescription node) throws IOException {
    try (OutputStream orders = successor.getOutputStream()) {
      orders.write('\n');
    }
    awaitStage(node, successor, Stage.SERVING);
    awaitReady(node);
    awaitExecutors(Set.of(node));
  }

  private void awaitStage(NodeDescription node, Process process, Stage stage) throws IOException {
    await(
        Map.of(node, process),
        _ ->
            runs(node).stream().anyMatch(run -> run.pid() == process.pid() && run.stage() == stage),
        Deadline.after(START_WAIT));
  }

  public List<ProcessNote.Run> runs(NodeDescription node) {
    return ProcessNote.runsOf(directory, node);
  }

  /** Whether a new process of the node can serve before the old one stops. */
  public static boolean canOverlap(NodeDescription node) {
    return SparePorts.allowOverlap(node);
  }

  /** Whether each node that is launched gets a session of its own. */
  static boolean givesSessions() {
    return Files.isExecutable(SETSID);
  }

  private Process launch(NodeDescription node) throws IOException {
    Process process = launch(node, List.of());
    process.getOutputStream().close();
    return process;
  }

  private Process launch(NodeDescription node, List<String> options) throws IOException {
    if (!nodes().contains(node)) {
      throw new IllegalArgumentException(node.name() + " belongs on " + node.machine());
    }
    List<String> java =
        options.contains(STAND_BY)
            ? NodeLauncher.ofSuccessor(directory, node, nodes().size())
            : NodeLauncher.command(directory, node, nodes().size());
    // A session of its own keeps the node alive when the terminal that started it closes.
    List<String> command =
        Stream.concat(
                givesSessions() ? Stream.of(SETSID.toString()) : Stream.empty(),
                Stream.concat(java.stream(), options.stream()))
            .toList();
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.logFile(node).toFile()))
        .start();
  }

  private interface NodeTest {
    boolean holdsFor(NodeDescription node) throws IOException;
  }

  private void await(Map<NodeDescription, Process> started, NodeTest test, Deadline deadline)
      throws IOException {
    await(started, _ -> false, test, deadline);
  }

  private void await(
      Map<NodeDescription, Process> started,
      Predicate<NodeDescription> leftOut,
      NodeTest test,
      Deadline deadline)
      throws IOException {
    for (NodeDescription awaited : started.keySet()) {
      while (!leftOut.test(awaited) && !test.holdsFor(awaited)) {
        for (Map.Entry<NodeDescription, Process> each : started.entrySet()) {
          if (!each.getValue().isAlive() && !leftOut.test(each.getKey())) {
            throw failure(each.getKey(), "stopped");
          }
        }
        if (deadline.passed()) {
          throw failure(awaited, "did not start in time");
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  private IllegalStateException failure(NodeDescription node, String what) throws IOException {
    List<String> log = Files.readAllLines(directory.logFile(node));
    return new IllegalStateException(
        node.name()
            + " "
            + what
            + ". The end of "
            + directory.logFile(node)
            + ":\n"
            + String.join("\n", log.subList(Math.max(0, log.size() - 8), log.size())));
  }

  /** {@code report} is told what a slow node waits for. */
  public void down(Consumer<String> report) throws IOException {
    boolean endsAllClients = nodes().containsAll(description.withRole(Role.PROXY));
    for (Set<Role> roles : STOP_ORDER) {
      stop(
          nodes().stream().filter(node -> roles.contains(node.memberRole())).toList(),
          _ -> true,
          endsAllClients && roles.contains(Role.ENGINE_A) ? STOP_WAIT_WITHOUT_CLIENTS : STOP_WAIT,
          report);
    }
  }

  public boolean runsAnyNode() throws IOException {
    for (NodeDescription node : nodes()) {
      if (process(node).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** No commit is acknowledged on this machine afterwards. */
  public void stopProxies(Consumer<String> report) throws IOException {
    stop(
        nodes().stream().filter(node -> node.memberRole() == Role.PROXY).toList(),
        _ -> true,
        STOP_WAIT,
        report);
  }

  /** Asks the nodes to stop, and kills any that does not. */
  public void stop(List<NodeDescription> nodes) throws IOException {
    stop(nodes, _ -> true, STOP_WAIT, _ -> {});
  }

  /** Ends the processes of a node that have been replaced and still have work. */
  public void cutShort(NodeDescription node) throws IOException {
    stop(List.of(node), ProcessNote.Run::isOnItsWayOut, STOP_WAIT, _ -> {});
  }

  /** {@code report} is told every few seconds what the chosen processes wait for. */
  public void stop(
      List<NodeDescription> nodes,
      Predicate<ProcessNote.Run> chosen,
      Duration wait,
      Consumer<String> report)
      throws IOException {
    Set<Long> asked = new HashSet<>();
    FrozenProcesses frozen = new FrozenProcesses();
    Deadline patience = Deadline.after(wait);
    Deadline nextReport = Deadline.after(REPORT_EVERY);
    for (boolean any = true; any; ) {
      any = false;
      boolean reports = nextReport.passed();
      nextReport = reports ? Deadline.after(REPORT_EVERY) : nextReport;
      for (NodeDescription node : nodes) {
        List<ProcessNote.Run> runs = allProcesses(node).stream().filter(chosen).toList();
        // A proxy's older processes decrypt for clients that the newer ones have yet to see off.
        boolean newestFirst = node.memberRole() == Role.PROXY && !patience.passed();
        for (ProcessNote.Run run : runs) {
          any = true;
          if (newestFirst && runs.stream().anyMatch(run::startedBefore)) {
            continue;
          }
          if (asked.add(run.pid())) {
            run.stop();
          } else if (patience.passed() || frozen.include(run.pid())) {
            run.kill();
          } else if (reports && !run.waitsFor().isEmpty()) {
            report.accept(node.name() + " waits for " + run.waitsFor() + ".");
          }
        }
      }
      LockSupport.parkNanos(any ? POLL_NANOS : 0);
    }
  }

  /** A process of an earlier release leaves no note. */
  private List<ProcessNote.Run> allProcesses(NodeDescription node) throws IOException {
    List<ProcessNote.Run> runs = runs(node);
    return !runs.isEmpty()
        ? runs
        : process(node)
            .map(old -> new ProcessNote.Run(old.pid(), Stage.SERVING, node.port(), ""))
            .stream()
            .toList();
  }

  public CatalogStatus catalogStatus() throws IOException {
    return withCatalog(
        (_, catalog) -> Transport.await(catalog.status(Deadline.after(STATUS_WAIT))));
  }

  /** Talks to the cluster as one of its own, with its secret. */
  public <T> T withCatalog(BiFunction<Transport, CatalogClient, T> action) throws IOException {
    try (Network network = new Network(null, directory.credentials());
        CatalogClient catalog = CatalogClient.connect(network, description.catalogAddresses())) {
      // Calls then fail at once, where they would wait out their deadlines.
      var _ = catalog.edition().outdated().thenRunAsync(catalog::close);
      return action.apply(network, catalog);
    }
  }

  /** The names of the nodes in these roles that run, on any machine. */
  public List<String> listening(Predicate<Role> roles) {
    return description.nodes().parallelStream()
        .filter(node -> roles.test(node.memberRole()) && description.listens(node))
        .map(NodeDescription::name)
        .toList();
  }
}
