package turntable.sql.function.regex;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.regex.Node.Appetite;

/**
 * A regular expression as a nondeterministic automaton. Each piece has its own entry and exit, so
 * that it can be run alone, which is how a match is divided among groups.
 */
final class Automaton {
  private static final int MAX_STATES = 100_000;
  private static final int MAX_SPLITS = 1000;

  /**
   * Passing through consumes a character if {@code condition} is one, and otherwise only tests it.
   */
  static final class State {
    final int id;
    final @Nullable Node condition;
    final @Nullable Fragment lookBody;
    final List<State> next = new ArrayList<>(2);

    State(int id, @Nullable Node condition, @Nullable Fragment lookBody) {
      this.id = id;
      this.condition = condition;
      this.lookBody = lookBody;
    }
  }

  /** How a piece divides the text that it matched. */
  sealed interface Division {}

  record Whole() implements Division {}

  record Pair(Fragment first, Fragment rest) implements Division {}

  record Branches(List<Fragment> pieces) implements Division {}

  /** Zero or more rounds. {@code rest} matches the later ones; null means this piece again. */
  record Rounds(Fragment body, @Nullable Fragment rest) implements Division {}

  record Capture(int group, Fragment body) implements Division {}

  /**
   * From {@code min} to {@code max} copies of a group, which must have taken part even for none.
   */
  record SameAs(int group, int min, int max) implements Division {}

  record Fragment(State entry, State exit, boolean shortest, Division division) {}

  private int states;
  private int splits;

  int stateCount() {
    return states;
  }

  Fragment compile(Node node) {
    Fragment piece =
        switch (node) {
          case Node.OneOf _, Node.Anchor _ -> step(node, null);
          case Node.Look look -> step(node, compile(look.body()));
          case Node.Sequence sequence -> sequence(sequence.parts());
          case Node.Choice choice -> choice(choice);
          case Node.Repeat(Node.BackReference(int group), int min, int max, _) when max > 0 ->
              anything(new SameAs(group, min, max));
          case Node.Repeat repeat -> repeat(repeat);
          case Node.Group group -> {
            Fragment body = compile(group.body());
            yield new Fragment(body.entry(), body.exit(), false, new Capture(group.number(), body));
          }
          case Node.BackReference(int group) -> anything(new SameAs(group, 1, 1));
        };
    return new Fragment(
        piece.entry(),
        piece.exit(),
        node.appetite() == Appetite.SHORTEST,
        node.captures() ? piece.division() : new Whole());
  }

  /** The automaton lets any text through a back reference; dividing the match checks it. */
  private Fragment anything(SameAs check) {
    Fragment any = rounds(new Node.OneOf(_ -> true), Node.UNBOUNDED);
    return new Fragment(any.entry(), any.exit(), false, check);
  }

  private Fragment step(@Nullable Node condition, @Nullable Fragment lookBody) {
    Fragment piece =
        new Fragment(state(condition, lookBody), state(null, null), false, new Whole());
    piece.entry().next.add(piece.exit());
    return piece;
  }

  /** Neighbours that capture nothing and have one appetite act as a single part. */
  private Fragment sequence(List<Node> parts) {
    List<Fragment> runs = new ArrayList<>();
    Fragment run = step(null, null);
    Appetite appetite = Appetite.NONE;
    for (Node part : parts) {
      Fragment piece = compile(part);
      Appetite own = part.appetite();
      if (part.captures()
          || (own != Appetite.NONE && appetite != Appetite.NONE && own != appetite)) {
        RegexParser.require(++splits <= MAX_SPLITS, "regular expression is too complex");
        runs.add(run);
        runs.add(piece);
        run = step(null, null);
        appetite = Appetite.NONE;
      } else {
        appetite = appetite == Appetite.NONE ? own : appetite;
        run = join(run, piece, appetite == Appetite.SHORTEST, new Whole());
      }
    }
    for (Fragment first : runs.reversed()) {
      run = join(first, run, false, new Pair(first, run));
    }
    return run;
  }

  private static Fragment join(Fragment first, Fragment rest, boolean shortest, Division division) {
    first.exit().next.add(rest.entry());
    return new Fragment(first.entry(), rest.exit(), shortest, division);
  }

  private Fragment choice(Node.Choice choice) {
    List<Fragment> branches = choice.branches().stream().map(this::compile).toList();
    Fragment whole =
        new Fragment(state(null, null), state(null, null), false, new Branches(branches));
    for (Fragment branch : branches) {
      whole.entry().next.add(branch.entry());
      branch.exit().next.add(whole.exit());
    }
    return whole;
  }

  /**
   * When a round is required, the last one captures, and those before it take what their appetite
   * says.
   */
  private Fragment repeat(Node.Repeat repeat) {
    int optional = repeat.max() == Node.UNBOUNDED ? Node.UNBOUNDED : repeat.max() - repeat.min();
    Fragment earlier = rounds(repeat.body(), optional);
    if (repeat.min() == 0) {
      return earlier;
    }
    boolean checked = repeat.body().contains(Node.BackReference.class::isInstance);
    for (int i = 1; i < repeat.min(); i++) {
      Fragment round = compile(repeat.body());
      earlier = join(round, earlier, false, new Pair(round, earlier));
    }
    Fragment before =
        new Fragment(
            earlier.entry(),
            earlier.exit(),
            repeat.appetite() == Appetite.SHORTEST,
            checked ? earlier.division() : new Whole());
    Fragment last = compile(repeat.body());
    return join(before, last, false, new Pair(before, last));
  }

  private Fragment rounds(Node body, int most) {
    if (most == Node.UNBOUNDED) {
      Fragment round = compile(body);
      Fragment loop = step(null, null);
      loop.entry().next.add(round.entry());
      round.exit().next.add(loop.entry());
      return new Fragment(loop.entry(), loop.exit(), false, new Rounds(round, null));
    }
    Fragment rest = step(null, null);
    for (int i = 0; i < most; i++) {
      Fragment round = compile(body);
      State entry = state(null, null);
      entry.next.addAll(List.of(round.entry(), rest.exit()));
      round.exit().next.add(rest.entry());
      rest = new Fragment(entry, rest.exit(), false, new Rounds(round, rest));
    }
    return rest;
  }

  private State state(@Nullable Node condition, @Nullable Fragment lookBody) {
    RegexParser.require(states < MAX_STATES, "regular expression is too complex");
    return new State(states++, condition, lookBody);
  }
}
