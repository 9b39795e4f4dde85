package turntable.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Sourced;

/** SELECT INTO, read as CREATE TABLE AS of the same query without its INTO clause. */
final class SelectInto {
  private SelectInto() {}

  /**
   * Reads the statement if it has INTO after a select list and outside all parentheses; else
   * returns null and reads nothing.
   */
  static SchemaChange.@Nullable CreateTableAs parse(Tokens in) {
    int before = tokensBeforeInto(in);
    if (before < 0) {
      return null;
    }
    String head = in.sourced(t -> skip(t, before)).text();
    in.expect("into");
    boolean temporary =
        in.peek(1).isLabel()
            && !in.peek(1).is("from")
            && !in.acceptAny("temp", "temporary").isEmpty();
    in.accept("table");
    var header =
        new SchemaChange.TableHeader(
            in.qualifiedName(), temporary, false, false, List.of(), SchemaChange.OnCommit.UNSTATED);
    String text =
        in.atStatementEnd()
            ? head
            : head + " " + in.sourced(t -> skip(t, Integer.MAX_VALUE)).text();
    Tokens rest = in.over(text);
    Sourced<Query> query = rest.sourced(QueryParser::query);
    if (!rest.atStatementEnd()) {
      throw rest.unexpected();
    }
    return new SchemaChange.CreateTableAs(header, List.of(), query, true, true);
  }

  private static int tokensBeforeInto(Tokens in) {
    int depth = 0;
    boolean inSelectList = false;
    for (int ahead = 0;
        in.peek(ahead).kind() != Token.Kind.END && !in.peek(ahead).is(";");
        ahead++) {
      String symbol = in.peek(ahead).symbol();
      depth +=
          switch (symbol) {
            case "(", "[" -> 1;
            case ")", "]" -> -1;
            default -> 0;
          };
      if (depth > 0 || (ahead > 0 && (in.peek(ahead - 1).is("as") || in.peek(ahead - 1).is(".")))) {
        continue;
      }
      if (symbol.equals("into")) {
        return inSelectList ? ahead : -1;
      }
      if (symbol.equals("from") && !in.peek(ahead - 1).is("distinct")) {
        return -1;
      }
      inSelectList |= symbol.equals("select");
    }
    return -1;
  }

  private static Token skip(Tokens in, int count) {
    for (int i = 0; i < count && !in.atStatementEnd(); i++) {
      in.next();
    }
    return in.peek();
  }
}
