package turntable.rewrite;

import java.util.List;
import java.util.StringJoiner;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;

/**
 * An expression in Spark SQL, with the type that Spark gives it.
 *
 * @param atomic whether it can stand beside an operator without parentheses
 */
record Sql(String text, SparkType type, boolean atomic) {
  static Sql atom(String text, SparkType type) {
    return new Sql(text, type, true);
  }

  static Sql condition(String text) {
    return new Sql(text, Simple.BOOLEAN, false);
  }

  static Sql call(String function, List<Sql> arguments, SparkType type) {
    return atom(function + "(" + list(arguments) + ")", type);
  }

  static Sql infix(Sql left, String operator, Sql right, SparkType type) {
    return new Sql(left.operand() + " " + operator + " " + right.operand(), type, false);
  }

  static String list(List<Sql> items) {
    StringJoiner list = new StringJoiner(", ");
    items.forEach(item -> list.add(item.text));
    return list.toString();
  }

  String operand() {
    return atomic ? text : "(" + text + ")";
  }

  Sql cast(SparkType target) {
    return type.equals(target) ? this : atom("CAST(" + text + " AS " + target.sql() + ")", target);
  }
}
