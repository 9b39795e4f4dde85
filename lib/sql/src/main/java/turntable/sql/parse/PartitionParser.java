package turntable.sql.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.SchemaChange;

/** The clauses that divide a table. */
final class PartitionParser {
  private PartitionParser() {}

  static SchemaChange.@Nullable PartitionBy partitionBy(Tokens in) {
    if (!in.accept("partition", "by")) {
      return null;
    }
    in.refuse("partitioning by hash", "hash");
    String strategy = in.name();
    if (!strategy.equals("range") && !strategy.equals("list")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized partitioning strategy \"" + strategy + '"');
    }
    return new SchemaChange.PartitionBy(
        strategy.equals("range"), in.parenthesizedList(PartitionParser::keyColumn));
  }

  private static String keyColumn(Tokens in) {
    if (!in.peek().isName() || !(in.peek(1).is(",") || in.peek(1).is(")"))) {
      throw in.unsupported("a partition key other than plain columns");
    }
    return in.name();
  }

  static SchemaChange.PartitionBound bound(Tokens in) {
    if (in.accept("default")) {
      return new SchemaChange.PartitionBound(List.of(), List.of());
    }
    in.expect("for", "values");
    in.refuse("partitioning by hash", "with");
    if (in.expectAny("in", "from").equals("in")) {
      return new SchemaChange.PartitionBound(values(in), List.of());
    }
    List<Expression> from = values(in);
    in.expect("to");
    return new SchemaChange.PartitionBound(from, values(in));
  }

  private static List<Expression> values(Tokens in) {
    return in.parenthesizedList(ExpressionParser::expression);
  }
}
