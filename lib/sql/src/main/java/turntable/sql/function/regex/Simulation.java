package turntable.sql.function.regex;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.regex.Automaton.Fragment;
import turntable.sql.function.regex.Automaton.State;
import turntable.sql.type.Environment;

/** Runs pieces of an automaton over one text, following every path at once. */
final class Simulation {
  private static final int VISITS_BETWEEN_CHECKS = 1 << 15;

  /** The states that wait for a character, each with the start of its attempt, earliest first. */
  private static final class Threads {
    final List<State> states = new ArrayList<>();
    int[] starts = new int[8];

    /** The earliest start of an attempt that has reached the exit, or -1. */
    int finished = -1;

    void add(State state, int start) {
      if (states.size() == starts.length) {
        starts = Arrays.copyOf(starts, 2 * starts.length);
      }
      starts[states.size()] = start;
      states.add(state);
    }
  }

  @FunctionalInterface
  private interface Listener {
    /** Hears of a match, and returns the latest start that is still of interest. */
    int matched(int start, int end);
  }

  private final String text;
  private final Environment environment;
  private final long[] visitedAt;
  private long step;
  private long visits;

  Simulation(String text, int stateCount, Environment environment) {
    this.text = text;
    this.environment = environment;
    this.visitedAt = new long[stateCount];
  }

  /**
   * The start and end of the first match from a position on: its longest, unless the piece wants
   * the shortest.
   */
  int @Nullable [] search(Fragment piece, int from) {
    int[] best = {-1, -1};
    run(
        piece,
        from,
        text.length(),
        text.length(),
        (start, end) -> {
          best[0] = start;
          best[1] = end;
          return piece.shortest() ? start - 1 : start;
        });
    return best[0] < 0 ? null : best;
  }

  /** The least end of any match from a position on, or -1. */
  int earliestEnd(Fragment piece, int from) {
    int[] earliest = {-1};
    run(
        piece,
        from,
        text.length(),
        text.length(),
        (_, end) -> {
          earliest[0] = end;
          return -1;
        });
    return earliest[0];
  }

  /** The lengths of the matches that start at {@code from} and end by {@code limit}. */
  BitSet lengths(Fragment piece, int from, int limit) {
    BitSet lengths = new BitSet();
    run(
        piece,
        from,
        from,
        limit,
        (start, end) -> {
          lengths.set(end - from);
          return start;
        });
    return lengths;
  }

  boolean spans(Fragment piece, int from, int to) {
    return lengths(piece, from, to).get(to - from);
  }

  private void run(Fragment piece, int from, int lastStart, int limit, Listener listener) {
    Threads current = new Threads();
    Threads following = new Threads();
    Deque<State> pending = new ArrayDeque<>();
    int latest = lastStart;
    int at = from;
    long mark = nextMark();
    while (true) {
      if (at <= latest) {
        pending.add(piece.entry());
        follow(pending, piece, at, at, mark, current);
      }
      if (current.finished >= 0) {
        latest = listener.matched(current.finished, at);
      }
      if (at >= limit || (current.states.isEmpty() && at >= latest)) {
        return;
      }
      int c = text.codePointAt(at);
      at += Character.charCount(c);
      mark = nextMark();
      following.states.clear();
      following.finished = -1;
      for (int i = 0; i < current.states.size() && current.starts[i] <= latest; i++) {
        State state = current.states.get(i);
        if (state.condition instanceof Node.OneOf(IntPredicate accepts) && accepts.test(c)) {
          pending.add(state.next.getFirst());
          follow(pending, piece, current.starts[i], at, mark, following);
        }
      }
      Threads spare = current;
      current = following;
      following = spare;
    }
  }

  /** Takes every step from the pending states that needs no character. */
  private void follow(
      Deque<State> pending, Fragment piece, int start, int at, long mark, Threads into) {
    while (!pending.isEmpty()) {
      State state = pending.removeLast();
      if (visitedAt[state.id] == mark) {
        continue;
      }
      visitedAt[state.id] = mark;
      visits++;
      if (state.id == piece.exit().id) {
        into.finished = start;
      } else if (state.condition instanceof Node.OneOf) {
        into.add(state, start);
      } else if (holds(state, at)) {
        pending.addAll(state.next);
      }
    }
  }

  private boolean holds(State state, int at) {
    if (!(state.condition instanceof Node.Look look)) {
      return !(state.condition instanceof Node.Anchor anchor) || anchor.position().holds(text, at);
    }
    boolean[] found = {false};
    run(
        requireNonNull(state.lookBody),
        look.ahead() ? at : 0,
        at,
        look.ahead() ? text.length() : at,
        (_, end) -> {
          found[0] |= look.ahead() || end == at;
          return found[0] ? -1 : at;
        });
    return found[0] != look.negated();
  }

  private long nextMark() {
    if (++visits >= VISITS_BETWEEN_CHECKS) {
      visits = 0;
      environment.checkCancelled();
    }
    return ++step;
  }
}
