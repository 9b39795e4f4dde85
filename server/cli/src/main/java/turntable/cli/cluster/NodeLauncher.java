package turntable.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.stream.Stream;
import turntable.net.Cores;

/** The command line of a node's process. */
public final class NodeLauncher {
  private static final long THREADS_PER_CORE = 3;
  private static final int DIRECTOR_MB = 384;

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          // Scans' extra threads, upkeep and the compilers yield the processors to short
          // statements.
          "-XX:ThreadPriorityPolicy=1",
          "-XX:JavaPriority1_To_OSPriority=10",
          "-XX:CompilerThreadPriority=5",
          // The rewrite of a statement at the limit of nesting is up to three times as deep, and
          // routines must nest as deep as PostgreSQL's. A stack takes memory only as it is used.
          "-Xss16m",
          "--enable-native-access=ALL-UNNAMED",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-opens=java.base/java.time.zone=ALL-UNNAMED",
          "-Dio.netty.leakDetection.level=disabled");

  /** Spark reaches into the JDK and the layout of arrays, and its tasks recurse over deep plans. */
  private static final List<String> INSTALLED_ENGINE =
      List.of(
          "-XX:-UseCompactObjectHeaders",
          "-Xss16m",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED",
          "--add-opens=java.base/sun.util.calendar=ALL-UNNAMED");

  /**
   * Where nodes outnumber the cores, their compilers would take most of the machine for minutes.
   * With less inlining they need under half the time. See journal/decisions/rehearsals.md.
   */
  private static final List<String> SPARING_COMPILER =
      List.of("-XX:InlineSmallCode=700", "-XX:FreqInlineSize=100", "-XX:MaxInlineLevel=8");

  private NodeLauncher() {}

  private static List<String> jvmOptions(
      NodeDescription node, int nodesHere, boolean wholeHeap, Collector collector) {
    return Stream.of(
            List.of("-Xmx" + node.memoryMb() + "m", "-D" + Cores.NODES_HERE + "=" + nodesHere),
            node.engine() != null || SparkNodes.isOne(node)
                ? List.of("-XX:+UseG1GC")
                : collector.options(node.memoryMb(), wholeHeap),
            JVM_OPTIONS,
            node.engine() == null && !SparkNodes.isOne(node)
                ? CodeCache.of(collector, node.memoryMb()).options()
                : INSTALLED_ENGINE)
        .flatMap(List::stream)
        .toList();
  }

  public static List<String> command(
      ClusterDirectory directory, NodeDescription node, int nodesHere) {
    return command(directory, node, nodesHere, nodesHere == 1);
  }

  /** For a process that starts beside the one that it replaces. */
  static List<String> ofSuccessor(ClusterDirectory directory, NodeDescription node, int nodesHere) {
    return command(directory, node, nodesHere, nodesHere == 1 && availableMb() > node.memoryMb());
  }

  /** The memory that Linux could give a new process. */
  public static long availableMb() {
    try (Stream<String> lines = Files.lines(Path.of("/proc/meminfo"))) {
      return lines
          .filter(line -> line.startsWith("MemAvailable:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> command(
      ClusterDirectory directory, NodeDescription node, int nodesHere, boolean wholeHeap) {
    List<String> command = new ArrayList<>();
    int cores = Runtime.getRuntime().availableProcessors();
    List<String> given =
        new Scanner(System.getenv().getOrDefault("TURNTABLE_JAVA_OPTIONS", "")).tokens().toList();
    command.addAll(
        jvmOptions(
            node,
            nodesHere,
            wholeHeap,
            Collector.choose(node.memoryMb(), nodesHere, cores, given)));
    // With a thread for every core, idle ones wake each other, and one node's collector stops its
    // neighbours.
    int threads = Math.clamp(THREADS_PER_CORE * cores / nodesHere, Math.min(2, cores), cores);
    command.add("-Djdk.virtualThreadScheduler.parallelism=" + threads);
    command.add("-XX:ParallelGCThreads=" + threads);
    if (nodesHere > cores) {
      command.addAll(SPARING_COMPILER);
    }
    command.addAll(given);
    return Stream.concat(
            SparkNodes.commandPrefix(directory, node).stream(),
            java(command, "run", node.name(), directory.root()).stream())
        .toList();
  }

  /**
   * A rehearsal's director lives for seconds, and leaves the processors to the nodes' compilers.
   */
  public static List<String> director(Path stage, int seconds) {
    return director(
        Collector.FRUGAL.options(DIRECTOR_MB, false), CodeCache.NARROW.options(), stage, seconds);
  }

  /** A director that leaves a cache at {@code output}. */
  public static List<String> trainer(CodeCache cache, Path output, Path stage, int seconds) {
    return director(List.of(), cache.optionsToMake(output), stage, seconds);
  }

  private static List<String> director(
      List<String> collector, List<String> cache, Path stage, int seconds) {
    return java(
        Stream.of(List.of("-Xmx" + DIRECTOR_MB + "m"), JVM_OPTIONS, collector, cache)
            .flatMap(List::stream)
            .toList(),
        "direct",
        String.valueOf(seconds),
        stage);
  }

  private static List<String> java(
      List<String> options, String verb, String argument, Path directory) {
    String classPath =
        System.getProperty("turntable.product.path", System.getProperty("java.class.path"));
    return Stream.of(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()),
            options,
            List.of("-cp", classPath, "turntable.cli.Main"),
            List.of("node", verb, argument, "--dir", directory.toString()))
        .flatMap(List::stream)
        .toList();
  }
}
