package turntable.sql.function.regex;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.regex.Automaton.Fragment;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.Environment;
import turntable.sql.type.Texts;

/** A compiled regular expression. Safe for several threads. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
public final class Regex {
  /** Where each group matched, as char indexes; group 0 is the whole match. */
  public record Match(String text, int[] bounds) {
    /** -1 if the group took no part. */
    public int start(int group) {
      return bounds[2 * group];
    }

    public int end(int group) {
      return bounds[2 * group + 1];
    }

    public @Nullable String group(int group) {
      return 2 * group >= bounds.length || start(group) < 0
          ? null
          : text.substring(start(group), end(group));
    }
  }

  /** Far more than fits in an automaton, unless it is nearly all comments or bracket lists. */
  private static final int MAX_LENGTH = 1 << 20;

  private static final long BYTES_PER_CHARACTER = 64;

  private final Fragment root;
  private final Node tree;
  private final int stateCount;
  private final int groupCount;
  private final boolean ignoreCase;
  private final boolean hasBackReferences;

  public Regex(String pattern, Options options) {
    RegexParser.require(pattern.length() <= MAX_LENGTH, "regular expression is too complex");
    WorkMemory.expect(BYTES_PER_CHARACTER * pattern.length());
    RegexParser parser = new RegexParser(pattern, options);
    tree = parser.parse();
    Automaton automaton = new Automaton();
    root = automaton.compile(tree);
    stateCount = automaton.stateCount();
    groupCount = parser.groupCount();
    ignoreCase = parser.options().ignoreCase();
    hasBackReferences = tree.contains(Node.BackReference.class::isInstance);
  }

  public int groupCount() {
    return groupCount;
  }

  /** A measure of the memory that it takes. */
  public int size() {
    return stateCount;
  }

  public boolean occursIn(String text, Environment environment) {
    Search search = new Search(text, environment);
    return hasBackReferences ? search.from(0) != null : search.simulation.search(root, 0) != null;
  }

  /** The matches from a char index on, found as they are needed. They do not overlap. */
  public Stream<Match> matches(String text, int from, Environment environment) {
    Search search = new Search(text, environment);
    return Stream.iterate(
            Optional.ofNullable(search.from(from)),
            Optional::isPresent,
            found -> found.map(search::after))
        .map(Optional::orElseThrow);
  }

  /** Finds matches in one text, and divides each among the groups. */
  private final class Search {
    private final String text;
    private final Environment environment;
    private final Simulation simulation;
    private final int[] bounds = new int[2 * (groupCount + 1)];

    Search(String text, Environment environment) {
      this.text = text;
      this.environment = environment;
      this.simulation = new Simulation(text, stateCount, environment);
    }

    @Nullable Match after(Match match) {
      return from(match.end(0) > match.start(0) ? match.end(0) : pastCharacter(match.end(0)));
    }

    private int pastCharacter(int at) {
      return at < text.length() ? text.offsetByCodePoints(at, 1) : at + 1;
    }

    @Nullable Match from(int from) {
      int at = from;
      while (at <= text.length() && simulation.search(root, at) instanceof int[] found) {
        int start = found[0];
        if (hasBackReferences
            ? firstEnd(root, start, text.length(), end -> divideWhole(start, end)) >= 0
            : divideWhole(start, found[1])) {
          return hasBackReferences && start == text.length() && !reachesEnd(from)
              ? null
              : new Match(text, bounds.clone());
        }
        at = pastCharacter(start);
      }
      return null;
    }

    /**
     * After a false candidate PostgreSQL looks on from one past its end, unless that is the end of
     * the text. So it can miss an empty match there.
     */
    private boolean reachesEnd(int from) {
      Automaton automaton = new Automaton();
      Fragment candidates = automaton.compile(Relaxation.of(tree));
      Simulation finder = new Simulation(text, automaton.stateCount(), environment);
      int at = from;
      do {
        int end = finder.earliestEnd(candidates, at);
        if (end < 0 || end == text.length()) {
          return end >= 0;
        }
        at = pastCharacter(end);
      } while (at < text.length());
      return false;
    }

    private boolean divideWhole(int start, int end) {
      Arrays.fill(bounds, -1);
      return record(0, start, end) && divide(root, start, end);
    }

    /**
     * Given that the piece spans this text, records its groups. Only a back reference can make it
     * fail.
     */
    private boolean divide(Fragment piece, int from, int to) {
      int[] before = hasBackReferences ? bounds.clone() : bounds;
      boolean divided =
          switch (piece.division()) {
            case Automaton.Whole _ -> true;
            case Automaton.Capture(int group, Fragment body) ->
                divide(body, from, to) && record(group, from, to);
            case Automaton.SameAs(int group, int min, int max) ->
                new Match(text, bounds).group(group) instanceof String earlier
                    && repeats(earlier, text.substring(from, to), min, max);
            case Automaton.Branches(List<Fragment> branches) ->
                branches.stream()
                    .anyMatch(
                        branch -> simulation.spans(branch, from, to) && divide(branch, from, to));
            case Automaton.Pair(Fragment first, Fragment rest) ->
                firstEnd(
                        first,
                        from,
                        to,
                        middle ->
                            simulation.spans(rest, middle, to)
                                && (!hasBackReferences || forget(piece))
                                && divide(first, from, middle)
                                && divide(rest, middle, to))
                    >= 0;
            case Automaton.Rounds rounds -> divideRounds(piece, rounds.body(), from, to);
          };
      if (!divided) {
        System.arraycopy(before, 0, bounds, 0, bounds.length);
      }
      return divided;
    }

    private boolean divideRounds(Fragment whole, Fragment firstBody, int from, int to) {
      if (from == to && !firstBody.shortest() && simulation.spans(firstBody, from, to)) {
        divide(firstBody, from, to);
      }
      Fragment remaining = whole;
      int at = from;
      while (at >= 0 && at < to && remaining.division() instanceof Automaton.Rounds rounds) {
        Fragment rest = Objects.requireNonNullElse(rounds.rest(), remaining);
        int start = at;
        at =
            firstEnd(
                rounds.body(),
                start,
                to,
                end ->
                    end > start
                        && simulation.spans(rest, end, to)
                        && forget(rounds.body())
                        && divide(rounds.body(), start, end));
        remaining = rest;
      }
      return at == to;
    }

    /** Clears what an earlier round captured. */
    private boolean forget(Fragment piece) {
      return switch (piece.division()) {
        case Automaton.Whole _, Automaton.SameAs _ -> true;
        case Automaton.Capture(int group, Fragment body) -> record(group, -1, -1) && forget(body);
        case Automaton.Branches(List<Fragment> branches) ->
            branches.stream().allMatch(this::forget);
        case Automaton.Pair(Fragment first, Fragment rest) -> forget(first) && forget(rest);
        case Automaton.Rounds rounds -> forget(rounds.body());
      };
    }

    /** The first end of the piece, in the order of its appetite, that is acceptable; else -1. */
    private int firstEnd(Fragment piece, int from, int limit, IntPredicate acceptable) {
      BitSet lengths = simulation.lengths(piece, from, limit);
      int length = piece.shortest() ? lengths.nextSetBit(0) : lengths.length() - 1;
      while (length >= 0 && !acceptable.test(from + length)) {
        length =
            piece.shortest() ? lengths.nextSetBit(length + 1) : lengths.previousSetBit(length - 1);
      }
      return length < 0 ? -1 : from + length;
    }

    private boolean record(int group, int from, int to) {
      bounds[2 * group] = from;
      bounds[2 * group + 1] = to;
      return true;
    }

    private boolean repeats(String unit, String whole, int min, int max) {
      if (unit.isEmpty()) {
        return whole.isEmpty();
      }
      int copies = whole.length() / unit.length();
      return copies >= min && copies <= max && same(unit.repeat(copies), whole);
    }

    private boolean same(String left, String right) {
      return ignoreCase ? Texts.lower(left).equals(Texts.lower(right)) : left.equals(right);
    }
  }
}
