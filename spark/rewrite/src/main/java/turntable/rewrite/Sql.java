package turntable.rewrite;

import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;

/** An expression in Spark SQL, with the type that Spark gives it. */
record Sql(String text, SparkType type, Precedence precedence) {
  /**
   * How tightly the text holds together. It decides on parentheses, whatever node gave the text.
   */
  enum Precedence {
    ATOM,
    /** Any operator that binds at least as tightly as AND. */
    OPERATOR,
    OR
  }

  static Sql atom(String text, SparkType type) {
    return new Sql(text, type, Precedence.ATOM);
  }

  /** The text must have no OR outside parentheses. */
  static Sql condition(String text) {
    return new Sql(text, Simple.BOOLEAN, Precedence.OPERATOR);
  }

  static Sql and(List<Sql> terms) {
    return condition(
        terms.isEmpty()
            ? "TRUE"
            : terms.stream().map(Sql::conjunct).collect(Collectors.joining(" AND ")));
  }

  static Sql or(List<Sql> terms) {
    return new Sql(
        terms.isEmpty()
            ? "FALSE"
            : terms.stream().map(Sql::conjunct).collect(Collectors.joining(" OR ")),
        Simple.BOOLEAN,
        Precedence.OR);
  }

  static Sql call(String function, List<Sql> arguments, SparkType type) {
    return atom(function + "(" + list(arguments) + ")", type);
  }

  static Sql infix(Sql left, String operator, Sql right, SparkType type) {
    return new Sql(
        left.operand() + " " + operator + " " + right.operand(), type, Precedence.OPERATOR);
  }

  static String list(List<Sql> items) {
    StringJoiner list = new StringJoiner(", ");
    items.forEach(item -> list.add(item.text));
    return list.toString();
  }

  String operand() {
    return precedence == Precedence.ATOM ? text : "(" + text + ")";
  }

  private String conjunct() {
    return precedence == Precedence.OR ? operand() : text;
  }

  Sql cast(SparkType target) {
    return type.equals(target) ? this : atom("CAST(" + text + " AS " + target.sql() + ")", target);
  }
}
