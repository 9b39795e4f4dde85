package turntable.dialectb;

/** A word, symbol or literal. The text of a string or a quoted name is its value. */
record Token(Kind kind, String text) {
  enum Kind {
    WORD,
    QUOTED_NAME,
    NUMBER,
    STRING,
    PARAMETER,
    SYMBOL,
    END
  }

  /** Whether this is the keyword or symbol. Words are folded to lower case. */
  boolean is(String expected) {
    return (kind == Kind.WORD || kind == Kind.SYMBOL) && text.equals(expected);
  }
}
