package turntable.control.console;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import turntable.catalog.api.Member;

/**
 * Every node that the cluster should have, as the controller sees it. It needs no proxy, so it can
 * be shown when nothing else can.
 *
 * @param catalogAnswers if not, the other nodes are as they were last heard of
 */
public record NodeHealth(List<Node> nodes, boolean catalogAnswers) {
  public enum State {
    UP,
    LIMPING,
    DOWN
  }

  public record Node(String name, Member.Role role, State state) {}

  private static String label(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  boolean allowsLogins() {
    return catalogAnswers
        && nodes.stream()
            .anyMatch(node -> node.role() == Member.Role.PROXY && node.state() == State.UP);
  }

  boolean lacksStorage() {
    List<Node> blobs = byRole().getOrDefault(Member.Role.BLOB, List.of());
    return !blobs.isEmpty() && blobs.stream().allMatch(node -> node.state() == State.DOWN);
  }

  /** Engine A may be off on purpose, if the cluster {@code canDoWithoutA}. */
  Html alarms(boolean canDoWithoutA) {
    if (!catalogAnswers) {
      return Html.alarm(
          "The catalog does not answer, so no statement can run. Nodes are shown as they were last heard of.");
    }
    return Html.join(
        byRole().entrySet().stream()
            .filter(role -> role.getValue().stream().anyMatch(node -> node.state() != State.UP))
            .filter(role -> !canDoWithoutA || role.getKey() != Member.Role.ENGINE_A)
            .map(role ->
                Html.alarm(
                    role.getValue().stream().allMatch(node -> node.state() == State.DOWN)
                        ? "No " + label(role.getKey()) + " node is up." + consequence(role.getKey())
                        : role.getValue().stream()
                            .filter(node -> node.state() != State.UP)
                            .map(node -> node.name() + " is " + label(node.state()) + ".")
                            .collect(Collectors.joining(" ")))));
  }

  private static String consequence(Member.Role role) {
    return switch (role) {
      case ENGINE_A, ENGINE_B -> " Writes to any table that is still on that engine fail.";
      case PROXY -> " No client can connect.";
      case BLOB -> " Tables that are not cached cannot be read.";
      case CATALOG, RELAY, CONTROLLER, BATCH, SPARK_WORKER -> "";
    };
  }

  Html table() {
    return Html.of(
        "<table><tr><th>role</th><th>up</th><th>nodes</th></tr>%s</table>",
        Html.join(
            byRole().entrySet().stream()
                .map(role ->
                    Html.of(
                        "<tr><td>%s</td><td>%s of %s</td><td>%s</td></tr>",
                        label(role.getKey()),
                        role.getValue().stream().filter(node -> node.state() != State.DOWN).count(),
                        role.getValue().size(),
                        Html.join(
                            role.getValue().stream()
                                .map(node ->
                                    Html.of(
                                        "<span class=\"%s\">%s%s</span> ",
                                        label(node.state()),
                                        node.name(),
                                        node.state() == State.UP
                                            ? ""
                                            : " (" + label(node.state()) + ")")))))));
  }

  private Map<Member.Role, List<Node>> byRole() {
    return nodes.stream()
        .collect(Collectors.groupingBy(Node::role, TreeMap::new, Collectors.toList()));
  }
}
