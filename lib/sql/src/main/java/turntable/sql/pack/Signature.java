package turntable.sql.pack;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import turntable.sql.function.AggregateFunction;
import turntable.sql.function.Functions;
import turntable.sql.function.ScalarFunction;
import turntable.sql.function.TableFunction;
import turntable.sql.type.SqlType;

/**
 * Names one PostgreSQL function in a call of the pack, and the time zone that it runs in: {@code
 * to_char(timestamptz, text) text in Europe/London}.
 */
public record Signature(String name, List<SqlType> parameters, SqlType result, ZoneId zone) {
  private static final String IN = " in ";

  public ScalarFunction scalar() {
    return Functions.exact(name, parameters, result);
  }

  public AggregateFunction aggregate() {
    return Functions.kind(name) == Functions.Kind.ORDERED_SET
        ? Functions.orderedSet(
            name, parameters.getFirst(), parameters.subList(1, parameters.size()))
        : Functions.aggregate(name, parameters);
  }

  public TableFunction table() {
    return Functions.table(name, parameters);
  }

  public String text() {
    StringJoiner types = new StringJoiner(", ", name + "(", ") " + TypeLabel.of(result));
    parameters.forEach(type -> types.add(TypeLabel.of(type)));
    return zone.equals(ZoneOffset.UTC) ? types.toString() : types + IN + zone.getId();
  }

  public static Signature parse(String text) {
    int in = text.indexOf(IN, text.lastIndexOf(')'));
    int end = in < 0 ? text.length() : in;
    int open = text.indexOf('(');
    int close = text.lastIndexOf(") ", end - 2);
    List<SqlType> parameters = new ArrayList<>();
    for (int from = open + 1; from < close; ) {
      int comma = text.indexOf(", ", from);
      int to = comma < 0 ? close : comma;
      parameters.add(TypeLabel.parse(text.substring(from, to)));
      from = to + 2;
    }
    return new Signature(
        text.substring(0, open),
        List.copyOf(parameters),
        TypeLabel.parse(text.substring(close + 2, end)),
        in < 0 ? ZoneOffset.UTC : ZoneId.of(text.substring(in + IN.length())));
  }
}
