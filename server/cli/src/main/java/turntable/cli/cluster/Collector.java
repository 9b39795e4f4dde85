package turntable.cli.cluster;

import java.util.List;

/** The garbage collector of a node, and the JVM options that set it up. */
enum Collector {
  /** Its pauses are well under a millisecond, but it needs a spare core and room to work in. */
  CONCURRENT,

  /** It pauses for 10 to 40 ms, and does the least work in all. */
  RARE_PAUSES,

  /**
   * Where many nodes share a core, their optimising compilers and concurrent collectors would take
   * all of it.
   */
  FRUGAL,

  /** Whoever starts the node has named one. */
  GIVEN;

  private static final int CROWDED_NODES_PER_CORE = 3;
  private static final int CORES_FOR_CONCURRENT = 2;

  /** References are twice as wide there, which a node at its least heap has no room for. */
  private static final int LEAST_CONCURRENT_MB = 1_400;

  private static final int MOST_TOUCHED_MB = 4_096;

  /** With a large young generation, pauses stay under a hundredth of the time. */
  private static final int MOST_YOUNG_MB = 1_024;

  static Collector choose(int heapMb, int nodesHere, int cores, List<String> givenOptions) {
    if (givenOptions.contains("-XX:+UseG1GC")) {
      return RARE_PAUSES;
    }
    if (givenOptions.contains("-XX:+UseZGC")) {
      return CONCURRENT;
    }
    if (givenOptions.stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      return GIVEN;
    }
    if (nodesHere >= CROWDED_NODES_PER_CORE * cores) {
      return FRUGAL;
    }
    return cores >= CORES_FOR_CONCURRENT * nodesHere && heapMb >= LEAST_CONCURRENT_MB
        ? CONCURRENT
        : RARE_PAUSES;
  }

  /** A node that is {@code alone} on its machine has no neighbour to leave memory to. */
  List<String> options(int heapMb, boolean alone) {
    return switch (this) {
      case CONCURRENT -> {
        // HeapGrowth makes the pages within the soft limit, and raises it.
        int first = alone ? heapMb : Math.min(MOST_TOUCHED_MB, heapMb / 3);
        yield List.of(
            "-XX:+UseZGC",
            "-Xms32m",
            "-XX:SoftMaxHeapSize=" + first + "m",
            "-XX:-ZUncommit",
            // For compiled code. The JVM would warn that it cannot get them for the heap.
            "-XX:+UseTransparentHugePages",
            "-Xlog:pagesize=error",
            // Such a node has a core to compile on. At a hundred writes a second, their code would
            // otherwise stay slow for minutes.
            "-XX:CompileThresholdScaling=0.3",
            // Under root, its threads would otherwise go before statements.
            "-XX:JavaPriority9_To_OSPriority=0");
      }
      case RARE_PAUSES ->
          List.of(
              "-XX:+UseG1GC",
              // In a virtual machine they save about a quarter of the time.
              "-XX:+UseTransparentHugePages",
              "-Xmn" + Math.min(MOST_YOUNG_MB, heapMb / 4) + "m",
              "-XX:MaxGCPauseMillis=20",
              // What outlives two collections is in a cache.
              "-XX:MaxTenuringThreshold=1");
      case FRUGAL ->
          List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=128m");
      case GIVEN -> List.of();
    };
  }
}
