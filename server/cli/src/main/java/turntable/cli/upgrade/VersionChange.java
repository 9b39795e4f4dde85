package turntable.cli.upgrade;

import java.io.PrintStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Member;
import turntable.cli.cluster.ClusterDescription;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.net.Versions;

/** Asks every node which versions it knows, and raises the cluster's once all know this build's. */
public final class VersionChange {
  private static final Duration WAIT = Duration.ofSeconds(30);

  private final CatalogClient catalog;
  private final Map<Address, String> names = new LinkedHashMap<>();
  private final Map<Address, Versions> builds;
  private final int inForce;

  public VersionChange(ClusterDescription cluster, Transport transport, CatalogClient catalog) {
    this.catalog = catalog;
    Deadline deadline = Deadline.after(WAIT);
    // The fleet has the nodes that this machine's description lacks.
    do {
      Transport.await(catalog.readPoint(new long[0], deadline));
    } while (catalog.fleet().version() == 0 && !deadline.passed());
    inForce = catalog.edition().newest().version();
    // A node that has been replaced may be on a spare port.
    List<String> present = catalog.fleet().members().stream().map(Member::name).toList();
    cluster.nodes().stream()
        .filter(node -> !present.contains(node.name()))
        .forEach(node -> names.put(node.address(), node.name()));
    catalog.fleet().members().forEach(member -> names.put(member.address(), member.name()));
    builds = Versions.of(transport, List.copyOf(names.keySet()));
  }

  public void print(PrintStream out) {
    out.println("The cluster is at version " + inForce + ".");
    names.forEach((address, name) -> out.println(name + " " + stateOf(address)));
  }

  private String stateOf(Address node) {
    return builds.containsKey(node) ? "knows " + builds.get(node) : "does not answer";
  }

  /** The nodes in {@code absent} need not answer. If they come back too old, they are refused. */
  public void raise(List<String> absent) {
    int wanted = Versions.THIS_BUILD.newest();
    if (inForce == wanted) {
      return;
    }
    List<String> behind =
        names.entrySet().stream()
            .filter(node -> {
              Versions build = builds.get(node.getKey());
              return build == null ? !absent.contains(node.getValue()) : build.newest() < wanted;
            })
            .map(node -> node.getValue() + " " + stateOf(node.getKey()))
            .toList();
    if (!behind.isEmpty()) {
      throw new IllegalStateException(
          "every node must know version " + wanted + ", but " + String.join(", ", behind));
    }
    Transport.await(catalog.raiseVersion(wanted, Deadline.after(WAIT)));
  }
}
