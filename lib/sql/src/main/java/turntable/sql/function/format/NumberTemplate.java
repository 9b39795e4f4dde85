package turntable.sql.function.format;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.format.Template.Item;

/**
 * What a number's template says as a whole: how many digits it has on each side, and how it shows a
 * sign.
 */
final class NumberTemplate {
  /** Room for the longest numeric. */
  private static final int MAX_DIGITS = 200_000;

  final List<Item> items;
  int before;
  int after;

  /** The digits after V, by which the value is shifted. */
  int shift;

  /** The digit position of the first 0 before the point, or -1; and one past that of the last 0. */
  int firstZero = -1;

  int zerosEnd;

  /** The digits before an S, or -1 without one. */
  int digitsBeforeSign = -1;

  private final Set<String> keywords = new HashSet<>();

  NumberTemplate(String template) {
    items = Template.forNumbers(template);
    for (Item item : items) {
      if (!item.isLiteral()) {
        include(item.keyword().equals("D") ? "." : item.keyword());
      }
    }
  }

  boolean has(String keyword) {
    return keywords.contains(keyword);
  }

  boolean hasPlacedSign() {
    return has("MI") || has("PL") || has("SG");
  }

  private void include(String keyword) {
    forbid(has("EEEE"), "\"EEEE\" must be the last pattern used");
    switch (keyword) {
      case "9", "0" -> digit(keyword.equals("0"));
      case "." -> forbid(has(".") || has("V"), "multiple decimal points");
      case "V" -> forbid(has("."), "cannot use \"V\" and decimal point together");
      case "S" -> {
        forbid(
            has("S") || has("PR") || hasPlacedSign(),
            "cannot use \"S\" and \"PL\"/\"MI\"/\"SG\"/\"PR\" together");
        digitsBeforeSign = has(".") ? before : before + after;
      }
      case "MI", "PL", "SG" ->
          forbid(has("S"), "cannot use \"S\" and \"" + keyword + "\" together");
      case "PR" ->
          forbid(
              has("S") || hasPlacedSign(),
              "cannot use \"PR\" and \"S\"/\"PL\"/\"MI\"/\"SG\" together");
      case "EEEE" ->
          forbid(
              hasPlacedSign() || Stream.of("FM", "B", "S", "PR", "RN", "V").anyMatch(this::has),
              "\"EEEE\" is incompatible with other formats");
      default -> {}
    }
    keywords.add(keyword);
  }

  private void digit(boolean zero) {
    forbid(has("PR"), "digits must be ahead of \"PR\"");
    if (zero && firstZero < 0 && !has(".")) {
      firstZero = before;
    }
    if (has("V") && !zero) {
      shift++;
    } else if (has(".")) {
      after++;
    } else {
      before++;
    }
    zerosEnd = zero ? before + after : zerosEnd;
    if (before + after + shift > MAX_DIGITS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a template can have at most " + MAX_DIGITS + " digits");
    }
  }

  private static void forbid(boolean violated, String message) {
    if (violated) {
      throw new SqlException(SqlState.SYNTAX_ERROR, message);
    }
  }
}
