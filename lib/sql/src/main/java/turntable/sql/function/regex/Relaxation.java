package turntable.sql.function.regex;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The pattern by which PostgreSQL looks for candidates: each back reference is a copy of its group,
 * without constraints.
 */
final class Relaxation {
  private static final Node EMPTY = new Node.Sequence(List.of());

  private final Map<Integer, Node> copies = new HashMap<>();

  private Relaxation() {}

  static Node of(Node pattern) {
    return new Relaxation().relax(pattern, false);
  }

  private Node relax(Node node, boolean inCopy) {
    return switch (node) {
      case Node.OneOf _ -> node;
      case Node.Anchor _, Node.Look _ -> inCopy ? EMPTY : node;
      case Node.Sequence(var parts) ->
          new Node.Sequence(parts.stream().map(part -> relax(part, inCopy)).toList());
      case Node.Choice(var branches) ->
          new Node.Choice(branches.stream().map(branch -> relax(branch, inCopy)).toList());
      case Node.Repeat(var body, int min, int max, var stated) -> {
        Node round = relax(body, inCopy);
        yield max == 0 ? EMPTY : new Node.Repeat(round, min, max, stated);
      }
      case Node.Group(int number, var body) -> {
        if (!copies.containsKey(number)) {
          copies.put(number, relax(body, true));
        }
        yield inCopy ? requireNonNull(copies.get(number)) : relax(body, false);
      }
      case Node.BackReference(int number) -> requireNonNull(copies.get(number));
    };
  }
}
