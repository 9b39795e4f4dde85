package turntable.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import turntable.catalog.CatalogNode;
import turntable.catalog.api.Member.Role;
import turntable.s3.Bucket;

/** The size of a new cluster on this machine. */
public final class LocalSize {
  private static final String LOOPBACK = "127.0.0.1";

  /** The rest is left for the page cache and for clients. */
  private static final double MEMORY_SHARE = 0.5;

  /** Of the memory, the rest is for compiled code, stacks, the collectors and network buffers. */
  private static final double HEAP_SHARE = 7.0 / 8;

  private static final int LEAST_MB = 256;

  /** For a proxy or a controller: room for the definitions of 40,000 tables, beside its work. */
  private static final int LEAST_MIRROR_MB = 384;

  @Option(names = "--proxies", description = "Proxies in a new cluster.")
  int proxies = 2;

  @Option(names = "--engines-a", description = "Engine A nodes in a new cluster.")
  int enginesA = 2;

  @Option(names = "--engines-b", description = "Engine B nodes in a new cluster.")
  int enginesB = 2;

  @Option(names = "--blobs", description = "Blob nodes in a new cluster.")
  int blobs = 3;

  @Option(names = "--catalogs", description = "Catalog members in a new cluster: 1, 3 or 5.")
  int catalogs = 3;

  /**
   * Relays cut the packets into the catalog's leader from 133,000 to 48,000 a second, at 33,000
   * read points a second. There are none by default, since each request then takes another hop. Add
   * one for every 25 nodes once there are hundreds. See journal/decisions/relays.md.
   */
  @Option(names = "--relays", description = "Relays in a new cluster, which only large ones need.")
  int relays;

  @Option(
      names = "--zones",
      description =
          "Deal a new cluster's nodes out to this many zones, with a second controller if there are several.")
  int zones = 1;

  @Option(
      names = "--memory",
      paramLabel = "MB",
      description = "Memory for all nodes of a new cluster together; 0 for half of this machine's.")
  long memoryMb;

  @Mixin private S3Options s3 = new S3Options();

  @Mixin private SparkOptions spark = new SparkOptions();

  private record Group(Role role, int count, int memoryWeight) {
    int leastMb() {
      if (role == Role.BATCH || role == Role.SPARK_WORKER) {
        return SparkNodes.LEAST_MB;
      }
      return role == Role.CATALOG
          ? CatalogNode.LEAST_HEAP_MB
          : role == Role.PROXY || role == Role.CONTROLLER ? LEAST_MIRROR_MB : LEAST_MB;
    }

    int heapMb(double mbPerWeight) {
      return Math.max(leastMb(), (int) (mbPerWeight * memoryWeight));
    }
  }

  /** What a group gets above its weight, to reach its least, is taken from the others. */
  private static double mbPerWeight(List<Group> groups, double heapsMb) {
    double even = heapsMb / groups.stream().mapToInt(each -> each.count * each.memoryWeight).sum();
    for (Group group : groups) {
      if (group.count > 0 && even * group.memoryWeight < group.leastMb()) {
        List<Group> others = groups.stream().filter(other -> !other.equals(group)).toList();
        double left = heapsMb - (double) group.count * group.leastMb();
        return others.stream().allMatch(other -> other.count == 0) ? 0 : mbPerWeight(others, left);
      }
    }
    return even;
  }

  /** What to tell the user if nodes this many cannot keep to the memory that was asked for. */
  public Optional<String> shortfall(ClusterDescription cluster) {
    long neededMb =
        (long) (cluster.nodes().stream().mapToLong(NodeDescription::memoryMb).sum() / HEAP_SHARE);
    return memoryMb == 0 || neededMb <= memoryMb
        ? Optional.empty()
        : Optional.of(
            "these nodes may use %d MB, which is their least; for less, start fewer of them"
                .formatted(neededMb));
  }

  public SparkOptions spark() {
    return spark;
  }

  public S3Service s3Service() {
    return s3.service();
  }

  /** Null unless the options ask for S3. */
  public @Nullable Bucket bucket() {
    return s3.bucket();
  }

  /**
   * Takes the ports from {@code port} up: the endpoint, the console, the Iceberg catalog, then each
   * node's.
   */
  public ClusterDescription describe(int port) {
    if (proxies < 1
        || blobs < 1
        || relays < 0
        || enginesA < 0
        || enginesB < 0
        || enginesA + enginesB < 1
        || !List.of(1, 3, 5).contains(catalogs)) {
      throw new IllegalArgumentException(
          "a cluster needs a proxy, an engine node, a blob node, and 1, 3 or 5 catalog members");
    }
    if (zones < 1) {
      throw new IllegalArgumentException("--zones must be at least 1");
    }
    boolean withSpark = spark.wanted();
    List<Group> groups =
        List.of(
            new Group(Role.CATALOG, catalogs, 3),
            new Group(Role.BLOB, bucket() == null ? blobs : 0, 2),
            new Group(Role.ENGINE_A, enginesA, 16),
            new Group(Role.ENGINE_B, enginesB, 16),
            new Group(Role.PROXY, proxies, 8),
            new Group(Role.CONTROLLER, Math.min(2, zones), 4),
            new Group(Role.RELAY, relays, 1),
            new Group(Role.BATCH, withSpark ? 1 : 0, 8),
            new Group(Role.SPARK_WORKER, spark.workers, 16));
    double totalMb =
        memoryMb > 0
            ? memoryMb
            : (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
                    >> 20)
                * MEMORY_SHARE;
    double mbPerWeight = mbPerWeight(groups, totalMb * HEAP_SHARE);
    List<NodeDescription> nodes = new ArrayList<>();
    int next = port + 3;
    for (Group group : groups) {
      String role = NodeDescription.roleName(group.role());
      for (int number = 1; number <= group.count(); number++) {
        int sqlPort = group.role() == Role.PROXY ? next++ : 0;
        nodes.add(
            new NodeDescription(
                role + "-" + number,
                role,
                LOOPBACK,
                next++,
                null,
                zones == 1 ? null : "zone-" + (1 + (number - 1) % zones),
                sqlPort,
                null,
                group.heapMb(mbPerWeight),
                null));
        next += withSpark ? SparkNodes.portsOf(group.role()) - 1 : 0;
      }
    }
    return new ClusterDescription(
        ClusterDescription.FORMAT,
        "turntable",
        "admin",
        null,
        port,
        port + 1,
        port + 2,
        bucket(),
        nodes);
  }
}
