package turntable.bench.faults.inject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import turntable.client.Endpoint;

/** A new local cluster, handled as an operator would: through the turntable command and signals. */
public final class Cluster implements AutoCloseable {
  private static final int COMMAND_MINUTES = 4;
  private static final int STOP_SECONDS = 30;
  private static final double STOPPED_SHARE = 0.875;
  private static final Pattern EXPORT = Pattern.compile("export (\\w+)='(.*)'");

  record Result(boolean succeeded, String output, String errors) {
    String checked() {
      if (!succeeded) {
        throw new IllegalStateException((output + errors).strip());
      }
      return output;
    }
  }

  private final ObjectMapper json = new ObjectMapper();
  private final Forwarders forwarders = new Forwarders();
  private final Set<String> frozen = ConcurrentHashMap.newKeySet();
  private final Map<Site, Volume> volumes = new ConcurrentHashMap<>();
  private final Path directory;
  private final int port;
  private final List<Site> sites;

  /** For {@code up}, which then leaves out the blob nodes. */
  private final List<String> s3Options;

  private volatile JsonNode status = json.missingNode();
  private boolean closed;

  /** Its disks will be wiped and damaged, so the directory must hold nothing yet. */
  public Cluster(Path directory, int port, int relays, boolean forwarded, List<String> s3Options)
      throws IOException {
    try (Stream<Path> present = Files.list(Files.createDirectories(directory))) {
      if (present.findAny().isPresent()) {
        throw new IllegalArgumentException(
            directory
                + " is not empty; this command destroys data, so it uses only a cluster of its own");
      }
    }
    this.directory = directory;
    this.port = port;
    this.sites = Site.layOut(port, relays, forwarded);
    this.s3Options = s3Options;
  }

  public void create() throws IOException {
    Path description = directory.resolve("layout.json");
    json.writeValue(
        description.toFile(),
        Map.of(
            "format",
            1,
            "database",
            "turntable",
            "administrator",
            "admin",
            "endpoint_port",
            port,
            "console_port",
            port + 1,
            "nodes",
            sites.stream().map(Site::description).toList()));
    openForwarders();
    turntable(
            Stream.concat(
                    Stream.of("up", "--detach", "--description", description.toString()),
                    s3Options.stream())
                .toArray(String[]::new))
        .checked();
  }

  /** Gives each node that keeps data a file system of its own. */
  public void moveToVolumes() throws IOException {
    refresh();
    end(sites, "KILL");
    for (Site site : sites) {
      if (site.role().equals("catalog") || site.role().equals("blob")) {
        volumes.put(site, new Volume(directory.resolve("volumes").resolve(site.name()), this::run));
        volumeOf(site).takeIn(dataOf(site));
      }
    }
    start(sites);
  }

  Volume volumeOf(Site site) {
    return Objects.requireNonNull(volumes.get(site));
  }

  /** Whether its process runs, as that of a blob node does while it refills. */
  boolean isUp(Site site) {
    return statusOf(site).path("pid").isNumber();
  }

  public Endpoint endpoint() throws IOException {
    return Endpoint.fromEnvironment(
            EXPORT
                .matcher(Files.readString(directory.resolve("env")))
                .results()
                .collect(Collectors.toMap(export -> export.group(1), export -> export.group(2))))
        .at(Site.sqlAddresses(sites));
  }

  /** How many commits the catalog has rejected, by reason. */
  public String rejections() throws IOException {
    refresh();
    return status.path("catalog").path("rejections").toString();
  }

  List<Site> sites() {
    return sites.stream()
        .filter(site -> s3Options.isEmpty() || !site.role().equals("blob"))
        .toList();
  }

  Forwarders forwarders() {
    return forwarders;
  }

  void refresh() throws IOException {
    status = json.readTree(turntable("status", "--json").checked());
  }

  /** The node's part of the status, as of the last refresh. */
  JsonNode statusOf(Site site) {
    return status
        .path("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(site.name()))
        .findFirst()
        .orElseThrow();
  }

  Path dataOf(Site site) {
    return Path.of(statusOf(site).path("data_dir").asText());
  }

  private List<String> pids(List<Site> nodes) {
    return nodes.stream()
        .map(site -> statusOf(site).path("pid"))
        .filter(JsonNode::isNumber)
        .map(JsonNode::asText)
        .toList();
  }

  /** Sends KILL or TERM, and returns when the nodes are gone. */
  void end(List<Site> nodes, String signal) throws IOException {
    nodes.forEach(site -> forwarders.shut(site.advertised()));
    signal(signal, pids(nodes));
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(STOP_SECONDS);
    for (refresh(); !pids(nodes).isEmpty(); refresh()) {
      if (System.nanoTime() - deadline > 0) {
        throw new IllegalStateException("SIG" + signal + " did not stop " + nodes);
      }
    }
  }

  void freeze(List<Site> nodes) throws IOException {
    frozen.addAll(pids(nodes));
    signal("STOP", pids(nodes));
  }

  /** Lets the nodes run for only a part of each period. */
  void stutter(List<Site> nodes, Duration period, Duration length) throws IOException {
    frozen.addAll(pids(nodes));
    double seconds = period.toMillis() / 1e3;
    // One shell keeps the beat better than a process for each signal would.
    String script =
        "for _ in $(seq %d); do kill -s STOP \"$@\"; sleep %s; kill -s CONT \"$@\"; sleep %s; done"
            .formatted(
                length.dividedBy(period), seconds * STOPPED_SHARE, seconds * (1 - STOPPED_SHARE));
    run(Stream.concat(Stream.of("sh", "-c", script, "sh"), pids(nodes).stream()).toList())
        .checked();
    thaw();
  }

  void thaw() throws IOException {
    List<String> pids = List.copyOf(frozen);
    frozen.clear();
    signal("CONT", pids);
  }

  synchronized void start(List<Site> nodes) throws IOException {
    if (closed) {
      throw new IllegalStateException("the run was stopped");
    }
    openForwarders();
    (nodes.size() == 1
            ? turntable("node", "start", nodes.getFirst().name())
            : turntable("up", "--detach"))
        .checked();
  }

  private void openForwarders() throws IOException {
    for (Site site : sites()) {
      if (site.forwarded()) {
        forwarders.open(site.advertised(), site.listening());
      }
    }
  }

  private void signal(String signal, List<String> pids) throws IOException {
    if (!pids.isEmpty()) {
      run(Stream.concat(Stream.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal), pids.stream())
              .toList())
          .checked();
    }
  }

  Result turntable(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("turntable.product.path", System.getProperty("java.class.path")),
                "turntable.cli.Main"));
    Optional.ofNullable(System.getProperty("turntable.caches"))
        .ifPresent(caches -> command.add(1, "-Dturntable.caches=" + caches));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", directory.toString()));
    return run(command);
  }

  private Result run(List<String> command) throws IOException {
    Path output = Files.createTempFile(directory, "command", ".out");
    Path errors = Files.createTempFile(directory, "command", ".err");
    Process process =
        new ProcessBuilder(command)
            .redirectError(errors.toFile())
            .redirectOutput(output.toFile())
            .start();
    try {
      return new Result(
          process.waitFor(COMMAND_MINUTES, TimeUnit.MINUTES) && process.exitValue() == 0,
          Files.readString(output),
          Files.readString(errors));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted", e);
    } finally {
      process.destroyForcibly();
      Files.delete(output);
      Files.delete(errors);
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (forwarders) {
      forwarders.heal();
      try {
        thaw();
      } finally {
        turntable("down");
        for (Volume volume : volumes.values()) {
          volume.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
