package turntable.sql.function.format;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.Texts;

/** A template split into keywords and literal characters. */
final class Template {
  /**
   * One keyword, or one literal character if {@code keyword} is empty.
   *
   * @param text as written, since its letter case is the output's
   * @param fill whether FM came before it
   * @param ordinal TH or th if that came after it
   * @param quoted whether a literal was in double quotes
   */
  record Item(String keyword, String text, boolean fill, String ordinal, boolean quoted) {
    boolean isLiteral() {
      return keyword.isEmpty();
    }
  }

  /** A keyword comes before those that it starts with. */
  private static final List<String> DATE_KEYWORDS =
      words(
          "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y");

  private static final List<String> CAPITALIZED = words("Day Dy Month Mon");
  private static final List<String> NUMBER_KEYWORDS =
      words(", . 0 9 B C D EEEE FM G L MI PL PR RN SG SP S TH V");

  private static final long BYTES_PER_ITEM = 96;

  private Template() {}

  private static List<String> words(String text) {
    return List.of(text.split(" ", -1));
  }

  static List<Item> forDates(String template) {
    return split(template, DATE_KEYWORDS, true);
  }

  static List<Item> forNumbers(String template) {
    return split(template, NUMBER_KEYWORDS, false);
  }

  private static List<Item> split(String template, List<String> keywords, boolean dates) {
    WorkMemory.expect(BYTES_PER_ITEM * template.length());
    Effort effort = new Effort();
    String upper = Texts.upper(template);
    List<Item> items = new ArrayList<>();
    boolean quoted = false;
    int at = 0;
    while (at < template.length()) {
      effort.add(keywords.size());
      boolean fill = dates && !quoted && (upper.startsWith("FM", at) || upper.startsWith("TM", at));
      at += fill ? 2 : 0;
      String keyword = quoted ? null : keywordAt(template, upper, at, keywords);
      if (keyword != null) {
        int end = at + keyword.length();
        String ordinal =
            dates && (template.startsWith("TH", end) || template.startsWith("th", end))
                ? template.substring(end, end + 2)
                : "";
        items.add(new Item(keyword, template.substring(at, end), fill, ordinal, false));
        at = end + ordinal.length();
      } else if (template.startsWith("\"", at)) {
        quoted = !quoted;
        at++;
      } else if (at < template.length()) {
        at += template.startsWith(quoted ? "\\" : "\\\"", at) && at + 1 < template.length() ? 1 : 0;
        String character = Character.toString(template.codePointAt(at));
        items.add(new Item("", character, false, "", quoted));
        at += character.length();
      }
    }
    return items;
  }

  private static @Nullable String keywordAt(
      String template, String upper, int at, List<String> keywords) {
    for (String keyword : keywords) {
      if (upper.startsWith(keyword, at)) {
        String written = template.substring(at, at + keyword.length());
        if (written.equals(keyword)
            || written.equals(Texts.lower(keyword))
            || CAPITALIZED.contains(written)) {
          return keyword;
        }
      }
    }
    return null;
  }

  /** The st, nd, rd or th after these digits, in the case of {@code sample}. */
  static String ordinalSuffix(String digits, String sample) {
    if (!Texts.isDigit(digits.charAt(digits.length() - 1))) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "\"" + digits + "\" is not a number");
    }
    int last =
        digits.length() > 1 && digits.charAt(digits.length() - 2) == '1'
            ? 0
            : digits.charAt(digits.length() - 1) - '0';
    return inCaseOf(sample, last == 1 ? "st" : last == 2 ? "nd" : last == 3 ? "rd" : "th");
  }

  /** All capitals or all small letters if the sample is; else unchanged. */
  static String inCaseOf(String sample, String word) {
    return sample.equals(Texts.upper(sample))
        ? Texts.upper(word)
        : sample.equals(Texts.lower(sample)) ? Texts.lower(word) : word;
  }

  static String roman(int number) {
    List<String> symbols = words("M CM D CD C XC L XL X IX V IV I");
    int[] values = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};
    StringBuilder out = new StringBuilder();
    int left = number;
    for (int i = 0; i < values.length; i++) {
      out.repeat(symbols.get(i), left / values[i]);
      left %= values[i];
    }
    return out.toString();
  }
}
