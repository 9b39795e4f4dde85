package turntable.system;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.FreePorts;

/** A cluster of separate processes, driven by the turntable command as a user would drive it. */
public final class ProcessCluster implements Server {
  /** Where the build has put Spark, if it has. */
  private static final String ENGINES =
      "-Dturntable.engines=" + System.getProperty("turntable.engines", "engines");

  /** A release's {@code turntable} script, whose code caches start each process sooner. */
  private static final @Nullable String LAUNCHER = System.getProperty("turntable.launcher");

  private final @Nullable String launcher;
  private final ClusterDirectory directory;
  private final Map<String, String> variables;

  /** To save time its nodes do not rehearse. */
  public ProcessCluster(Path root, String... sizeOptions) {
    this(root, Map.of(), sizeOptions);
  }

  /** Its commands run with these further {@code variables}. */
  public ProcessCluster(Path root, Map<String, String> variables, String... sizeOptions) {
    this(LAUNCHER, root, variables, sizeOptions);
  }

  private ProcessCluster(
      @Nullable String launcher, Path root, Map<String, String> variables, String... sizeOptions) {
    this.launcher = launcher;
    this.variables = variables;
    directory = new ClusterDirectory(root);
    turntable(
            Stream.concat(
                    Stream.of(
                        "up",
                        "--detach",
                        "--port",
                        String.valueOf(
                            directory.exists()
                                ? EmbeddedCluster.unchecked(directory::description).endpointPort()
                                : FreePorts.block())),
                    Stream.concat(
                        Stream.of(sizeOptions),
                        List.of(sizeOptions).contains("--memory")
                            ? Stream.of()
                            : Stream.of("--memory", "8000")))
                .toArray(String[]::new))
        .checked();
    Fleets.awaitWhole(this, EmbeddedCluster.unchecked(directory::description));
  }

  public static ProcessCluster withoutCodeCaches(Path root, Map<String, String> variables) {
    return new ProcessCluster(null, root, variables);
  }

  public static Map<String, String> rehearsing(int seconds) {
    return Map.of("TURNTABLE_REHEARSAL_SECONDS", String.valueOf(seconds));
  }

  /** The command, without its launcher's build step. */
  public static List<String> command(String... arguments) {
    return Stream.concat(
            Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.time.zone=ALL-UNNAMED",
                ENGINES,
                "-cp",
                System.getProperty("java.class.path"),
                "turntable.demo.Tools"),
            Stream.of(arguments))
        .toList();
  }

  /** The quickest way to start the command, from any working directory. */
  static List<String> launch() {
    return LAUNCHER == null ? command() : List.of(Path.of(LAUNCHER).toAbsolutePath().toString());
  }

  /** Runs a command with this cluster's --dir. */
  public Shell.Result turntable(String... arguments) {
    Map<String, String> all = new HashMap<>(variables);
    String options = "TURNTABLE_JAVA_OPTIONS";
    all.put(
        options,
        all.getOrDefault(options, System.getenv().getOrDefault(options, "")) + " " + ENGINES);
    return Shell.run(all, commandOnThis(arguments));
  }

  private List<String> commandOnThis(String... arguments) {
    return Stream.of(
            launcher == null ? command() : List.of(launcher),
            List.of(arguments),
            List.of("--dir", directory.root().toString()))
        .flatMap(List::stream)
        .toList();
  }

  public JsonNode status() {
    String json = Shell.data(commandOnThis("status", "--json"));
    return EmbeddedCluster.unchecked(() -> ClusterDirectory.JSON.readTree(json));
  }

  /** A node's entry in the status. */
  public JsonNode node(String name) {
    return status()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Sends a signal, such as KILL, STOP or CONT, to the named nodes at once. */
  public void signal(String signal, String... names) {
    Stream<String> pids =
        status()
            .get("nodes")
            .valueStream()
            .filter(node -> List.of(names).contains(node.get("name").asText()))
            .map(node -> node.get("pid").asText());
    Shell.run(
            Map.of(),
            Stream.concat(Stream.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal), pids).toList())
        .checked();
  }

  @Override
  public Map<String, String> environment() {
    return EmbeddedCluster.unchecked(directory::environment);
  }

  /** Connects to one proxy, such as proxy-1. */
  public Connection connect(String proxy) throws SQLException {
    return connect(node(proxy).get("sql_port").asInt());
  }

  @Override
  public void close() {
    turntable("down").checked();
  }
}
