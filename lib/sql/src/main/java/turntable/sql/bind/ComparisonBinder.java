package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.bind.WrittenShapes.Syntax;
import turntable.sql.function.Casts;
import turntable.sql.function.ComparisonCast;
import turntable.sql.function.Functions;
import turntable.sql.function.RowTests;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Once;
import turntable.sql.plan.Plan;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.Between;
import turntable.sql.syntax.Expression.In;
import turntable.sql.syntax.Expression.Infix;
import turntable.sql.syntax.Expression.Is;
import turntable.sql.syntax.Expression.IsDistinct;
import turntable.sql.syntax.Expression.QuantifiedArray;
import turntable.sql.syntax.Expression.RowOf;
import turntable.sql.syntax.Expression.Star;
import turntable.sql.syntax.Expression.Subquery;
import turntable.sql.syntax.Expression.Tested;
import turntable.sql.type.DateTimes;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** Comparisons of values and of rows, and the predicates that are built from them. */
final class ComparisonBinder {
  static final Set<TypeKind> INTEGERS = EnumSet.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8);
  private static final Set<TypeKind> TEXTS =
      EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.NAME);

  /** From this many rows on, a join is cheaper than comparing with each. */
  private static final int LONG_ROW_LIST = 16;

  private ComparisonBinder() {}

  static @Nullable Comparison comparison(String symbol) {
    return switch (symbol) {
      case "=" -> Comparison.EQUAL;
      case "<>" -> Comparison.NOT_EQUAL;
      case "<" -> Comparison.LESS;
      case "<=" -> Comparison.LESS_OR_EQUAL;
      case ">" -> Comparison.GREATER;
      case ">=" -> Comparison.GREATER_OR_EQUAL;
      default -> null;
    };
  }

  static SqlType meetingType(Binding binding, Comparison comparison, SqlType left, SqlType right) {
    String symbol =
        switch (comparison) {
          case EQUAL, DISTINCT, NOT_DISTINCT -> "=";
          case NOT_EQUAL -> "<>";
          case LESS -> "<";
          case LESS_OR_EQUAL -> "<=";
          case GREATER -> ">";
          case GREATER_OR_EQUAL -> ">=";
        };
    if (isDomainOverEnum(left) || isDomainOverEnum(right)) {
      binding.rejectIfSent(() -> Functions.missing(symbol, List.of(left, right)));
    }
    return Casts.comparisonType(symbol, left, right);
  }

  /** The operators of enums take no domain. */
  private static boolean isDomainOverEnum(SqlType type) {
    return type.kind() == TypeKind.ENUM && !type.array() && type.isDomain();
  }

  static Expr compare(Binding binding, Comparison comparison, Expr left, Expr right) {
    SqlType type = meetingType(binding, comparison, left.type(), right.type());
    return new Expr.Compare(
        comparison, operand(binding, left, type), operand(binding, right, type));
  }

  /** One side of a comparison at this type. */
  static Expr operand(Binding binding, Expr value, SqlType type) {
    ScalarFunction widening = ComparisonCast.find(value.type(), type);
    return widening == null || isEverydayDate(value)
        ? converted(binding, value, type)
        : binding.call(widening, List.of(value));
  }

  /** Such a constant fits any timestamp, and by the ordinary cast it stays a constant. */
  private static boolean isEverydayDate(Expr value) {
    return value instanceof Expr.Constant(Long days, var type)
        && type.kind() == TypeKind.DATE
        && days > -DateTimes.JULIAN_EPOCH
        && days < DateTimes.JULIAN_EPOCH;
  }

  /**
   * Integers of any width have one form and order, and so do most texts. They stay bare, so that a
   * look-up can seek.
   */
  private static Expr converted(Binding binding, Expr value, SqlType type) {
    TypeKind kind = value.type().kind();
    boolean alike =
        (INTEGERS.contains(kind) && INTEGERS.contains(type.kind()))
            || (TEXTS.contains(kind) && TEXTS.contains(type.kind()));
    if (alike && !type.array() && !(value instanceof Expr.Constant)) {
      return value;
    }
    Expr converted = Coercions.argument(binding, value, type);
    return kind == TypeKind.FLOAT4 ? binding.forms().ownCast(value, converted) : converted;
  }

  static Expr infix(Infix infix, Scope scope) {
    return compare(
        requireNonNull(comparison(infix.operator())), infix.left(), infix.right(), scope);
  }

  private static Expr compare(
      Comparison comparison, Expression left, Expression right, Scope scope) {
    if (left instanceof RowOf row && right instanceof RowOf other) {
      return rows(comparison, fields(row, scope), fields(other, scope), scope.binding());
    }
    if (left instanceof RowOf row && right instanceof Subquery subquery) {
      return SubqueryBinder.compareRow(comparison, row, subquery.query(), scope);
    }
    Expr first = scope.bind(left);
    Expr second = scope.bind(right);
    SqlType type = meetingType(scope.binding(), comparison, first.type(), second.type());
    return new Expr.Compare(
        comparison, operand(first, left, type, scope), operand(second, right, type, scope));
  }

  private static Expr operand(Expr value, Expression written, SqlType type, Scope scope) {
    try {
      return operand(scope.binding(), value, type);
    } catch (SqlException e) {
      throw e.at(written.position());
    }
  }

  static List<Supplier<Expr>> fields(RowOf row, Scope scope) {
    List<Supplier<Expr>> fields = new ArrayList<>();
    for (Expression field : row.fields()) {
      if (field instanceof Star) {
        SelectList.expand(field, scope).forEach(column -> fields.add(column::value));
      } else {
        fields.add(new Repeated(field, scope, "a row comparison")::copy);
      }
    }
    return fields;
  }

  static Expr rows(
      Comparison comparison,
      List<Supplier<Expr>> left,
      List<Supplier<Expr>> right,
      Binding binding) {
    if (left.size() != right.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    if (left.isEmpty()) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length");
    }
    BiFunction<Comparison, Integer, Expr> at =
        (how, i) -> compare(binding, how, left.get(i).get(), right.get(i).get());
    IntFunction<Expr> same = i -> at.apply(comparison, i);
    return switch (comparison) {
      case EQUAL, NOT_DISTINCT ->
          Exprs.and(IntStream.range(0, left.size()).mapToObj(same).toList());
      case NOT_EQUAL, DISTINCT -> or(IntStream.range(0, left.size()).mapToObj(same).toList());
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> {
        Comparison strict =
            comparison == Comparison.LESS || comparison == Comparison.LESS_OR_EQUAL
                ? Comparison.LESS
                : Comparison.GREATER;
        binding.requireRoomFor(left.size());
        Expr rest = binding.forms().own(same.apply(left.size() - 1));
        for (int i = left.size() - 2; i >= 0; i--) {
          rest = unlessEqual(strict, left.get(i), right.get(i), rest, binding);
        }
        yield rest;
      }
    };
  }

  /** The first pair that is not equal decides, even when it holds a NULL. */
  private static Expr unlessEqual(
      Comparison strict, Supplier<Expr> left, Supplier<Expr> right, Expr rest, Binding binding) {
    Expr first = left.get();
    Expr second = right.get();
    Expr one = Once.suits(first) ? Once.standIn(first, 0) : first;
    Expr other = Once.suits(second) ? Once.standIn(second, 1) : second;
    Expr order =
        new Expr.Case(
            List.of(new Expr.When(compare(binding, Comparison.EQUAL, one, other), rest)),
            compare(
                binding,
                strict,
                Once.isStandIn(one) ? one : left.get(),
                Once.isStandIn(other) ? other : right.get()),
            SqlType.BOOL);
    Exprs.children(binding.forms().own(order)).forEach(binding.forms()::own);
    order = Once.isStandIn(other) ? Once.of(second, 1, order) : order;
    return Once.isStandIn(one) ? Once.of(first, 0, order) : order;
  }

  static Expr or(List<Expr> terms) {
    return terms.size() == 1 ? terms.getFirst() : new Expr.Or(terms);
  }

  private static Expr negatedIf(boolean negated, Expr condition) {
    return negated ? new Expr.Not(condition) : condition;
  }

  static Expr test(Is test, Scope scope) {
    if (test.tested() == Tested.NULL) {
      return nullTest(test.operand(), test.negated(), scope);
    }
    Expr operand =
        scope.argument(
            test.operand(), SqlType.BOOL, (test.negated() ? "IS NOT " : "IS ") + test.tested());
    KeyForms forms = scope.binding().forms();
    WrittenShapes shapes = scope.binding().shapes();
    if (test.tested() == Tested.UNKNOWN) {
      return shapes.test(Syntax.UNKNOWN_TEST, test.negated(), forms.own(new Expr.IsNull(operand)));
    }
    Expr comparison =
        new Expr.Compare(
            test.negated() ? Comparison.DISTINCT : Comparison.NOT_DISTINCT,
            operand,
            test.tested() == Tested.TRUE ? Exprs.TRUE : Exprs.FALSE);
    return shapes.whole(Syntax.TRUTH_TEST, forms.own(comparison));
  }

  /** A row IS NULL when all of its fields are, and IS NOT NULL when none is. */
  private static Expr nullTest(Expression operand, boolean negated, Scope scope) {
    Expr value = scope.bind(operand);
    if (value instanceof Expr.Parameter parameter && Coercions.isUntyped(value)) {
      scope.binding().parameters().useUntyped(parameter.index());
      return Exprs.FALSE;
    }
    boolean row = value.type().kind() == TypeKind.RECORD && !value.type().array();
    if (row
        && !(value instanceof Expr.Call call && Functions.isRow(call.function()))
        && Repeated.wouldShow(value)) {
      return scope
          .binding()
          .call(negated ? RowTests.IS_NOT_NULL : RowTests.IS_NULL, List.of(value));
    }
    if (!row) {
      return scalarNullTest(Coercions.typed(scope.binding(), value), negated, scope);
    }
    List<Expr> parts = Field.values(CompositeBinder.fields(value, scope.binding()));
    if (parts.isEmpty() && negated) {
      return new Expr.Not(new Expr.IsNull(value));
    }
    List<Expr> tests = Exprs.map(parts, Expr.IsNull::new);
    if (tests.size() > 1) {
      tests.forEach(test -> scope.binding().shapes().part(Syntax.NULL_TEST, test));
    }
    return Exprs.and(Exprs.map(tests, test -> negatedIf(negated, test)));
  }

  private static Expr scalarNullTest(Expr value, boolean negated, Scope scope) {
    return scope.binding().shapes().test(Syntax.NULL_TEST, negated, new Expr.IsNull(value));
  }

  static Expr distinct(IsDistinct test, Scope scope) {
    Comparison comparison = test.negated() ? Comparison.NOT_DISTINCT : Comparison.DISTINCT;
    if (!isNull(test.left()) && !isNull(test.right())) {
      Expr compared = compare(comparison, test.left(), test.right(), scope);
      return scope.binding().shapes().whole(Syntax.DISTINCT_TEST, compared);
    }
    Expr left = scope.bind(test.left());
    Expr right = scope.bind(test.right());
    Expr value = isNull(test.right()) ? left : right;
    // Beside a bare NULL it is a null test, which needs no operator.
    return Coercions.isUntyped(value) || value.type().kind() == TypeKind.RECORD
        ? compare(scope.binding(), comparison, left, right)
        : scalarNullTest(value, !test.negated(), scope);
  }

  private static boolean isNull(Expression written) {
    return written instanceof Expression.Literal literal
        && literal.kind() == Expression.LiteralKind.NULL;
  }

  /** PostgreSQL too evaluates the value once for each bound. */
  static Expr between(Between between, Scope scope) {
    Expr within = within(between.value(), between.low(), between.high(), scope);
    WrittenShapes shapes = scope.binding().shapes();
    return shapes.test(
        Syntax.BETWEEN,
        between.negated(),
        between.symmetric()
            ? or(List.of(within, within(between.value(), between.high(), between.low(), scope)))
            : within);
  }

  private static Expr within(Expression value, Expression low, Expression high, Scope scope) {
    return new Expr.And(
        List.of(
            compare(Comparison.GREATER_OR_EQUAL, value, low, scope),
            compare(Comparison.LESS_OR_EQUAL, value, high, scope)));
  }

  /**
   * PostgreSQL computes the value once for all the candidates that read no row, if they are
   * several, and once more for each of the others. Null if that makes no difference.
   */
  private static @Nullable Expr inGroups(In in, Expr value, List<Expr> candidates, Scope scope) {
    List<Expr> fixed = candidates.stream().filter(each -> !scope.readsRow(each)).toList();
    if (fixed.size() == candidates.size() || !Once.suits(value)) {
      return null;
    }
    Expr together = fixed.size() > 1 ? list(value, fixed, scope) : null;
    List<Expr> tests = new ArrayList<>(Stream.ofNullable(together).toList());
    for (Expr candidate : candidates) {
      if (together == null || scope.readsRow(candidate)) {
        tests.add(
            compare(
                scope.binding(),
                Comparison.EQUAL,
                tests.isEmpty() ? value : scope.bind(in.value()),
                candidate));
      }
    }
    return or(tests);
  }

  private static @Nullable Expr valueList(In in, Scope scope) {
    Expr value = scope.bind(in.value());
    List<Expr> candidates = scope.bind(in.candidates());
    Expr grouped = scope.binding().mayReadSession() ? inGroups(in, value, candidates, scope) : null;
    return grouped != null ? grouped : list(value, candidates, scope);
  }

  static Expr in(In in, Scope scope) {
    Expr list =
        in.candidates().size() == 1
            ? null
            : in.value() instanceof RowOf row
                ? rowList(row, in.candidates(), scope)
                : valueList(in, scope);
    WrittenShapes shapes = scope.binding().shapes();
    if (list != null) {
      return shapes.test(Syntax.IN, in.negated(), scope.binding().forms().writtenAsList(list));
    }
    return shapes.test(
        Syntax.IN,
        in.negated(),
        or(
            in.candidates().stream()
                .map(candidate -> compare(Comparison.EQUAL, in.value(), candidate, scope))
                .toList()));
  }

  /**
   * Many rows of constants, as a table to join with; null unless each field is compared at one type
   * throughout.
   */
  private static @Nullable Expr rowList(RowOf row, List<Expression> candidates, Scope scope) {
    if (candidates.size() < LONG_ROW_LIST) {
      return null;
    }
    Binding binding = scope.binding();
    List<Expr> values = fields(row, scope).stream().map(Supplier::get).toList();
    List<List<Expr>> rows = new ArrayList<>();
    Set<List<SqlType>> types = new HashSet<>();
    for (Expression candidate : candidates) {
      List<Expr> fields = candidate instanceof RowOf other ? scope.bind(other.fields()) : List.of();
      if (fields.isEmpty()
          || fields.size() != values.size()
          || !fields.stream()
              .allMatch(
                  field -> Exprs.freeColumns(field).isEmpty() && !binding.isVolatile(field))) {
        return null;
      }
      types.add(
          IntStream.range(0, values.size())
              .mapToObj(i ->
                  widest(
                      meetingType(
                          binding, Comparison.EQUAL, values.get(i).type(), fields.get(i).type())))
              .toList());
      rows.add(fields);
    }
    if (types.size() > 1 || values.stream().anyMatch(Coercions::isUntyped)) {
      return null;
    }
    List<SqlType> columns = types.iterator().next();
    for (List<Expr> fields : rows) {
      for (int i = 0; i < fields.size(); i++) {
        Expr compared =
            operand(
                binding,
                fields.get(i),
                meetingType(binding, Comparison.EQUAL, values.get(i).type(), fields.get(i).type()));
        fields.set(i, Coercions.exact(binding, compared, columns.get(i)));
      }
    }
    Plan table =
        new Plan.Values(
            rows, columns.stream().map(type -> binding.column("candidate", type)).toList());
    return new Expr.CompareSubquery(
        Comparison.EQUAL,
        false,
        IntStream.range(0, values.size())
            .mapToObj(i -> operand(binding, values.get(i), columns.get(i)))
            .toList(),
        table);
  }

  private static SqlType widest(SqlType type) {
    return INTEGERS.contains(type.kind()) && !type.array() ? SqlType.INT8 : type;
  }

  /** Null where PostgreSQL compares the candidates one by one, each at a type of its own. */
  private static @Nullable Expr list(Expr value, List<Expr> candidates, Scope scope) {
    if (value.type().isVector()) {
      return null;
    }
    Set<SqlType> types = new LinkedHashSet<>(List.of(value.type().unmodified()));
    candidates.forEach(candidate -> types.add(candidate.type().unmodified()));
    if ((types.size() > 1 || candidates.stream().anyMatch(each -> isDomainOverEnum(each.type())))
        && candidates.stream().anyMatch(scope::readsRow)) {
      return null;
    }
    SqlType common;
    try {
      common = Casts.commonType(List.copyOf(types), "IN");
    } catch (SqlException _) {
      return null;
    }
    // Only an array without a type of its own can meet them at several types.
    if (common.array()
        && meetsEach(value, candidates, scope.binding())
        && Coercions.isUntyped(value)) {
      return null;
    }
    return inList(
        scope.binding(),
        value,
        Exprs.map(candidates, candidate -> converted(scope.binding(), candidate, common)),
        common);
  }

  /**
   * There is no array of arrays, so PostgreSQL compares an array with each candidate in turn. A
   * stored definition in which that fails keeps its common type.
   */
  private static boolean meetsEach(Expr array, List<Expr> candidates, Binding binding) {
    try {
      candidates.forEach(each -> compare(binding, Comparison.EQUAL, array, each));
      return true;
    } catch (SqlException error) {
      binding.rejectIfSent(() -> error);
      return false;
    }
  }

  private static Expr inList(
      Binding binding, Expr value, List<Expr> candidates, SqlType candidateType) {
    SqlType type = meetingType(binding, Comparison.EQUAL, value.type(), candidateType);
    return new Expr.InList(
        operand(binding, value, type),
        Exprs.map(candidates, candidate -> operand(binding, candidate, type)));
  }

  static Expr quantified(QuantifiedArray quantified, Scope scope) {
    Binding binding = scope.binding();
    Expr value = scope.bind(quantified.value());
    Expr array = scope.bind(quantified.array());
    if (!array.type().array() && !Coercions.isUntyped(array)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    SqlType element = array.type().element();
    Comparison comparison = comparison(quantified.operator());
    if (comparison == null) {
      if (quantified.operator().equals("@?") && array.type().array()) {
        binding.rejectIfSent(() -> Functions.missing("@?", List.of(value.type(), element)));
      }
      ScalarFunction operator =
          Functions.operator(quantified.operator(), List.of(value.type(), element));
      return CallBinder.apply(
          binding, Functions.quantified(operator, quantified.all()), List.of(value, array));
    }
    SqlType type = meetingType(binding, comparison, value.type(), element);
    UnaryOperator<Expr> noted =
        INTEGERS.contains(element.kind())
                && INTEGERS.contains(type.kind())
                && type.kind() != element.kind()
            ? binding.forms()::overNarrowArray
            : UnaryOperator.identity();
    if (comparison == Comparison.EQUAL
        && !quantified.all()
        && array instanceof Expr.Call(var function, var elements)
        && function.name().equals("array")
        && !elements.getFirst().type().array()) {
      return noted.apply(inList(binding, value, elements, element));
    }
    if (type.array()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "could not find array type for data type " + Coercions.name(type));
    }
    return noted.apply(
        new Expr.CompareArray(
            comparison,
            quantified.all(),
            operand(binding, value, type),
            operand(binding, array, type.asArray())));
  }
}
