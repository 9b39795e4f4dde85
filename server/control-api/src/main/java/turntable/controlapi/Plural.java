package turntable.controlapi;

import java.util.Locale;

/** How messages for operators count things. */
public final class Plural {
  private Plural() {}

  /** Gives "1 file" or "2,000 files". */
  public static String count(long number, String noun) {
    return count(number, noun, noun + "s");
  }

  /** For words that change in another way, as "table is" does to "tables are". */
  public static String count(long number, String one, String many) {
    return String.format(Locale.ROOT, "%,d %s", number, number == 1 ? one : many);
  }
}
