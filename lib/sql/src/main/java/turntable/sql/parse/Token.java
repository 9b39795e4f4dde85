package turntable.sql.parse;

/**
 * One word, literal or sign.
 *
 * @param text a word in lower case; a string or quoted name with its escapes resolved
 * @param start the index in the source of its first char
 * @param position the same place in characters, counted from one
 */
record Token(Kind kind, String text, int start, int end, int position) {
  enum Kind {
    WORD,
    QUOTED_NAME,
    STRING,
    BITS,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /**
   * The keyword or sign that this token is, or an empty string for data that only looks like one.
   */
  String symbol() {
    return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? text : "";
  }

  boolean is(String symbol) {
    return symbol().equals(symbol);
  }

  boolean isLabel() {
    return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
  }

  /** Whether it can name a column or a table. */
  boolean isName() {
    return kind == Kind.QUOTED_NAME || (kind == Kind.WORD && Keywords.canNameColumn(text));
  }
}
