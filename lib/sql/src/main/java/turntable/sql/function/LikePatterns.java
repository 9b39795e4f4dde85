package turntable.sql.function;

import java.util.List;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.sql.memory.WorkMemory;
import turntable.sql.type.Texts;

/** LIKE and ILIKE. */
final class LikePatterns {
  private LikePatterns() {}

  static void register(Registry r) {
    // A char(n) is matched with its padding.
    for (String types : List.of("(text, text): bool", "(bpchar, text): bool")) {
      r.add("~~" + types, a -> matches(a.text(0), a.text(1)));
      r.add("!~~" + types, a -> !matches(a.text(0), a.text(1)));
      r.add("~~*" + types, a -> matches(Texts.lower(a.text(0)), Texts.lower(a.text(1))));
      r.add("!~~*" + types, a -> !matches(Texts.lower(a.text(0)), Texts.lower(a.text(1))));
    }
    r.add(
        "like_escape(text, text): text",
        a -> withBackslashes(a.text(0), escapeCharacter(a.text(1))));
  }

  /**
   * On a mismatch only the last % need take one more character, so time is at worst the product of
   * the lengths.
   */
  private static boolean matches(String text, String pattern) {
    int t = 0;
    int p = 0;
    int retryText = 0;
    int retryPattern = -1;
    Effort effort = new Effort();
    while (t < text.length()) {
      char wanted = p < pattern.length() ? pattern.charAt(p++) : 0;
      if (wanted == '%') {
        if (p == pattern.length()) {
          return true;
        }
        retryPattern = p;
        retryText = t;
      } else if (wanted == '_') {
        t += Character.charCount(text.codePointAt(t));
      } else if ((wanted == '\\' ? escaped(pattern, p++) : wanted) == text.charAt(t)) {
        t++;
      } else if (retryPattern < 0) {
        return false;
      } else {
        effort.add(p - retryPattern + 1);
        retryText += Character.charCount(text.codePointAt(retryText));
        char next = pattern.charAt(retryPattern);
        retryText =
            next == '_' || next == '\\' || next == '%' ? retryText : text.indexOf(next, retryText);
        if (retryText < 0) {
          return false;
        }
        t = retryText;
        p = retryPattern;
      }
    }
    while (p < pattern.length() && pattern.charAt(p) == '%') {
      p++;
    }
    return p == pattern.length();
  }

  private static char escaped(String pattern, int index) {
    if (index == pattern.length()) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    return pattern.charAt(index);
  }

  /** The character of an ESCAPE clause, or -1 if it is empty. */
  static int escapeCharacter(String text) {
    if (Texts.length(text) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    return text.isEmpty() ? -1 : text.codePointAt(0);
  }

  private static String withBackslashes(String pattern, int escape) {
    WorkMemory.expectValue(2L * pattern.length());
    StringBuilder out = new StringBuilder();
    boolean afterEscape = false;
    for (int c : pattern.codePoints().toArray()) {
      if (!afterEscape && (c == escape || c == '\\')) {
        out.append('\\');
      }
      afterEscape = !afterEscape && c == escape;
      if (!afterEscape) {
        out.appendCodePoint(c);
      }
    }
    return out.toString();
  }
}
