package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.sql.SqlException;
import turntable.sql.bind.WrittenShapes.Syntax;
import turntable.sql.function.Casts;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.FoldedModifiers;
import turntable.sql.plan.Once;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.Expression.Branch;
import turntable.sql.syntax.Expression.CaseWhen;
import turntable.sql.syntax.Expression.SpecialForm;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/** CASE, and the forms that look like calls but have typing rules of their own. */
final class ConditionalBinder {
  private ConditionalBinder() {}

  static Expr caseWhen(CaseWhen choice, Scope scope) {
    Binding binding = scope.binding();
    Expression operand = choice.operand();
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    Expr written = operand == null ? null : scope.typed(operand);
    Expr shared =
        written != null && choice.branches().size() > 1 && Once.suits(written) ? written : null;
    for (Branch branch : choice.branches()) {
      conditions.add(
          operand == null
              ? scope.argument(branch.when(), SqlType.BOOL, "CASE/WHEN")
              : matches(
                  binding,
                  shared != null
                      ? Once.standIn(shared, 0)
                      : conditions.isEmpty() ? requireNonNull(written) : scope.typed(operand),
                  scope.bind(branch.when())));
      results.add(scope.bind(branch.then()));
    }
    // ELSE comes first when PostgreSQL picks the type.
    results.addFirst(
        choice.otherwise() == null
            ? Coercions.nullOf(SqlType.UNKNOWN)
            : scope.bind(choice.otherwise()));
    scope.block().rejectSetFunctions(conditions, "CASE", choice.position());
    scope.block().rejectSetFunctions(results, "CASE", choice.position());
    List<Expr> unified = branches(binding, results, "CASE");
    Expr otherwise = unified.removeFirst();
    if (operand != null
        && conditions.size() > 1
        && conditions.getFirst() instanceof Expr.Compare first
        && binding.isVolatile(first.left())) {
      return lookUp(first.left(), conditions, unified, otherwise, binding);
    }
    Expr chosen =
        new Expr.Case(
            IntStream.range(0, conditions.size())
                .mapToObj(i -> new Expr.When(conditions.get(i), unified.get(i)))
                .toList(),
            otherwise,
            otherwise.type());
    binding.shapes().whole(operand == null ? Syntax.SEARCHED_CASE : Syntax.SIMPLE_CASE, chosen);
    return shared == null ? chosen : Once.of(shared, 0, chosen);
  }

  private static Expr matches(Binding binding, Expr operand, Expr candidate) {
    Expr equal = ComparisonBinder.compare(binding, Expr.Comparison.EQUAL, operand, candidate);
    return binding.shapes().part(Syntax.SIMPLE_CASE, binding.forms().caseTest(operand, equal));
  }

  /**
   * Evaluates a volatile operand just once, by finding it in an array of the constants that it is
   * compared with.
   */
  private static Expr lookUp(
      Expr operand, List<Expr> conditions, List<Expr> results, Expr otherwise, Binding binding) {
    List<Expr> keys = Exprs.map(conditions, condition -> ((Expr.Compare) condition).right());
    List<Expr> values = Stream.concat(results.stream(), Stream.of(otherwise)).toList();
    if (otherwise.type().array()
        || !values.stream()
            .map(FoldedModifiers::asWritten)
            .allMatch(Expr.Constant.class::isInstance)
        || !keys.stream()
            .allMatch(key ->
                key instanceof Expr.Constant(var value, var type)
                    && value != null
                    && type.equals(keys.getFirst().type()))) {
      throw SqlException.unsupported(
          "a volatile operand of a CASE whose branches are not constants");
    }
    Expr found =
        CallBinder.scalar(
            binding, "array_position", List.of(CallBinder.scalar(binding, "array", keys), operand));
    Expr index = new Expr.Coalesce(List.of(found, Coercions.int4(values.size())), SqlType.INT4);
    return CallBinder.scalar(
        binding, "[]", List.of(CallBinder.scalar(binding, "array", values), index));
  }

  /** Converts to the common type so that {@link FoldedModifiers} can tell each one's own. */
  private static List<Expr> branches(Binding binding, List<Expr> written, String construct) {
    List<Expr> unified = Coercions.unify(binding, written, construct);
    for (int i = 0; i < unified.size(); i++) {
      Expr own = written.get(i);
      SqlType common = unified.get(i).type();
      if (!common.hasModifier()
          && own.type().unmodified().equals(common)
          && (own.type().hasModifier()
              || !FoldedModifiers.asWritten(own).type().equals(own.type()))) {
        unified.set(
            i,
            binding
                .forms()
                .own(
                    binding.call(
                        requireNonNull(Casts.find(own.type(), common, Casts.Context.IMPLICIT)),
                        List.of(own))));
      }
    }
    return unified;
  }

  static Expr specialForm(SpecialForm form, Scope scope) {
    return switch (form.form()) {
      case COALESCE -> {
        List<Expr> operands = branches(scope.binding(), scope.bind(form.arguments()), "COALESCE");
        scope.block().rejectSetFunctions(operands, "COALESCE", form.position());
        yield new Expr.Coalesce(operands, operands.getFirst().type());
      }
      case GREATEST, LEAST -> {
        List<Expr> operands =
            branches(scope.binding(), scope.bind(form.arguments()), form.form().name());
        String name =
            scope.binding().collations().picking(form.form().name().toLowerCase(Locale.ROOT), form);
        Expr extreme = CallBinder.scalar(scope.binding(), name, operands);
        yield Coercions.exact(scope.binding(), extreme, operands.getFirst().type());
      }
      case NULLIF -> nullIf(form, scope);
      case GROUPING -> AggregateBinder.grouping(form, scope);
    };
  }

  /**
   * The result has the type of the left side of PostgreSQL's own {@code =}, which has overloads
   * across some types.
   */
  private static Expr nullIf(SpecialForm form, Scope scope) {
    Repeated operand = new Repeated(form.arguments().getFirst(), scope, "NULLIF");
    Expr written = operand.copy();
    boolean shared = Once.suits(written);
    Expr left = shared ? Once.standIn(written, 0) : written;
    Expr right = scope.bind(form.arguments().getLast());
    SqlType meeting =
        ComparisonBinder.meetingType(
            scope.binding(), Expr.Comparison.EQUAL, left.type(), right.type());
    Expr equal = ComparisonBinder.compare(scope.binding(), Expr.Comparison.EQUAL, left, right);
    Expr again = shared ? left : operand.copy();
    Expr value =
        family(left.type().kind()) == family(meeting.kind())
            ? withoutDomain(again, scope.binding())
            : Coercions.exact(scope.binding(), again, meeting);
    Expr chosen =
        new Expr.Case(
            List.of(new Expr.When(equal, Coercions.nullOf(value.type()))), value, value.type());
    scope.binding().forms().own(scope.binding().shapes().part(Syntax.NULLIF, equal));
    scope.binding().forms().own(scope.binding().shapes().whole(Syntax.NULLIF, chosen));
    return shared ? Once.of(written, 0, chosen) : chosen;
  }

  private static Expr withoutDomain(Expr value, Binding binding) {
    return value.type().isDomain()
        ? Coercions.exact(binding, value, value.type().unmodified())
        : value;
  }

  private static TypeKind family(TypeKind kind) {
    return switch (kind) {
      case INT2, INT4 -> TypeKind.INT8;
      case FLOAT4 -> TypeKind.FLOAT8;
      case DATE, TIMESTAMP -> TypeKind.TIMESTAMPTZ;
      case NAME -> TypeKind.TEXT;
      default -> kind;
    };
  }
}
