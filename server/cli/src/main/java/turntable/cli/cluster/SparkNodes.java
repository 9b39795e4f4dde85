package turntable.cli.cluster;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobNode;
import turntable.blob.BlobStore;
import turntable.blob.Guests;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.catalog.api.Member.Role;
import turntable.engine.batch.SparkRoles;
import turntable.engine.run.BatchStart;
import turntable.kernel.Resources;
import turntable.net.Address;
import turntable.net.Credentials;
import turntable.net.Network;
import turntable.net.Secrets;
import turntable.net.Transport;
import turntable.table.Tables;

/** Wires a node's part in the Spark cluster. */
public record SparkNodes(
    ClusterDirectory directory,
    ClusterDescription cluster,
    NodeDescription self,
    Consumer<AutoCloseable> own) {
  static final String ENGINE = "spark";

  /** The operator's settings for Spark, in the form of spark-defaults.conf. */
  static final String SETTINGS = "spark.conf";

  static final int LEAST_MB = 1024;

  /** More of the answers than this go to disk. */
  private static final long ANSWER_BYTES = 16 << 20;

  public static boolean isOne(NodeDescription node) {
    return node.memberRole() == Role.BATCH || node.memberRole() == Role.SPARK_WORKER;
  }

  static boolean areIn(ClusterDescription cluster) {
    return !cluster.withRole(Role.BATCH).isEmpty();
  }

  /** How many ports a node takes from its own on, in a cluster that has a batch node. */
  static int portsOf(Role role) {
    return switch (role) {
      case BATCH -> SparkRoles.BATCH_PORTS;
      case SPARK_WORKER -> SparkRoles.WORKER_PORTS;
      case BLOB -> 2;
      default -> 1;
    };
  }

  static void validate(List<NodeDescription> nodes) {
    if (nodes.stream().noneMatch(SparkNodes::isOne)) {
      return;
    }
    if (nodes.stream().filter(node -> node.memberRole() == Role.BATCH).count() != 1) {
      throw new IllegalArgumentException("a Spark cluster needs exactly one batch node");
    }
    Set<Address> taken = new HashSet<>();
    for (NodeDescription node : nodes) {
      if (isOne(node) && (node.memoryMb() < LEAST_MB || node.address().port() != node.port())) {
        throw new IllegalArgumentException(
            node.name()
                + " needs a memory_mb of at least "
                + LEAST_MB
                + ", and cannot advertise another port");
      }
      for (int i = 0; i < portsOf(node.memberRole()); i++) {
        if (!taken.add(new Address(node.machine(), node.address().port() + i))) {
          throw new IllegalArgumentException(
              "%s needs a port that another node has; from its own on, a batch node takes %d, a spark-worker %d and a blob node 2"
                  .formatted(node.name(), SparkRoles.BATCH_PORTS, SparkRoles.WORKER_PORTS));
        }
      }
    }
  }

  /** What goes before java on the command line. Spark takes these only from its environment. */
  static List<String> commandPrefix(ClusterDirectory directory, NodeDescription node) {
    if (!isOne(node)) {
      return List.of();
    }
    try {
      return List.of(
          "/usr/bin/env",
          // Otherwise its pages would listen on every address.
          "SPARK_LOCAL_IP=" + node.host(),
          "SPARK_LOCAL_HOSTNAME=" + node.machine(),
          "SPARK_HOME=" + directory.dataDirectory(node),
          "SPARK_SCALA_VERSION=2.13",
          "JAVA_HOME=" + System.getProperty("java.home"),
          // Executors inherit the environment.
          S3KeyFile.ID_VARIABLE + "=",
          S3KeyFile.SECRET_VARIABLE + "=");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For an engine node. Null if there is no Spark cluster. */
  @Nullable Resources roomForAnswers() throws IOException {
    return areIn(cluster) ? new Resources(ANSWER_BYTES, directory.dataDirectory(self), 0) : null;
  }

  void admitExecutors(BlobNode node) throws IOException {
    if (areIn(cluster)) {
      Guests.admit(openDoor(), node, directory.credentials().secret());
    }
  }

  /** Returns whether this start is planned. After a failure, no new statement may wait for it. */
  private boolean noteRunning() throws IOException {
    Path note = directory.dataDirectory(self).resolve("running");
    boolean planned = !Files.exists(note);
    Files.write(note, new byte[0]);
    own.accept(() -> Files.deleteIfExists(note));
    return planned;
  }

  void startBatchNode(
      Member member, Transport transport, Catalog catalog, BlobStore store, Tables tables)
      throws IOException {
    boolean planned = noteRunning();
    if (planned) {
      BatchStart.announce(transport, catalog, member);
    } else {
      BatchStart.announceRecovery(transport, catalog, member);
    }
    int executorMb =
        cluster.withRole(Role.SPARK_WORKER).stream()
            .mapToInt(NodeDescription::memoryMb)
            .min()
            .orElse(0);
    SparkRoles.Host host = host(member, catalog);
    if ((executorMb == 0) != host.settings().containsKey("spark.master")) {
      throw new IllegalArgumentException(
          "a batch node needs either spark-worker nodes, or a spark.master in "
              + directory.root().resolve(SETTINGS));
    }
    SparkRoles.Batch batch =
        new SparkRoles.Batch(
            transport,
            openDoor(),
            doorSecret(),
            cluster.needsTls() ? directory.read(ClusterDirectory.AUTHORITY) : null,
            tables,
            store,
            executorMb,
            planned);
    own.accept(
        InstalledEngines.start(ENGINE, SparkRoles.class, roles -> roles.batchNode(host, batch)));
    catalog.join(member, () -> Long.MAX_VALUE);
  }

  /** The workers on one machine share its cores. */
  void startWorker(Member member, Transport transport, Catalog catalog) throws IOException {
    if (noteRunning()) {
      BatchStart.announceWorker(transport, catalog);
    }
    long here =
        cluster.withRole(Role.SPARK_WORKER).stream()
            .filter(node -> node.machine().equals(self.machine()))
            .count();
    int cores = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), (int) here);
    SparkRoles.Host host = host(member, catalog);
    own.accept(
        InstalledEngines.start(
            ENGINE, SparkRoles.class, roles -> roles.worker(host, cores, self.memoryMb())));
    catalog.join(member, () -> Long.MAX_VALUE);
  }

  private byte[] doorSecret() throws IOException {
    return Secrets.derive(directory.credentials().secret(), "doors");
  }

  /** A port for executors, which have neither the cluster's secret nor a certificate. */
  private Network openDoor() throws IOException {
    SslContext tls =
        cluster.needsTls()
            ? SslContextBuilder.forServer(
                    directory.certificate().toFile(), directory.privateKey().toFile())
                .build()
            : null;
    Network door =
        new Network(
            Guests.doorOf(self.listenAddress()),
            new Credentials(doorSecret(), tls == null ? null : new Credentials.Tls(tls, tls)));
    own.accept(door);
    return door;
  }

  private SparkRoles.Host host(Member member, Catalog catalog) throws IOException {
    return new SparkRoles.Host(
        member,
        self.host(),
        catalog,
        directory.dataDirectory(self),
        directory.credentials().secret(),
        cluster.needsTls(),
        directory.has(SETTINGS) ? parseSettings(directory.read(SETTINGS)) : Map.of(),
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getProperty("java.class.path"))
            .filter(entry -> entry.endsWith(".jar"))
            .map(jar -> Path.of(jar).toAbsolutePath())
            .toList());
  }

  static Map<String, String> parseSettings(String text) throws IOException {
    Properties settings = new Properties();
    settings.load(new StringReader(text));
    return settings.stringPropertyNames().stream()
        .collect(
            Collectors.toUnmodifiableMap(name -> name, name -> settings.getProperty(name).strip()));
  }
}
