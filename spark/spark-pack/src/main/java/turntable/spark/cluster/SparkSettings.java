package turntable.spark.cluster;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.network.util.JavaUtils;
import turntable.catalog.api.Member;
import turntable.engine.batch.SparkRoles;
import turntable.engine.run.BatchStart;
import turntable.engineapi.Builds;
import turntable.net.Secrets;

/**
 * Where the cluster's processes listen, and whom they trust. By default Spark opens its pages and a
 * port for submitting programs to the whole network, with no secret.
 */
record SparkSettings(SparkRoles.Host host) {
  // After the batch node's own port and its door.
  static final int DRIVER_PORT = 2;
  static final int DRIVER_BLOCKS_PORT = 3;
  static final int MASTER_PORT = 4;
  static final int MASTER_PAGES_PORT = 5;

  // After a worker node's own port.
  static final int WORKER_PORT = 1;
  static final int WORKER_PAGES_PORT = 2;
  static final int EXECUTOR_BLOCKS_PORT = 3;

  /** A frozen executor holds up its tasks, and those that read from it, for this long. */
  private static final String LONGEST_SILENCE = "7s";

  private static final String SILENCE = "spark.storage.blockManagerHeartbeatTimeoutMs";
  private static final String MASTER = "spark.master";
  private static final String EXECUTOR_OPTIONS = "spark.executor.extraJavaOptions";

  /** The pack and the table format need these, and tasks recurse over deep plans. */
  private static final String OWN_EXECUTOR_OPTIONS =
      "-Xss16m -XX:-UsePerfData --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow"
          + " --add-opens=java.base/java.time.zone=ALL-UNNAMED ";

  int port(int offset) {
    return host.self().address().port() + offset;
  }

  boolean hasOutsideMaster() {
    return host.settings().containsKey(MASTER);
  }

  Duration longestSilence() {
    return Duration.ofMillis(
        JavaUtils.timeStringAsMs(host.settings().getOrDefault(SILENCE, LONGEST_SILENCE)));
  }

  /** With no executor. It ends those that are starting, and only an outside master can restart. */
  Duration registersAgainAfter() {
    return hasOutsideMaster() ? BatchStart.LONGEST : BatchStart.SLOWEST;
  }

  /** One for each worker that is up, unless the operator has limited them. */
  int executorsDue() {
    return host.settings().containsKey("spark.cores.max")
        ? 1
        : Math.max(1, host.catalog().fleet().withRole(Member.Role.SPARK_WORKER).size());
  }

  static String masterOf(Member batchNode) {
    return "spark://"
        + batchNode.address().host()
        + ":"
        + (batchNode.address().port() + MASTER_PORT);
  }

  private String secret(String purpose) {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Secrets.derive(host.secret(), purpose));
  }

  private Map<String, String> shared() {
    Map<String, String> settings = new HashMap<>();
    settings.put("spark.authenticate", "true");
    settings.put("spark.network.crypto.enabled", Boolean.toString(host.encrypted()));
    settings.put("spark.network.timeout", "30s");
    settings.put("spark.executor.heartbeatInterval", "1s");
    if (!hasOutsideMaster()) {
      settings.put("spark.authenticate.secret", secret("spark"));
      settings.put("spark.network.crypto.cipher", "AES/GCM/NoPadding");
      settings.put("spark.network.crypto.authEngineVersion", "2");
      settings.put("spark.network.crypto.saslFallback", Boolean.toString(!host.encrypted()));
      // A taken port is an error, where Spark would try the next ones.
      settings.put("spark.port.maxRetries", "0");
    }
    return settings;
  }

  /** For the master and the workers. Their pages cannot be turned off, so they are locked. */
  SparkConf ofDaemon() {
    SparkConf conf = new SparkConf(false);
    shared().forEach(conf::set);
    return conf.set("spark.master.rest.enabled", "false")
        .set("spark.ui.killEnabled", "false")
        .set("spark.ui.filters", "org.apache.spark.ui.JWSFilter")
        .set("spark.org.apache.spark.ui.JWSFilter.param.secretKey", secret("spark pages"))
        .set("spark.deploy.maxExecutorRetries", "-1")
        .set("spark.local.dir", host.scratch().resolve("work/local").toString());
  }

  Map<String, String> ofDriver(int executorMb) {
    Map<String, String> settings = shared();
    if (!hasOutsideMaster()) {
      settings.put(MASTER, masterOf(host.self()));
      settings.put("spark.executor.memory", executorMb + "m");
      settings.put("spark.executor.logs.rolling.strategy", "size");
      settings.put("spark.executor.logs.rolling.maxRetainedFiles", "4");
    }
    // A cancelled task that is deep in a join notices nothing, so its executor is replaced.
    settings.put("spark.task.reaper.enabled", "true");
    settings.put("spark.task.reaper.threadDump", "false");
    settings.put("spark.task.reaper.pollingInterval", "5s");
    settings.put("spark.task.reaper.killTimeout", "15s");
    // A task that fetches from a frozen executor fails, and those rows are computed again.
    settings.put("spark.shuffle.io.maxRetries", "0");
    settings.put("spark.shuffle.io.connectionTimeout", LONGEST_SILENCE);
    settings.put("spark.shuffle.sasl.timeout", LONGEST_SILENCE);
    settings.put("spark.locality.wait", "0");
    settings.put("spark.scheduler.mode", "FAIR");
    settings.putAll(host.settings());
    // Attendance keeps this limit in Spark's place.
    settings.put(SILENCE, "1d");
    settings.put(
        EXECUTOR_OPTIONS, OWN_EXECUTOR_OPTIONS + settings.getOrDefault(EXECUTOR_OPTIONS, ""));
    settings.put("spark.driver.bindAddress", host.host());
    settings.put("spark.driver.host", host.self().address().host());
    settings.put("spark.driver.port", Integer.toString(port(DRIVER_PORT)));
    settings.put("spark.driver.blockManager.port", Integer.toString(port(DRIVER_BLOCKS_PORT)));
    // Executors get the driver's own build, whatever is installed where they run.
    settings.put(
        "spark.jars",
        Stream.concat(Stream.of(packJar()), host.jars().stream())
            .map(jar -> jar.toUri().toString())
            .collect(Collectors.joining(",")));
    return settings;
  }

  /** It lies among Spark's own jars. */
  static Path packJar() {
    try {
      return Path.of(Builds.placeOf(SparkSettings.class));
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }
}
