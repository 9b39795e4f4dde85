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
    final @Nullable Piece lookBody;
    final List<State> next = new ArrayList<>(2);

    State(int id, @Nullable Node condition, @Nullable Piece lookBody) {
      this.id = id;
      this.condition = condition;
      this.lookBody = lookBody;
    }
  }

  /** How a piece divides the text that it matched. */
  sealed interface Division {}

  record Whole() implements Division {}

  record Pair(Piece first, Piece rest) implements Division {}

  record Branches(List<Piece> pieces) implements Division {}

  /** Zero or more rounds. {@code rest} matches the later ones; null means this piece again. */
  record Rounds(Piece body, @Nullable Piece rest) implements Division {}

  record Capture(int group, Piece body) implements Division {}

  /**
   * From {@code min} to {@code max} copies of a group, which must have taken part even for none.
   */
  record SameAs(int group, int min, int max) implements Division {}

  record Piece(State entry, State exit, boolean shortest, Division division) {}

  private int states;
  private int splits;

  int stateCount() {
    return states;
  }

  Piece compile(Node node) {
    Piece piece =
        switch (node) {
          case Node.OneOf _, Node.Anchor _ -> step(node, null);
          case Node.Look look -> step(node, compile(look.body()));
          case Node.Sequence sequence -> sequence(sequence.parts());
          case Node.Choice choice -> choice(choice);
          case Node.Repeat(Node.BackReference(int group), int min, int max, _) when max > 0 ->
              anything(new SameAs(group, min, max));
          case Node.Repeat repeat -> repeat(repeat);
          case Node.Group group -> {
            Piece body = compile(group.body());
            yield new Piece(body.entry(), body.exit(), false, new Capture(group.number(), body));
          }
          case Node.BackReference(int group) -> anything(new SameAs(group, 1, 1));
        };
    return new Piece(
        piece.entry(),
        piece.exit(),
        node.appetite() == Appetite.SHORTEST,
        node.captures() ? piece.division() : new Whole());
  }

  /** The automaton lets any text through a back reference; dividing the match checks it. */
  private Piece anything(SameAs check) {
    Piece any = rounds(new Node.OneOf(_ -> true), Node.UNBOUNDED);
    return new Piece(any.entry(), any.exit(), false, check);
  }

  private Piece step(@Nullable Node condition, @Nullable Piece lookBody) {
    Piece piece = new Piece(state(condition, lookBody), state(null, null), false, new Whole());
    piece.entry().next.add(piece.exit());
    return piece;
  }

  /** Neighbours that capture nothing and have one appetite act as a single part. */
  private Piece sequence(List<Node> parts) {
    List<Piece> runs = new ArrayList<>();
    Piece run = step(null, null);
    Appetite appetite = Appetite.NONE;
    for (Node part : parts) {
      Piece piece = compile(part);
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
    for (Piece first : runs.reversed()) {
      run = join(first, run, false, new Pair(first, run));
    }
    return run;
  }

  private static Piece join(Piece first, Piece rest, boolean shortest, Division division) {
    first.exit().next.add(rest.entry());
    return new Piece(first.entry(), rest.exit(), shortest, division);
  }

  private Piece choice(Node.Choice choice) {
    List<Piece> branches = choice.branches().stream().map(this::compile).toList();
    Piece whole = new Piece(state(null, null), state(null, null), false, new Branches(branches));
    for (Piece branch : branches) {
      whole.entry().next.add(branch.entry());
      branch.exit().next.add(whole.exit());
    }
    return whole;
  }

  /**
   * When a round is required, the last one captures, and those before it take what their appetite
   * says.
   */
  private Piece repeat(Node.Repeat repeat) {
    int optional = repeat.max() == Node.UNBOUNDED ? Node.UNBOUNDED : repeat.max() - repeat.min();
    Piece earlier = rounds(repeat.body(), optional);
    if (repeat.min() == 0) {
      return earlier;
    }
    boolean checked = repeat.body().contains(Node.BackReference.class::isInstance);
    for (int i = 1; i < repeat.min(); i++) {
      Piece round = compile(repeat.body());
      earlier = join(round, earlier, false, new Pair(round, earlier));
    }
    Piece before =
        new Piece(
            earlier.entry(),
            earlier.exit(),
            repeat.appetite() == Appetite.SHORTEST,
            checked ? earlier.division() : new Whole());
    Piece last = compile(repeat.body());
    return join(before, last, false, new Pair(before, last));
  }

  private Piece rounds(Node body, int most) {
    if (most == Node.UNBOUNDED) {
      Piece round = compile(body);
      Piece loop = step(null, null);
      loop.entry().next.add(round.entry());
      round.exit().next.add(loop.entry());
      return new Piece(loop.entry(), loop.exit(), false, new Rounds(round, null));
    }
    Piece rest = step(null, null);
    for (int i = 0; i < most; i++) {
      Piece round = compile(body);
      State entry = state(null, null);
      entry.next.addAll(List.of(round.entry(), rest.exit()));
      round.exit().next.add(rest.entry());
      rest = new Piece(entry, rest.exit(), false, new Rounds(round, rest));
    }
    return rest;
  }

  private State state(@Nullable Node condition, @Nullable Piece lookBody) {
    RegexParser.require(states < MAX_STATES, "regular expression is too complex");
    return new State(states++, condition, lookBody);
  }
}
