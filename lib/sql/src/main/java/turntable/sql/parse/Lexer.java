package turntable.sql.parse;

import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.StatementLimits;
import turntable.sql.parse.Token.Kind;

/** Splits text into tokens, one at a time, dropping white space and comments. */
final class Lexer {

  private static final String OPERATOR_CHARS = "+-*/<>=~!@#%^&|`?";
  private static final String STANDARD_OPERATOR_CHARS = "+-*/<>=";

  private final String source;
  private int at;
  private int start;
  private int countedTo;
  private int position = 1;

  /** Up to here, a run of operator characters is known to hold only signs, each its own token. */
  private int signsEnd;

  Lexer(String source) {
    if (source.length() > StatementLimits.MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "query string is longer than " + StatementLimits.MAX_CHARACTERS + " characters");
    }
    this.source = source;
  }

  Token next() {
    skipBlanks();
    begin();
    if (at >= source.length()) {
      return token(Kind.END, "");
    }
    char c = source.charAt(at);
    if (isNameStart(c)) {
      return wordOrPrefixedLiteral(c);
    }
    if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
      return number();
    }
    return switch (c) {
      case '\'' -> token(Kind.STRING, string(false));
      case '"' -> token(Kind.QUOTED_NAME, Identifiers.truncate(quotedName()));
      case '$' -> isDigit(peek(1)) ? parameter() : dollarQuoted();
      case '(' -> punctuation("(");
      case ')' -> punctuation(")");
      case ',' -> punctuation(",");
      case '.' -> punctuation(peek(1) == '.' ? ".." : ".");
      case ':' -> punctuation(peek(1) == ':' ? "::" : peek(1) == '=' ? ":=" : ":");
      default -> OPERATOR_CHARS.indexOf(c) >= 0 ? operator() : punctuation(String.valueOf(c));
    };
  }

  private void begin() {
    start = at;
    position += source.codePointCount(countedTo, start);
    countedTo = start;
  }

  private Token token(Kind kind, String text) {
    return new Token(kind, text, start, at, position);
  }

  private Token punctuation(String sign) {
    at += sign.length();
    return token(Kind.PUNCTUATION, sign);
  }

  private char peek(int ahead) {
    return at + ahead < source.length() ? source.charAt(at + ahead) : 0;
  }

  private void skipBlanks() {
    while (true) {
      skipSpaceAndLineComments();
      if (peek(0) != '/' || peek(1) != '*') {
        return;
      }
      skipBlockComment();
    }
  }

  /** Returns whether a line ended. */
  private boolean skipSpaceAndLineComments() {
    boolean newLine = false;
    while (true) {
      char c = peek(0);
      if (c == ' ' || c == '\t' || c == '\f' || c == '\n' || c == '\r') {
        newLine |= c == '\n' || c == '\r';
        at++;
      } else if (c == '-' && peek(1) == '-') {
        while (at < source.length() && peek(0) != '\n' && peek(0) != '\r') {
          at++;
        }
      } else {
        return newLine;
      }
    }
  }

  private void skipBlockComment() {
    begin();
    int depth = 0;
    do {
      if (at >= source.length()) {
        throw error("unterminated /* comment");
      }
      int change = source.startsWith("/*", at) ? 1 : source.startsWith("*/", at) ? -1 : 0;
      depth += change;
      at += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  private Token wordOrPrefixedLiteral(char first) {
    if (peek(1) == '\'') {
      switch (first) {
        case 'e', 'E' -> {
          at++;
          return token(Kind.STRING, string(true));
        }
        case 'n', 'N' -> {
          at++;
          return token(Kind.WORD, "nchar");
        }
        case 'b', 'B', 'x', 'X' -> {
          at++;
          return token(Kind.BITS, first + string(false));
        }
        default -> {}
      }
    }
    if ((first == 'u' || first == 'U') && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
      at += 2;
      return peek(0) == '"'
          ? token(Kind.QUOTED_NAME, Identifiers.truncate(unicode(quotedName())))
          : token(Kind.STRING, unicode(string(false)));
    }
    boolean capitals = false;
    for (char c = first; isNameStart(c) || isDigit(c) || c == '$'; c = peek(0)) {
      capitals |= c >= 'A' && c <= 'Z';
      at++;
    }
    if (!capitals) {
      return token(Kind.WORD, Identifiers.truncate(source.substring(start, at)));
    }
    char[] letters = new char[at - start];
    for (int i = 0; i < letters.length; i++) {
      char c = source.charAt(start + i);
      letters[i] = c >= 'A' && c <= 'Z' ? (char) (c + 'a' - 'A') : c;
    }
    return token(Kind.WORD, Identifiers.truncate(new String(letters)));
  }

  private Token number() {
    skipDigits();
    if (peek(0) == '.' && peek(1) != '.') {
      at++;
      skipDigits();
    }
    if (peek(0) == 'e' || peek(0) == 'E') {
      int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
      if (isDigit(peek(1 + sign))) {
        at += 1 + sign;
        skipDigits();
      }
    }
    rejectJunk("numeric literal");
    return token(Kind.NUMBER, source.substring(start, at));
  }

  private Token parameter() {
    at++;
    skipDigits();
    rejectJunk("parameter");
    return token(Kind.PARAMETER, source.substring(start + 1, at));
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      at++;
    }
  }

  private void rejectJunk(String what) {
    if (isNameStart(peek(0))) {
      while (isNameStart(peek(0)) || isDigit(peek(0))) {
        at++;
      }
      throw error("trailing junk after " + what);
    }
  }

  /** Reads a string and any others that follow it on later lines. */
  private String string(boolean backslashes) {
    String text = quoted('\'', backslashes);
    StringBuilder joined = null;
    int end = at;
    while (skipSpaceAndLineComments() && peek(0) == '\'') {
      joined =
          (joined == null ? new StringBuilder(text) : joined).append(quoted('\'', backslashes));
      end = at;
    }
    at = end;
    String whole = joined == null ? text : joined.toString();
    return backslashes ? Escapes.backslashes(whole) : whole;
  }

  private String unicode(String text) {
    int end = at;
    skipSpaceAndLineComments();
    if (source.regionMatches(true, at, "uescape", 0, 7) && !isNameStart(peek(7))) {
      throw SqlException.unsupported("UESCAPE");
    }
    at = end;
    return Escapes.unicode(text);
  }

  private String quotedName() {
    String name = quoted('"', false);
    if (name.isEmpty()) {
      throw error("zero-length delimited identifier");
    }
    return name;
  }

  /** Reads up to the closing quote, undoubling quotes and leaving backslash escapes as they are. */
  private String quoted(char quote, boolean backslashes) {
    StringBuilder text = new StringBuilder();
    int from = ++at;
    while (at < source.length()) {
      char c = source.charAt(at++);
      if (c == '\\' && backslashes) {
        at++;
      } else if (c == quote) {
        text.append(source, from, at - 1);
        if (peek(0) != quote) {
          return text.toString();
        }
        from = at++;
      }
    }
    throw error(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string");
  }

  private Token dollarQuoted() {
    int length = 1;
    while (isNameStart(peek(length)) || isDigit(peek(length))) {
      length++;
    }
    if (peek(length) != '$') {
      return punctuation("$");
    }
    String tag = source.substring(at, at + length + 1);
    int from = at + tag.length();
    int end = source.indexOf(tag, from);
    at = end < 0 ? source.length() : end + tag.length();
    if (end < 0) {
      throw error("unterminated dollar-quoted string");
    }
    return token(Kind.STRING, source.substring(from, end));
  }

  /**
   * An operator of the standard's characters cannot end in a sign, so that {@code a=-1} means what
   * it seems to.
   */
  private Token operator() {
    boolean standard = true;
    do {
      standard &= STANDARD_OPERATOR_CHARS.indexOf(peek(0)) >= 0;
      at++;
    } while (at > signsEnd
        && OPERATOR_CHARS.indexOf(peek(0)) >= 0
        && !source.startsWith("--", at)
        && !source.startsWith("/*", at));
    signsEnd = Math.max(signsEnd, at);
    while (standard && at - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
      at--;
    }
    if (at - start > Identifiers.MAX_BYTES) {
      throw error("operator too long");
    }
    String text = source.substring(start, at);
    return token(
        text.equals("=>") ? Kind.PUNCTUATION : Kind.OPERATOR, text.equals("!=") ? "<>" : text);
  }

  private SqlException error(String problem) {
    return Tokens.errorAt(problem, source, start, Math.min(at, source.length()), position);
  }

  private static boolean isNameStart(char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 0x80;
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }
}
