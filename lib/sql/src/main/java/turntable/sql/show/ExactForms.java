package turntable.sql.show;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Identifiers;
import turntable.sql.syntax.Expression;

/**
 * The expressions that PostgreSQL shows in another shape, or that need types to be shown, as they
 * are stored.
 */
record ExactForms(ExpressionPrinter printer) {
  /** The operators that need no parentheses when one is repeated. */
  private static final Set<String> RUNNING = Set.of("||", "+", "-", "*", "/", "->");

  /** Null if the usual form is exact. */
  @Nullable Shown show(Expression expression) {
    String text =
        switch (expression) {
          case Expression.Cast cast -> cast(cast);
          case Expression.Infix infix ->
              run(infix).stream()
                  .map(this::text)
                  .collect(Collectors.joining(" " + infix.operator() + " ", "(", ")"));
          case Expression.IsDistinct test ->
              "(%s IS %sDISTINCT FROM %s)"
                  .formatted(text(test.left()), not(test.negated()), text(test.right()));
          case Expression.Between test ->
              "(%s %sBETWEEN %s%s AND %s)"
                  .formatted(
                      text(test.value()),
                      not(test.negated()),
                      test.symmetric() ? "SYMMETRIC " : "",
                      text(test.low()),
                      text(test.high()));
          case Expression.In test ->
              "(%s %sIN (%s))"
                  .formatted(
                      text(test.value()),
                      not(test.negated()),
                      Layout.list(test.candidates(), this::text));
          case Expression.QuantifiedArray test ->
              "(%s %s %s (%s))"
                  .formatted(
                      text(test.value()),
                      test.operator(),
                      test.all() ? "ALL" : "ANY",
                      text(test.array()));
          case Expression.NamedArgument argument ->
              (argument.isVariadic() ? "VARIADIC " : Identifiers.quote(argument.name()) + " => ")
                  + text(argument.value());
          // Only an older expression that could not be resolved has the last three.
          case Expression.ColumnName name -> dotted(name.parts());
          case Expression.Star star -> dotted(star.qualifier()) + ".*";
          case Expression.FieldOf access ->
              "("
                  + text(access.row())
                  + ")."
                  + (access.field() == null ? "*" : Identifiers.quote(access.field()));
          default -> null;
        };
    return text == null ? null : Shown.closed(text);
  }

  /** The operands of an operator, and of its repeats on the left. */
  static List<Expression> run(Expression.Infix last) {
    Deque<Expression> operands = new ArrayDeque<>(List.of(last.right()));
    Expression first = last.left();
    while (RUNNING.contains(last.operator())
        && first instanceof Expression.Infix link
        && link.operator().equals(last.operator())) {
      operands.push(link.right());
      first = link.left();
    }
    operands.push(first);
    return List.copyOf(operands);
  }

  private String cast(Expression.Cast cast) {
    String operand = text(cast.operand());
    Style style = printer.style();
    return (operand.startsWith("-") ? "(" + operand + ")" : operand)
        + "::"
        + (cast.type().name().name().equals("jsonpath")
            ? "pg_catalog.jsonpath"
            : style.typeName(style.resolve(cast.type())));
  }

  private String text(Expression expression) {
    return printer.show(expression).text();
  }

  private static String not(boolean negated) {
    return negated ? "NOT " : "";
  }

  private static String dotted(List<String> parts) {
    return parts.stream().map(Identifiers::quote).collect(Collectors.joining("."));
  }
}
