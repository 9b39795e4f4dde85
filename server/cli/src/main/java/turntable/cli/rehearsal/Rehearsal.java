package turntable.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Member.Role;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.Node;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.NodeLauncher;
import turntable.cli.cluster.SparePorts;
import turntable.net.Deadline;

/**
 * A starting node's part in a rehearsal. The first node to arrive is the host: it starts the {@link
 * Director}, who casts all that have signed up by then. A latecomer hosts the next one.
 */
public final class Rehearsal {
  /**
   * The variable that sets for how long statements are sent. With 0 a node starts sooner, and is
   * slow at first. See journal/decisions/rehearsals.md.
   */
  private static final String SECONDS = "TURNTABLE_REHEARSAL_SECONDS";

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  /** Few statements wait for the other roles. */
  private static final Set<Role> ROLES =
      Set.of(Role.CATALOG, Role.RELAY, Role.ENGINE_A, Role.ENGINE_B, Role.PROXY);

  /** While the cluster serves, no client waits for this node. */
  private static final int SECONDS_BESIDE_PEERS = 12;

  private static final int SECONDS_WHEN_ALL_ARE_COLD = 4;

  /** For the scratch cluster to start on a crowded machine. */
  private static final int LEAST_SECONDS_ALLOWED = 30;

  /** Making the scratch cluster, the statements, and their overtime. */
  private static final int TIMES_ALLOWED = 3;

  private static final Duration CLOSE_WAIT = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(50);

  private final ClusterDirectory real;
  private final Stage stage;
  private final NodeDescription part;
  private final Path log;
  private final int seconds;

  /** How many nodes are likely to be starting here. */
  private final long company;

  private @Nullable Process director;
  private @Nullable Node playing;

  private Rehearsal(
      ClusterDirectory real, Stage stage, NodeDescription self, int seconds, long company)
      throws IOException {
    this.company = company;
    this.real = real;
    this.stage = stage;
    this.seconds = seconds;
    stage.ports().prefer(SparePorts.leftOver(self, real.description()));
    part = stage.part(self.memberRole(), self.memoryMb());
    log = stage.root().resolve("log");
  }

  /** Returns once the node has rehearsed, or the cluster cannot do without it. */
  public static void attend(ClusterDirectory directory, NodeDescription self) {
    String given = System.getenv(SECONDS);
    if (given != null && !given.matches("[1-5]?[0-9]")) {
      throw new IllegalArgumentException(SECONDS + " must be from 0 to 59, not \"" + given + '"');
    }
    Optional<Integer> seconds = Optional.ofNullable(given).map(Integer::valueOf);
    if (!rehearses(self) || seconds.orElse(1) == 0) {
      return;
    }
    long start = System.nanoTime();
    try (Demand demand = new Demand(directory.description(), self);
        Stage stage = new Stage(directory.runDirectory().resolve("rehearsal"))) {
      int usual = demand.hasPeers() ? SECONDS_BESIDE_PEERS : SECONDS_WHEN_ALL_ARE_COLD;
      long company =
          demand.hasPeers()
              ? 1
              : new LocalCluster(directory).nodes().stream().filter(Rehearsal::rehearses).count();
      String outcome =
          new Rehearsal(directory, stage, self, seconds.orElse(usual), company)
              .offTheRecord(demand);
      LOG.info("{}, after {} ms", outcome, (System.nanoTime() - start) / 1_000_000);
    } catch (IOException | IllegalStateException | IllegalArgumentException e) {
      LOG.warn("could not rehearse, so this node starts slowly: {}", e.toString());
    }
  }

  private static boolean rehearses(NodeDescription node) {
    return ROLES.contains(node.memberRole()) && node.engine() == null;
  }

  /** What the scratch node logs would mislead whoever reads the real one's log. */
  private String offTheRecord(Demand demand) throws IOException {
    PrintStream nodeLog = System.err;
    try (FileChannel hostFile = stage.openHostFile();
        PrintStream stageLog =
            new PrintStream(new FileOutputStream(log.toFile(), true), true, UTF_8)) {
      System.setErr(stageLog);
      try {
        return takePart(hostFile, demand);
      } finally {
        leave();
      }
    } finally {
      System.setErr(nodeLog);
    }
  }

  private String takePart(FileChannel hostFile, Demand demand) throws IOException {
    stage.signUp(part);
    Deadline deadline =
        Deadline.after(
            Duration.ofSeconds(Math.max(LEAST_SECONDS_ALLOWED, TIMES_ALLOWED * seconds)));
    while (!deadline.passed()) {
      if (demand.isUrgent()) {
        return "left the rehearsal, since the cluster needs this node";
      }
      if (director != null && !director.isAlive()) {
        return director.exitValue() == 0
            ? "rehearsed"
            : "the rehearsal failed, as " + log + " says";
      }
      boolean noHost = director == null && hostFile.tryLock() != null;
      if (playing != null && (noHost || !stage.scratch().exists())) {
        return "rehearsed";
      }
      if (noHost) {
        host();
      } else if (playing == null && stage.has(part)) {
        play();
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return "left the rehearsal, which took too long";
  }

  private void host() throws IOException {
    stage.clear();
    stage.scratch().borrowTls(real);
    stage.expect(company);
    stage.ports().savePreferred();
    Files.write(log, new byte[0]);
    director =
        new ProcessBuilder(NodeLauncher.director(stage.root(), seconds))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
  }

  private void play() throws IOException {
    Node node = new Node(stage.scratch(), part.name(), transport -> transport);
    playing = node;
    Thread.ofPlatform()
        .name("rehearsal")
        .daemon()
        .start(() -> {
          try {
            node.start();
          } catch (IOException | RuntimeException e) {
            LOG.debug("{} did not start", part.name(), e);
          }
        });
  }

  private void leave() throws IOException {
    if (playing != null) {
      Thread closing = Thread.ofPlatform().name("rehearsal").daemon().start(playing::abandon);
      for (Deadline wait = Deadline.after(CLOSE_WAIT); closing.isAlive() && !wait.passed(); ) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
    if (director != null) {
      director.destroyForcibly().onExit().join();
      stage.clear();
    }
  }
}
