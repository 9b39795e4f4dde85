package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Casts;
import turntable.sql.function.Functions;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.ArrayOf;
import turntable.sql.syntax.Expression.ArrayQuery;
import turntable.sql.syntax.Expression.Between;
import turntable.sql.syntax.Expression.CaseWhen;
import turntable.sql.syntax.Expression.Cast;
import turntable.sql.syntax.Expression.Collate;
import turntable.sql.syntax.Expression.ColumnId;
import turntable.sql.syntax.Expression.ColumnName;
import turntable.sql.syntax.Expression.Default;
import turntable.sql.syntax.Expression.ExistsQuery;
import turntable.sql.syntax.Expression.FieldId;
import turntable.sql.syntax.Expression.FieldOf;
import turntable.sql.syntax.Expression.FunctionCall;
import turntable.sql.syntax.Expression.In;
import turntable.sql.syntax.Expression.Infix;
import turntable.sql.syntax.Expression.Is;
import turntable.sql.syntax.Expression.IsDistinct;
import turntable.sql.syntax.Expression.Junction;
import turntable.sql.syntax.Expression.Literal;
import turntable.sql.syntax.Expression.NamedArgument;
import turntable.sql.syntax.Expression.Negation;
import turntable.sql.syntax.Expression.Placeholder;
import turntable.sql.syntax.Expression.Prefix;
import turntable.sql.syntax.Expression.QuantifiedArray;
import turntable.sql.syntax.Expression.QuantifiedQuery;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.SpecialForm;
import turntable.sql.syntax.Expression.Star;
import turntable.sql.syntax.Expression.Subquery;
import turntable.sql.syntax.Expression.Subscript;
import turntable.sql.syntax.QualifiedName;
import turntable.sql.type.NamedType;
import turntable.sql.type.Numerics;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Binds literals, operators and casts, and hands every other kind of expression to its own binder.
 */
final class ExpressionBinder {
  /**
   * Shorter runs of {@code ||} keep their written shape, so that GROUP BY can match a part of them.
   */
  private static final int LONG_CONCATENATION = 64;

  /** PostgreSQL has these operators for each pair of integer types, and casts neither operand. */
  private static final Set<String> ACROSS_WIDTHS = Set.of("+", "-", "*", "/");

  private ExpressionBinder() {}

  static Expr bind(Expression expression, Scope scope) {
    scope.binding().descend(1);
    Object outer = scope.binding().enter(expression);
    try {
      Expr value = dispatch(expression, scope);
      Collations collations = scope.binding().collations();
      Derivation before = expression instanceof Collate ? collations.of(value) : null;
      Expr noted = collations.note(expression, value, scope.binding().slots()::inOlderView);
      if (before != null) {
        scope.binding().forms().noteClause(noted, ((Collate) expression).collation(), before);
      }
      if (scope.binding().slots().isResolving()) {
        scope.binding().slots().note(found -> found.madeRows().noteValue(expression, noted));
      }
      return noted;
    } catch (SqlException e) {
      throw e.at(expression.position());
    } finally {
      scope.binding().enter(outer);
      scope.binding().ascend(1);
    }
  }

