package turntable.cli.restart;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Member;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.ProcessNote;
import turntable.cli.cluster.SparkNodes;
import turntable.engine.run.BatchStart;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;

/**
 * Replaces nodes a group at a time: a zone, or without zones one node of each role. It keeps no
 * state, so one that was interrupted can simply be run again.
 */
public final class Restart {
  /**
   * How a restart goes.
   *
   * @param atOnce how many nodes may be being replaced together
   * @param patience how long to wait for a replaced process to finish its work
   * @param cut whether that process is then ended, or else left to finish
   */
  public record Settings(int atOnce, Duration patience, boolean cut) {}

  private static final Duration MAX_HAND_OVER = Duration.ofSeconds(45);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  private final LocalCluster cluster;
  private final Transport transport;
  private final CatalogClient catalog;
  private final Settings settings;
  private final Slack slack;
  private final Consumer<String> report;

  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  /**
   * Nodes take over in turn. Only one that keeps data may be away, and any other compiles much as
   * its work arrives.
   */
  private final Lock switching = new ReentrantLock();

  public Restart(
      LocalCluster cluster,
      Transport transport,
      CatalogClient catalog,
      Settings settings,
      Consumer<String> report) {
    this.cluster = cluster;
    this.transport = transport;
    this.catalog = catalog;
    this.settings = settings;
    this.report = report;
    this.slack = new Slack(cluster.description(), catalog, report);
  }

  /** Stops at the first failure. The nodes that it has not reached go on as they were. */
  public void replace(List<NodeDescription> nodes) {
    for (List<NodeDescription> group : groups(nodes, slack.leader())) {
      Semaphore turns = new Semaphore(slack.hasMemoryToDouble(group) ? settings.atOnce() : 1);
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (NodeDescription node : group) {
          turns.acquireUninterruptibly();
          threads.execute(() -> replaceInTurn(node, turns));
        }
      }
      throwFirstFailure();
    }
  }

  /** The catalog's leader comes last, so that leadership moves only once. */
  static List<List<NodeDescription>> groups(List<NodeDescription> nodes, @Nullable Address leader) {
    Map<String, List<NodeDescription>> groups = new LinkedHashMap<>();
    Map<String, Integer> ofRole = new HashMap<>();
    for (NodeDescription node : nodes) {
      String group =
          node.zone() != null
              ? "zone " + node.zone()
              : "rank " + ofRole.merge(node.role(), 1, Integer::sum);
      groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(node);
    }
    return groups.values().stream()
        .sorted(
            Comparator.comparing(
                group -> group.stream().anyMatch(node -> node.address().equals(leader))))
        .toList();
  }

  private void replaceInTurn(NodeDescription node, Semaphore turns) {
    try {
      try {
        if (failure.get() != null) {
          return;
        }
        startSuccessor(node);
      } catch (RuntimeException e) {
        failure.compareAndSet(null, e);
        return;
      } finally {
        turns.release();
      }
      awaitPredecessors(node);
    } catch (IOException e) {
      failure.compareAndSet(null, new UncheckedIOException(e));
    }
  }

  private void startSuccessor(NodeDescription node) throws IOException {
    boolean roomy = slack.hasMemoryToDouble(List.of(node));
    if (roomy && LocalCluster.canOverlap(node)) {
      switchInTurn(cluster.standBy(node), node);
    } else if (node.memberRole() == Member.Role.PROXY) {
      throw new IllegalStateException(
          node.name()
              + " cannot keep its clients, as "
              + (roomy
                  ? "it advertises another port than it listens on"
                  : "this machine lacks the memory for a second process")
              + "; use node stop and node start");
    } else {
      stopAndStart(node, roomy ? cluster.standBy(node) : null);
    }
    report.accept(node.name() + " is replaced.");
  }

  private void switchInTurn(Process successor, NodeDescription node) throws IOException {
    switching.lock();
    try {
      cluster.switchTo(successor, node);
      awaitHandOver(node, Deadline.after(Duration.ZERO));
    } finally {
      switching.unlock();
    }
  }

  private void stopAndStart(NodeDescription node, @Nullable Process standingBy) throws IOException {
    AtomicBoolean done = new AtomicBoolean();
    switching.lock();
    try {
      throwFirstFailure();
      slack.awaitFor(node);
      if (SparkNodes.isOne(node)) {
        BatchStart.announceRestart(transport, catalog, done::get);
      }
      Duration patience = settings.cut() ? settings.patience() : Duration.ofDays(1);
      if (standingBy != null) {
        if (node.memberRole() == Member.Role.ENGINE_A
            || node.memberRole() == Member.Role.ENGINE_B
            || node.memberRole() == Member.Role.CONTROLLER) {
          // The successor would give its open statements less time than this.
          cluster.stop(List.of(node), run -> run.pid() != standingBy.pid(), patience, report);
        }
        switchInTurn(standingBy, node);
      } else {
        cluster.stop(List.of(node), _ -> true, patience, report);
        cluster.up(List.of(node));
      }
      if (!cluster.awaitRefill(
          node, () -> report.accept(node.name() + " is checking its files."))) {
        throw new IllegalStateException(
            node.name() + " cannot copy the files that it lacks, so no other node may stop");
      }
    } catch (RuntimeException e) {
      // Before the next node has its turn to stop.
      failure.compareAndSet(null, e);
      throw e;
    } finally {
      done.set(true);
      switching.unlock();
    }
  }

  private void awaitHandOver(NodeDescription node, Deadline patience) {
    // Until it says what it waits for, it is still handing over.
    Deadline handOver = Deadline.after(MAX_HAND_OVER);
    while (cluster.runs(node).stream()
        .anyMatch(run ->
            run.stage() == ProcessNote.Stage.LEAVING
                && (!patience.passed() || (run.waitsFor().isEmpty() && !handOver.passed())))) {
      LockSupport.parkNanos(LOOK_EVERY.toNanos());
    }
  }

  private void awaitPredecessors(NodeDescription node) throws IOException {
    awaitHandOver(node, Deadline.after(settings.patience()));
    for (ProcessNote.Run run : cluster.runs(node)) {
      if (run.isOnItsWayOut() && !run.waitsFor().isEmpty()) {
        report.accept(
            "%s: old process %d waits for %s. %s"
                .formatted(
                    node.name(),
                    run.pid(),
                    run.waitsFor(),
                    settings.cut()
                        ? "Cutting it short."
                        : "It ends by itself, or with: turntable node cut " + node.name()));
      }
    }
    if (settings.cut()) {
      cluster.cutShort(node);
    }
  }

  private void throwFirstFailure() {
    RuntimeException first = failure.get();
    if (first != null) {
      throw first;
    }
  }
}
