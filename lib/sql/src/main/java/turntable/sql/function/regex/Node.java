package turntable.sql.function.regex;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** A parsed regular expression. */
sealed interface Node {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Whether a part wants as much text as it can get, or as little. */
  enum Appetite {
    NONE,
    LONGEST,
    SHORTEST
  }

  @FunctionalInterface
  interface Position {
    boolean holds(String text, int at);
  }

  record OneOf(IntPredicate accepts) implements Node {}

  record Anchor(Position position) implements Node {}

  record Look(Node body, boolean ahead, boolean negated) implements Node {}

  record Sequence(List<Node> parts) implements Node {}

  record Choice(List<Node> branches) implements Node {}

  record Repeat(Node body, int min, int max, Appetite stated) implements Node {}

  record Group(int number, Node body) implements Node {}

  record BackReference(int number) implements Node {}

  default List<Node> children() {
    return switch (this) {
      case Sequence sequence -> sequence.parts();
      case Choice choice -> choice.branches();
      case Repeat repeat -> List.of(repeat.body());
      case Group group -> List.of(group.body());
      case OneOf _, Anchor _, Look _, BackReference _ -> List.of();
    };
  }

  /** That of the first part which has one. */
  default Appetite appetite() {
    if (this instanceof Choice) {
      return Appetite.LONGEST;
    }
    if (this instanceof Repeat repeat && repeat.stated() != Appetite.NONE) {
      return repeat.stated();
    }
    return children().stream()
        .map(Node::appetite)
        .filter(appetite -> appetite != Appetite.NONE)
        .findFirst()
        .orElse(Appetite.NONE);
  }

  default boolean contains(Predicate<Node> test) {
    return test.test(this) || children().stream().anyMatch(child -> child.contains(test));
  }

  default boolean captures() {
    return contains(node -> node instanceof Group || node instanceof BackReference);
  }
}
