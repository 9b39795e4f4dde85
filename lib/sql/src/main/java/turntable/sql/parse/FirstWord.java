package turntable.sql.parse;

import java.util.Set;

/** What can be told of a statement without parsing it. */
public final class FirstWord {
  private static final Set<String> OF_QUERIES = Set.of("(", "select", "with", "values", "table");
  private static final Set<String> OF_WRITES = Set.of("insert", "update", "delete", "merge");

  private FirstWord() {}

  public static boolean startsQueryOrWrite(String text) {
    String word = new Lexer(text).next().symbol();
    return OF_QUERIES.contains(word) || OF_WRITES.contains(word);
  }
}
