package turntable.sql.parse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Token.Kind;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Spelling;

/** Replaces the names of tables in the text of a query. */
public final class TableRenamer {
  private TableRenamer() {}

  /**
   * {@code replacement} gives the text for a table's name, or null to keep it. A name that the
   * query also gives to a WITH query is kept.
   */
  public static String rename(
      String query, Function<FromItem.Named, @Nullable String> replacement) {
    List<Object> nodes = Spelling.parts(Parser.parseStatement(query));
    Set<String> common =
        nodes.stream()
            .flatMap(node ->
                node instanceof Query.CommonTable table ? Stream.of(table.name()) : Stream.empty())
            .collect(Collectors.toSet());
    Map<Integer, FromItem.Named> byPosition = new HashMap<>();
    for (Object node : nodes) {
      if (node instanceof FromItem.Named table
          && (table.name().schema() != null || !common.contains(table.name().name()))) {
        byPosition.put(table.name().position(), table);
      }
    }
    StringBuilder renamed = new StringBuilder();
    int copied = 0;
    for (Tokens in = new Tokens(query); !in.at(Kind.END); ) {
      FromItem.Named table = byPosition.get(in.position());
      Token first = in.next();
      String text = table == null ? null : replacement.apply(table);
      if (text != null) {
        Token last = first;
        while (in.accept(".")) {
          last = in.next();
        }
        renamed.append(query, copied, first.start()).append(text);
        copied = last.end();
      }
    }
    return renamed.append(query, copied, query.length()).toString();
  }
}
