package turntable.sql.plan;

import java.util.List;
import java.util.stream.IntStream;
import turntable.sql.plan.BoundStatement.ResultColumn;
import turntable.sql.schema.Relation;

/**
 * A locking read locks the rows of one table. If it names more, it returns their whole rows after
 * its own columns, and a proxy locks those.
 *
 * @param first the place of the row's first column among the results
 */
public record JoinedRows(Relation table, int first) {
  /** Longer than any name that a statement can give to a column. */
  private static final String START =
      "the first column of a joined row that is to be locked after this statement";

  private static final String REST =
      "another column of a joined row that is to be locked after this statement";

  public static String nameOf(int column) {
    return column == 0 ? START : REST;
  }

  public static List<JoinedRows> of(BoundStatement statement) {
    List<ResultColumn> results = statement.results();
    if (results.isEmpty() || !isHidden(results.getLast())) {
      return List.of();
    }
    return IntStream.range(0, results.size())
        .filter(i -> results.get(i).name().equals(START))
        .mapToObj(i -> new JoinedRows(statement.relations().get(results.get(i).slot()), i))
        .toList();
  }

  /** Whether the client is not to see it. */
  public static boolean isHidden(ResultColumn column) {
    return column.name().equals(START) || column.name().equals(REST);
  }
}
