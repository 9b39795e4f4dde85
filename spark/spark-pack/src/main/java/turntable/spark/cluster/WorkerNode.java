package turntable.spark.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.deploy.worker.Worker;
import org.apache.spark.rpc.RpcEnv;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;
import turntable.catalog.api.Member;
import turntable.engine.batch.SparkRoles;
import turntable.net.Deadline;

/**
 * Runs a Spark worker for whichever batch node is up. Left to itself, a worker would take a minute
 * to find a restarted master, and would end its process after a longer outage.
 */
final class WorkerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);
  private static final Duration POLL = Duration.ofMillis(200);

  /** By then the jobs of a silent batch node have been given up. */
  private static final Duration LONGEST_ABSENCE = Duration.ofMinutes(2);

  private final SparkRoles.Host host;
  private final SparkSettings settings;
  private final int cores;
  private final int executorMb;
  private final Path work;

  // Guarded by this.
  private @Nullable RpcEnv worker;
  private @Nullable Member served;
  private Deadline forgetAt = Deadline.after(LONGEST_ABSENCE);
  private boolean closed;

  WorkerNode(SparkRoles.Host host, int cores, int executorMb) {
    this.host = host;
    this.cores = cores;
    this.executorMb = executorMb;
    settings = new SparkSettings(host);
    work = host.scratch().resolve("work");
    try {
      layOutHome();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Thread.ofPlatform()
        .daemon()
        .name("spark-worker")
        .start(() -> {
          while (follow()) {
            LockSupport.parkNanos(POLL.toNanos());
          }
        });
  }

  /** Makes the data directory look like an installed Spark, from which executors are launched. */
  private void layOutHome() throws IOException {
    Path jars = host.scratch().resolve("jars");
    FileUtils.deleteQuietly(jars.toFile());
    Files.createDirectories(jars);
    Path pack = SparkSettings.packJar();
    try (Stream<Path> ofSpark = Files.list(pack.getParent())) {
      Stream<Path> logging =
          host.jars().stream().filter(jar -> jar.getFileName().toString().startsWith("slf4j-"));
      for (Path jar : Stream.concat(ofSpark.filter(jar -> !jar.equals(pack)), logging).toList()) {
        Files.createSymbolicLink(jars.resolve(jar.getFileName()), jar);
      }
    }
    Files.write(
        Files.createDirectories(host.scratch().resolve("conf")).resolve("java-opts"),
        List.of(
            "-Dspark.blockManager.port=" + settings.port(SparkSettings.EXECUTOR_BLOCKS_PORT),
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "-XX:ActiveProcessorCount=" + cores,
            "-XX:+UseParallelGC"));
  }

  /** Returns whether to go on. */
  private synchronized boolean follow() {
    if (closed) {
      return false;
    }
    List<Member> batchNodes = host.catalog().fleet().withRole(Member.Role.BATCH);
    if (batchNodes.isEmpty()) {
      if (forgetAt.passed()) {
        stop();
      }
      return true;
    }
    forgetAt = Deadline.after(LONGEST_ABSENCE);
    if (!batchNodes.getLast().equals(served)) {
      stop();
      start(batchNodes.getLast());
    }
    return true;
  }

  private void start(Member batchNode) {
    FileUtils.deleteQuietly(work.toFile());
    try {
      worker =
          Worker.startRpcEnvAndEndpoint(
              host.self().address().host(),
              settings.port(SparkSettings.WORKER_PORT),
              settings.port(SparkSettings.WORKER_PAGES_PORT),
              cores,
              executorMb,
              new String[] {SparkSettings.masterOf(batchNode)},
              work.toString(),
              Option.empty(),
              settings.ofDaemon(),
              Option.empty());
      served = batchNode;
    } catch (Exception e) { // Scala does not declare that the port may be taken.
      LOG.warn("could not start Spark's worker: {}", e.toString());
    }
  }

  private void stop() {
    if (worker != null) {
      worker.shutdown();
      worker.awaitTermination();
    }
    worker = null;
    served = null;
  }

  @Override
  public synchronized void close() {
    closed = true;
    stop();
    // An executor that is still on its way out would pass for that of this node's successor.
    ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
  }
}
