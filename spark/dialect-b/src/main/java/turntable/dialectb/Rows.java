package turntable.dialectb;

import java.util.List;
import java.util.stream.IntStream;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;

/** A plan, and the names and Spark types of the columns that a query shows from it. */
record Rows(Plan plan, List<Field> fields) {
  record Field(String qualifier, String name, Typed value) {}

  /** The rows of a plan whose output has these names and types. */
  static Rows of(Plan plan, List<String> names, List<SparkType> types) {
    List<Column> output = plan.output();
    return new Rows(
        plan,
        IntStream.range(0, names.size())
            .mapToObj(i ->
                new Field(
                    "", names.get(i), new Typed(new Expr.Reference(output.get(i)), types.get(i))))
            .toList());
  }

  List<String> names() {
    return fields.stream().map(Field::name).toList();
  }

  List<Typed> values() {
    return fields.stream().map(Field::value).toList();
  }

  List<SparkType> types() {
    return fields.stream().map(field -> field.value().type()).toList();
  }

  Rows over(Plan other) {
    return new Rows(other, fields);
  }
}
