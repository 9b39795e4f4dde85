package turntable.system.sql;

import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** One statement of a seed's series. With {@code single}, it is one operation on one row. */
record GeneratedStatement(Grammar.Node node, String zone, boolean single) {
  private static final int MAX_DEPTH = 3;
  private static final int PER_ZONE = 25;
  private static final List<String> ZONES =
      List.of("UTC", "America/New_York", "Asia/Kolkata", "Europe/London");

  /** Makes the statement, and sets the sessions to its time zone. */
  static GeneratedStatement in(ThreeWays ways, Grammar grammar, long seed, int index) {
    return in(ways, grammar, "statement", seed, index);
  }

  static GeneratedStatement in(
      ThreeWays ways, Grammar grammar, String symbol, long seed, int index) {
    Random random = new Random(new SplittableRandom(seed << 32 | index).nextLong());
    String zone = ZONES.get(index / PER_ZONE % ZONES.size());
    ways.setZone(ZoneId.of(zone));
    boolean single = random.nextInt(4) == 0 && symbol.equals("statement");
    Grammar.Node statement =
        grammar.generate(
            single ? "single" : symbol, single ? 1 : 1 + random.nextInt(MAX_DEPTH), "a", random);
    return new GeneratedStatement(statement, zone, single);
  }
}
