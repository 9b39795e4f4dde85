package turntable.system.transactions.generated;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes the script of one seed. */
final class Generator {
  static final Map<String, List<String>> THEMES = Sections.of("themes.txt");

  /** The theme whose statements stop at the {@link Gate}. It joins the others only on request. */
  static final String COMPUTING = "computing";

  /** The theme whose lines are whole transactions, each sent in one piece. */
  static final String PIECES = "pieces";

  /** The theme whose lines read one table and write the other. It joins the others on request. */
  static final String SKEW = "skew";

  /** What comes between the steps of a script. */
  enum Upset {
    NONE,
    FLIP,
    FORCE,
    CRASH
  }

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final List<String> MODES =
      List.of(
          "ACCESS SHARE",
          "ROW SHARE",
          "ROW EXCLUSIVE",
          "SHARE UPDATE EXCLUSIVE",
          "SHARE",
          "SHARE ROW EXCLUSIVE",
          "EXCLUSIVE",
          "ACCESS EXCLUSIVE");
  private static final List<String> STRENGTHS =
      List.of("KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE");

  private final RandomGenerator random;
  private final List<String> lines = new ArrayList<>();

  /** Most lines use this key, so that sessions meet. */
  private final int busyKey;

  private int lastNumber = 100;
  private List<String> pieces = List.of();
  private boolean serializable;

  private Generator(long seed, List<String> themes) {
    random = new SplittableRandom(seed);
    busyKey = random.nextInt(1, 5);
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      lines.addAll(requireNonNull(THEMES.get(any(themes)), "no such theme"));
    }
  }

  static Script script(long seed, List<String> themes, List<Upset> upsets, boolean computing) {
    Generator generator = new Generator(seed, themes);
    if (computing) {
      // Few lines at a time, or those of the other themes would hardly be drawn.
      List<String> related =
          requireNonNull(THEMES.get(COMPUTING)).stream()
              .filter(line -> generator.lines.stream().anyMatch(other -> shareTable(line, other)))
              .toList();
      for (int i = related.isEmpty() ? 0 : generator.lines.size() / 2; i > 0; i--) {
        generator.lines.add(generator.any(related));
      }
    }
    return generator.upset(generator.interleaved(), generator.any(upsets));
  }

  /** Half of the transactions are pieces. */
  static Script withPieces(long seed, List<String> themes, List<Upset> upsets) {
    Generator generator = new Generator(seed, themes);
    generator.pieces = requireNonNull(THEMES.get(PIECES));
    return generator.upset(generator.interleaved(), generator.any(upsets));
  }

  /** Two in three of the transaction blocks are SERIALIZABLE. */
  static Script serializable(long seed, List<String> themes, List<Upset> upsets) {
    Generator generator = new Generator(seed, themes);
    generator.serializable = true;
    generator.lines.addAll(requireNonNull(THEMES.get(SKEW)));
    return generator.upset(generator.interleaved(), generator.any(upsets));
  }

  private static boolean shareTable(String line, String other) {
    return !Collections.disjoint(new Statement(0, line).tables(), new Statement(0, other).tables());
  }

  private Script interleaved() {
    List<Deque<Statement>> sessions = new ArrayList<>();
    for (int number = random.nextInt(2, Script.SESSIONS + 1); number > 0; number--) {
      Deque<Statement> statements = new ArrayDeque<>();
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        for (String sql : transaction()) {
          statements.add(new Statement(number, sql));
        }
      }
      sessions.add(statements);
    }
    List<Step> steps = new ArrayList<>();
    int untilGoOn = -1;
    while (!sessions.isEmpty()) {
      Statement next = any(sessions).remove();
      steps.add(next);
      if (next.gate() != null) {
        untilGoOn = random.nextInt(2, 10);
      } else if (--untilGoOn == 0) {
        steps.add(new Step.GoOn());
      }
      sessions.removeIf(Deque::isEmpty);
    }
    return new Script(steps);
  }

  private List<String> transaction() {
    if (!pieces.isEmpty() && random.nextBoolean()) {
      return expand(any(pieces));
    }
    List<String> body = new ArrayList<>(expand(any(lines)));
    if (body.size() == 1 && !body.getFirst().startsWith("LOCK") && random.nextInt(3) == 0) {
      return body;
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      body.addAll(expand(any(lines)));
    }
    boolean rarer = random.nextInt(3) == 0;
    String level = serializable ? "SERIALIZABLE" : "REPEATABLE READ";
    body.addFirst(rarer == serializable ? "BEGIN" : "BEGIN ISOLATION LEVEL " + level);
    body.add(random.nextInt(5) == 0 ? "ROLLBACK" : "COMMIT");
    return body;
  }

  private List<String> expand(String written) {
    String line = written.contains("{gate}") ? written.replace("{gate}", gate()) : written;
    boolean first = random.nextInt(5) > 0;
    Map<String, String> values =
        Map.of(
            "t", first ? "t" : "s",
            "o", first ? "s" : "t",
            "n", String.valueOf(++lastNumber),
            "k", key(),
            "j", key(),
            "mode", any(MODES),
            "strength", any(STRENGTHS));
    List<String> simple = lines.stream().filter(other -> !other.contains("{any}")).toList();
    return Stream.of(line.split(" ; ", -1))
        .flatMap(part ->
            part.equals("{any}")
                ? expand(any(simple)).stream()
                : Stream.of(
                    PLACEHOLDER
                        .matcher(part)
                        .replaceAll(name -> requireNonNull(values.get(name.group(1))))))
        .toList();
  }

  /** A write that has taken long is saved at its proxy, and locks its rows in a second request. */
  private String gate() {
    return "(SELECT nextval('%s{n}') > 0%s)"
        .formatted(Gate.NAME, random.nextInt(3) == 0 ? " FROM pg_sleep(0.25)" : "");
  }

  private String key() {
    return String.valueOf(random.nextBoolean() ? busyKey : random.nextInt(1, 5));
  }

  private Script upset(Script calm, Upset upset) {
    List<Step> steps = new ArrayList<>();
    Set<String> onB = new HashSet<>();
    for (String table : calm.tables()) {
      if (random.nextBoolean()) {
        steps.add(flip(table, onB, false));
      }
    }
    int crashAt = upset == Upset.CRASH ? random.nextInt(calm.steps().size()) : -1;
    int flipOneIn = random.nextInt(2, 12);
    for (int i = 0; i < calm.steps().size(); i++) {
      steps.add(calm.steps().get(i));
      if (i == crashAt) {
        steps.add(new Step.Crash());
      } else if (upset != Upset.NONE && random.nextInt(flipOneIn) == 0) {
        steps.add(flip(any(calm.tables()), onB, upset == Upset.FORCE && random.nextInt(3) == 0));
      }
    }
    return new Script(steps);
  }

  private static Step flip(String table, Set<String> onB, boolean force) {
    boolean toB = !onB.remove(table) && onB.add(table);
    return new Step.Flip(table, toB ? "b" : "a", force);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