  private static Expr dispatch(Expression expression, Scope scope) {
    return switch (expression) {
      case Literal literal -> {
        Expr value = literal(literal);
        Literals.noteValue(literal, value);
        yield value;
      }
      case ColumnName name -> VariableUses.columnOrVariable(name, scope);
      case ColumnId id -> scope.column(id);
      case FieldId field -> CompositeBinder.field(field, scope);
      case Expression.Constant constant -> Constants.bind(constant, scope.binding());
      case Placeholder variable when VariableUses.areSought() ->
          VariableUses.byNumber(variable, scope);
      case Placeholder(var number, var position) -> {
        if (scope.clause().isStored()) {
          throw Parameters.undefined(number, position);
        }
        Expr value = scope.binding().parameters().reference(number, position, scope.binding());
        if (value.type().equals(SqlType.JSONPATH)) {
          throw SqlException.unsupported("type jsonpath");
        }
        yield value;
      }
      case Infix infix -> infix(infix, scope);
      case Prefix prefix ->
          operator(scope.binding(), prefix.operator(), List.of(scope.bind(prefix.operand())));
      case Junction junction -> junction(junction, scope);
      case Negation negation ->
          new Expr.Not(scope.argument(negation.operand(), SqlType.BOOL, "NOT"));
      case Is test -> ComparisonBinder.test(test, scope);
      case IsDistinct test -> ComparisonBinder.distinct(test, scope);
      case Between between -> ComparisonBinder.between(between, scope);
      case In in -> ComparisonBinder.in(in, scope);
      case QuantifiedArray quantified -> ComparisonBinder.quantified(quantified, scope);
      case QuantifiedQuery quantified -> SubqueryBinder.quantified(quantified, scope);
      case Subquery subquery -> SubqueryBinder.scalar(subquery.query(), scope);
      case ExistsQuery exists -> SubqueryBinder.exists(exists.query(), scope);
      case ArrayQuery array -> SubqueryBinder.array(array.query(), scope);
      case ArrayOf array -> CompositeBinder.array(array, null, scope);
      case RowOf row -> CompositeBinder.row(row, scope);
      case Subscript subscript -> CompositeBinder.subscript(subscript, scope);
      case FieldOf field -> CompositeBinder.field(field, scope);
      case Star star -> scope.wholeRow(star, scope.range(star.qualifier(), star.position()));
      case Cast cast -> cast(cast, scope);
      case Expression.Inlined inlined -> scope.bind(inlined.body());
      case Collate collate -> collate(collate, scope);
      case CaseWhen choice -> ConditionalBinder.caseWhen(choice, scope);
      case SpecialForm form -> ConditionalBinder.specialForm(form, scope);
      case FunctionCall call -> CallBinder.bind(call, scope);
      case Default _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
      case NamedArgument argument ->
          throw SqlException.unsupported(
              (argument.isVariadic() ? "a VARIADIC" : "a named") + " argument of this function");
    };
  }

  private static Expr literal(Literal literal) {
    return switch (literal.kind()) {
      case NULL -> Coercions.nullOf(SqlType.UNKNOWN);
      case BOOLEAN -> literal.text().equals("true") ? Exprs.TRUE : Exprs.FALSE;
      case STRING -> new Expr.Constant(literal.text(), SqlType.UNKNOWN);
      case NUMBER -> {
        SqlType type = Literal.numberType(literal.text());
        yield new Expr.Constant(
            type.equals(SqlType.NUMERIC)
                ? Numerics.parse(literal.text())
                : (Object) Long.parseLong(literal.text()),
            type);
      }
    };
  }

  private static Expr junction(Junction junction, Scope scope) {
    List<Expr> terms = new ArrayList<>(junction.terms().size());
    for (Expression term : junction.terms()) {
      terms.add(scope.argument(term, SqlType.BOOL, junction.and() ? "AND" : "OR"));
    }
    return junction.and() ? new Expr.And(terms) : new Expr.Or(terms);
  }

