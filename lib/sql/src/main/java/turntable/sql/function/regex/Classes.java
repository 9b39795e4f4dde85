package turntable.sql.function.regex;

import java.util.HexFormat;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.Texts;

/** Character classes, which under the C collation hold only ASCII. */
final class Classes {
  static final IntPredicate WORD = c -> Texts.isLetter(c) || Texts.isDigit(c) || c == '_';

  private Classes() {}

  static @Nullable IntPredicate named(String name) {
    return switch (name) {
      case "alpha" -> Texts::isLetter;
      case "digit" -> Texts::isDigit;
      case "alnum" -> c -> c != '_' && WORD.test(c);
      case "word" -> WORD;
      case "upper" -> c -> c >= 'A' && c <= 'Z';
      case "lower" -> c -> c >= 'a' && c <= 'z';
      case "space" -> Texts::isSpace;
      case "blank" -> c -> c == ' ' || c == '\t';
      case "punct" -> c -> c > ' ' && c < 0x7f && !Texts.isLetter(c) && !Texts.isDigit(c);
      case "print" -> c -> c >= ' ' && c < 0x7f;
      case "graph" -> c -> c > ' ' && c < 0x7f;
      case "cntrl" -> Character::isISOControl;
      case "xdigit" -> HexFormat::isHexDigit;
      case "ascii" -> c -> c <= 0x7f;
      default -> null;
    };
  }

  /** The class that a backslash and this letter stand for. */
  static @Nullable IntPredicate shorthand(int letter) {
    IntPredicate members =
        switch (letter) {
          case 'd', 'D' -> Texts::isDigit;
          case 's', 'S' -> Texts::isSpace;
          case 'w', 'W' -> WORD;
          default -> null;
        };
    return members != null && letter < 'a' ? members.negate() : members;
  }

  static Node.@Nullable Position anchor(int letter) {
    return switch (letter) {
      case 'A' -> (_, at) -> at == 0;
      case 'Z' -> (text, at) -> at == text.length();
      case 'm' -> (text, at) -> !isWord(text, at - 1) && isWord(text, at);
      case 'M' -> (text, at) -> isWord(text, at - 1) && !isWord(text, at);
      case 'y' -> (text, at) -> isWord(text, at - 1) != isWord(text, at);
      case 'Y' -> (text, at) -> isWord(text, at - 1) == isWord(text, at);
      default -> null;
    };
  }

  private static boolean isWord(String text, int at) {
    return at >= 0 && at < text.length() && WORD.test(text.charAt(at));
  }
}
