package turntable.cli;

import static turntable.controlapi.Plural.count;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import turntable.catalog.api.CatalogStatus;
import turntable.catalog.api.Member;
import turntable.cli.cluster.ClusterDirectory;
import turntable.cli.cluster.LocalCluster;
import turntable.cli.cluster.NodeDescription;
import turntable.cli.cluster.NodeLock;
import turntable.cli.cluster.ProcessNote;

@Command(name = "status", description = "Show the nodes, and the state of the catalog.")
final class StatusCommand implements Callable<Integer> {
  private static final String OUT = "out of the voters";

  record NodeStatus(
      String name,
      String role,
      @JsonInclude @Nullable Long pid,
      boolean up,
      String dataDir,
      String log,
      String address,
      @Nullable Boolean leader,
      @Nullable String health,
      @Nullable Boolean voter,
      @Nullable Integer sqlPort,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Leaving> leaving) {}

  /** A process that has been replaced or stopped, and still has work. */
  record Leaving(long pid, String waitsFor) {}

  record CatalogSummary(int term, long position, int tables, Map<String, Long> rejections) {}

  record Status(List<NodeStatus> nodes, int port, CatalogSummary catalog) {}

  @Mixin private DirectoryOption where = new DirectoryOption();

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = where.cluster();
    CatalogStatus catalog = cluster.catalogStatus();
    List<NodeStatus> nodes = new ArrayList<>();
    for (NodeDescription node : cluster.nodes()) {
      Long pid = cluster.process(node).map(ProcessHandle::pid).orElse(null);
      boolean refilling = NodeLock.isRefilling(where.directory(), node);
      String health =
          catalog.members().stream()
              .filter(seat -> seat.address().equals(node.address()))
              .map(seat -> lowerCase(seat.health()))
              .findFirst()
              .orElse(refilling ? "refilling" : null);
      List<ProcessNote.Run> runs = cluster.runs(node);
      int port =
          runs.stream()
              .filter(run -> pid != null && run.pid() == pid && run.port() != 0)
              .map(ProcessNote.Run::port)
              .findAny()
              .orElse(node.port());
      nodes.add(
          new NodeStatus(
              node.name(),
              node.role(),
              pid,
              pid != null && !refilling,
              where.directory().dataDirectory(node).toString(),
              where.directory().logFile(node).toString(),
              node.onPort(port).address().toString(),
              node.memberRole() == Member.Role.CATALOG
                  ? node.address().equals(catalog.leader())
                  : null,
              health,
              (node.memberRole() == Member.Role.CATALOG && health != null)
                  ? !catalog.absences().isOut(node.address())
                  : null,
              node.sqlPort() == 0 ? null : node.sqlPort(),
              runs.stream()
                  .filter(ProcessNote.Run::isOnItsWayOut)
                  .map(run -> new Leaving(run.pid(), run.waitsFor()))
                  .toList()));
    }
    Map<String, Long> rejections = new TreeMap<>();
    catalog.rejections().forEach((reason, count) -> rejections.put(lowerCase(reason), count));
    if (json) {
      System.out.println(
          ClusterDirectory.JSON.writeValueAsString(
              new Status(
                  nodes,
                  cluster.description().endpointPort(),
                  new CatalogSummary(
                      catalog.term(), catalog.position(), catalog.tables(), rejections))));
    } else {
      nodes.forEach(node ->
          System.out.printf(
              "%-14s %-21s %-5s %s%n",
              node.name(),
              node.address(),
              node.up() ? "up" : node.pid() == null ? "down" : "wait",
              detail(node) + leaving(node)));
      if (where.directory().machine().isPresent()) {
        catalog
            .members()
            .forEach(seat ->
                System.out.println(
                    "Catalog member "
                        + seat.address()
                        + ": "
                        + lowerCase(seat.health())
                        + (catalog.absences().isOut(seat.address()) ? ", " + OUT : "")
                        + (seat.address().equals(catalog.leader()) ? ", leader" : "")));
      }
      System.out.println(
          catalog.leader() == null
              ? "The catalog has no leader."
              : "The catalog is at position "
                  + catalog.position()
                  + " with "
                  + count(catalog.tables(), "table")
                  + ".");
    }
    return 0;
  }

  private static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static String detail(NodeStatus node) {
    boolean out = Boolean.FALSE.equals(node.voter());
    return node.pid() == null
        ? (out ? OUT : "")
        : "pid "
            + node.pid()
            + (Boolean.TRUE.equals(node.leader()) ? ", leader" : "")
            + (node.health() == null || node.health().equals("up") ? "" : ", " + node.health())
            + (out ? ", " + OUT : "")
            + (node.sqlPort() == null ? "" : ", SQL port " + node.sqlPort());
  }

  private static String leaving(NodeStatus node) {
    return node.leaving().stream()
        .map(run ->
            " (old process "
                + run.pid()
                + (run.waitsFor().isEmpty() ? " is ending" : " waits for " + run.waitsFor())
                + ")")
        .collect(Collectors.joining());
  }
}
