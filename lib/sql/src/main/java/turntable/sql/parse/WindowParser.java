package turntable.sql.parse;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.WindowCall;
import turntable.sql.plan.WindowCall.Edge;
import turntable.sql.plan.WindowCall.Exclusion;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.WindowSpec;
import turntable.sql.syntax.WindowSpec.Bound;

/** Window definitions and their frames. */
final class WindowParser {
  private static final Set<String> CLAUSE_WORDS = Keywords.words("partition rows range groups");

  private WindowParser() {}

  static WindowSpec over(Tokens in) {
    int position = in.position();
    return in.at("(")
        ? definition(in)
        : new WindowSpec(in.name(), true, List.of(), List.of(), null, position);
  }

  static WindowSpec definition(Tokens in) {
    int position = in.position();
    in.expect("(");
    String base =
        in.peek().isName() && !CLAUSE_WORDS.contains(in.peek().symbol()) ? in.name() : null;
    List<Expression> partition =
        in.accept("partition", "by") ? ExpressionParser.expressions(in) : List.of();
    List<Query.Ordering> order = QueryParser.orderBy(in);
    WindowSpec.Frame frame = in.at(")") ? null : frame(in);
    in.expect(")");
    return new WindowSpec(base, false, partition, order, frame, position);
  }

  private static WindowSpec.Frame frame(Tokens in) {
    WindowCall.Unit unit =
        WindowCall.Unit.valueOf(in.expectAny("rows", "range", "groups").toUpperCase(Locale.ROOT));
    int position = in.position();
    boolean between = in.accept("between");
    Bound start = bound(in);
    if (between) {
      in.expect("and");
    }
    Bound end = between ? bound(in) : new Bound(Edge.CURRENT_ROW, null);
    String problem = problem(start.edge(), end.edge());
    if (problem != null) {
      throw new SqlException(SqlState.WINDOWING_ERROR, problem).at(position);
    }
    return new WindowSpec.Frame(
        unit, start, end, in.accept("exclude") ? exclusion(in) : Exclusion.NO_OTHERS);
  }

  private static @Nullable String problem(Edge start, Edge end) {
    if (start == Edge.UNBOUNDED_FOLLOWING) {
      return "frame start cannot be UNBOUNDED FOLLOWING";
    }
    if (end == Edge.UNBOUNDED_PRECEDING) {
      return "frame end cannot be UNBOUNDED PRECEDING";
    }
    if (start.compareTo(end) <= 0) {
      return null;
    }
    return "frame starting from "
        + (start == Edge.CURRENT_ROW ? "current" : "following")
        + " row cannot have preceding rows";
  }

  private static Bound bound(Tokens in) {
    if (in.accept("unbounded", "preceding")) {
      return new Bound(Edge.UNBOUNDED_PRECEDING, null);
    }
    if (in.accept("unbounded", "following")) {
      return new Bound(Edge.UNBOUNDED_FOLLOWING, null);
    }
    if (in.accept("current", "row")) {
      return new Bound(Edge.CURRENT_ROW, null);
    }
    Expression offset = ExpressionParser.expression(in);
    return new Bound(
        in.expectAny("preceding", "following").equals("preceding")
            ? Edge.PRECEDING
            : Edge.FOLLOWING,
        offset);
  }

  private static Exclusion exclusion(Tokens in) {
    if (in.accept("current", "row")) {
      return Exclusion.CURRENT_ROW;
    }
    if (in.accept("no", "others")) {
      return Exclusion.NO_OTHERS;
    }
    return in.expectAny("group", "ties").equals("group") ? Exclusion.GROUP : Exclusion.TIES;
  }
}
