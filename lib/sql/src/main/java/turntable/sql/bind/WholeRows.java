package turntable.sql.bind;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import turntable.sql.parse.Identifiers;
import turntable.sql.parse.Parser;
import turntable.sql.parse.TokenEdits;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Spelling;

/** The places where a stored expression names its table, to mean a whole row. */
public final class WholeRows {
  private WholeRows() {}

  public static boolean areIn(String stored, Definition.Table table) {
    return !named(stored, table, "a").equals(named(stored, table, "b"));
  }

  /**
   * Spells each as {@code name.*}, which no later column can hide. In a row constructor a star
   * stands for the columns that there are now.
   */
  public static String named(String stored, Definition.Table table, String name) {
    List<String> columns = table.columns().stream().map(Definition.TableColumn::name).toList();
    List<Object> parts = Spelling.parts(Parser.parseExpression(stored));
    Set<Object> fields = new HashSet<>();
    for (Object part : parts) {
      if (part instanceof Expression.RowOf row) {
        fields.addAll(row.fields());
      }
    }
    String whole = Identifiers.quote(name) + ".*";
    Map<Integer, String> edits = new HashMap<>();
    for (Object part : parts) {
      if (part instanceof Expression.Star star) {
        edits.put(
            star.position(),
            fields.contains(star)
                ? String.join(", ", columns.stream().map(Identifiers::quote).toList())
                : whole);
      } else if (part instanceof Expression.ColumnName(var written, int position)
          && !columns.contains(written.getLast())) {
        edits.put(position, fields.contains(part) ? "COALESCE(" + whole + ")" : whole);
      }
    }
    return edits.isEmpty() ? stored : TokenEdits.replace(stored, edits);
  }
}