  private static Expr infix(Infix infix, Scope scope) {
    if (ComparisonBinder.comparison(infix.operator()) != null) {
      return ComparisonBinder.infix(infix, scope);
    }
    if (infix.left() instanceof RowOf && infix.right() instanceof RowOf) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "could not determine interpretation of row comparison operator " + infix.operator());
    }
    Deque<Expression> chain = new ArrayDeque<>();
    Expression first = infix;
    while (first instanceof Infix link && link.operator().equals("||")) {
      chain.addFirst(link.right());
      first = link.left();
    }
    if (chain.size() >= LONG_CONCATENATION) {
      return concatenation(first, chain, scope);
    }
    return operator(
        scope.binding(),
        infix.operator(),
        JsonPaths.arguments(infix.operator(), List.of(infix.left(), infix.right()), scope));
  }

  /** Joining text is associative, so a long run becomes a shallow tree. */
  private static Expr concatenation(Expression first, Deque<Expression> rest, Scope scope) {
    Binding binding = scope.binding();
    BinaryOperator<Expr> join = (left, right) -> operator(binding, "||", List.of(left, right));
    List<Expr> run = new ArrayList<>(List.of(scope.bind(first)));
    int levels = 0;
    for (Expression operand : rest) {
      Expr next = scope.bind(operand);
      if (run.getFirst().type().equals(SqlType.TEXT) && !next.type().array()) {
        run.add(Coercions.convert(binding, next, SqlType.TEXT, Casts.Context.EXPLICIT));
      } else {
        run = new ArrayList<>(List.of(join.apply(Trees.balanced(run, join), next)));
        binding.descend(1);
        levels++;
      }
    }
    binding.ascend(levels);
    return Trees.balanced(run, join);
  }

  /** Applies any operator, comparisons included, to one or two bound operands. */
  static Expr operator(Binding binding, String symbol, List<Expr> operands) {
    Expr.Comparison comparison = operands.size() == 2 ? ComparisonBinder.comparison(symbol) : null;
    if (comparison != null) {
      return ComparisonBinder.compare(binding, comparison, operands.getFirst(), operands.getLast());
    }
    ExtensionOperators.refuse(symbol, operands, binding.slots().namespace());
    Expr call =
        CallBinder.apply(binding, Functions.operator(symbol, Coercions.types(operands)), operands);
    if (ACROSS_WIDTHS.contains(symbol)
        && operands.stream()
            .allMatch(each -> ComparisonBinder.INTEGERS.contains(each.type().kind()))) {
      for (int i = 0; i < operands.size(); i++) {
        binding.forms().ownCast(operands.get(i), Exprs.children(call).get(i));
      }
    }
    return call;
  }

  /** PostgreSQL dumps a whole row as {@code name.*::relation}. */
  private static @Nullable Range castToOwnType(Cast cast, Scope scope) {
    Range range =
        cast.operand() instanceof Star && !cast.type().array()
            ? scope.wholeRange(cast.operand())
            : null;
    Relation own = range == null ? null : range.wholeRow().relation();
    QualifiedName name = cast.type().name();
    Relation named =
        own == null || (name.schema() == null && Types.isBuiltIn(name.name()))
            ? null
            : scope.binding().slots().findOrNull(name);
    return named != null && named.id() == requireNonNull(own).id() ? range : null;
  }

  private static Expr cast(Cast cast, Scope scope) {
    Range row = castToOwnType(cast, scope);
    if (row != null) {
      return scope.wholeRow(cast, row);
    }
    SqlType type = TypeNames.resolve(cast.type(), scope.binding(), scope.clause().isStored());
    Expr operand =
        type.array() && cast.operand() instanceof ArrayOf array
            ? CompositeBinder.array(
                array, type.named() instanceof NamedType.Row ? type : type.plain(), scope)
            : scope.bind(cast.operand());
    try {
      Expr converted = Coercions.convert(scope.binding(), operand, type, Casts.Context.EXPLICIT);
      return scope.binding().shapes().cast(operand, converted);
    } catch (SqlException e) {
      throw cast.operand() instanceof Literal literal && Coercions.isUntyped(operand)
          ? e.at(literal.position())
          : e;
    }
  }

  private static Expr collate(Collate collate, Scope scope) {
    Expr operand = scope.bind(collate.operand());
    if (!Coercions.isUntyped(operand)) {
      Collations.requireText(operand.type());
    }
    Collate.requireByteOrder(collate.collation(), collate.position());
    // The column's other uses share its reference.
    return operand instanceof Expr.Reference(var column) ? new Expr.Reference(column) : operand;
  }
}
