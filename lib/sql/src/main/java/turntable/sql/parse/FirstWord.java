package turntable.sql.parse;

import java.util.Set;

/** What can be told of a statement without parsing it. */
public final class FirstWord {
  private static final Set<String> OF_QUERIES_AND_WRITES =
      Set.of("(", "select", "with", "values", "table", "insert", "update", "delete", "merge");

  private FirstWord() {}

  public static boolean startsQueryOrWrite(String text) {
    return OF_QUERIES_AND_WRITES.contains(new Lexer(text).next().symbol());
  }
}
