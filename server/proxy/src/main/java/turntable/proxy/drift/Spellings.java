package turntable.proxy.drift;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import turntable.sql.function.AggregateFunction;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * Equal values can be spelled differently, as '1 day' and '24 hours' or 1.0 and 1.00 are. A group,
 * a UNION or a maximum may show any of them. This follows such choices through a query.
 */
final class Spellings {
  /** From equal operands these make equal numbers or intervals. */
  private static final Set<String> BLIND_CALLS =
      Set.of(
          "+",
          "-",
          "*",
          "abs",
          "cast",
          "ceil",
          "floor",
          "greatest",
          "least",
          "round",
          "sign",
          "trunc");

  /** Each gives one of its values, or their sum. */
  private static final Set<String> BLIND_AGGREGATES =
      Set.of("count", "sum", "min", "max", "mode", "percentile_disc", "array_agg");

  private static final Set<String> PICKING_AGGREGATES = Set.of("min", "max");

  /** The ids of the numeric columns whose values all have one scale. */
  private final Set<Integer> oneScale = new HashSet<>();

  /** The ids of the columns whose spelling depends on a choice. */
  private final Set<Integer> open = new HashSet<>();

  private final Map<Integer, List<Column>> shared = new HashMap<>();

  /** Whether a choice can change more than spellings, as under a cast to text. */
  private boolean changesValues;

  private boolean chooses;

  Spellings(Plan query) {
    follow(query);
  }

  boolean areChosen() {
    return chooses;
  }

  boolean changeValues() {
    return changesValues;
  }

  boolean isOpen(Column column) {
    return open.contains(column.id());
  }

  /** Whether two of its values can be equal and yet be spelled differently. */
  boolean vary(Expr value) {
    return vary(value.type()) && !hasOneScale(value);
  }

  static boolean vary(SqlType type) {
    return switch (type.kind()) {
      case NUMERIC, BPCHAR -> !type.hasModifier();
      case INTERVAL, FLOAT4, FLOAT8, JSONB, RECORD -> true;
      default -> false;
    };
  }

  /** Whether the aggregate takes one of several equal values, or orders them. */
  static boolean picks(AggregateFunction function, boolean distinctOrOrdered) {
    return distinctOrOrdered || PICKING_AGGREGATES.contains(function.name());
  }

  private void follow(Plan node) {
    switch (node) {
      case Plan.With with -> {
        follow(with.definition());
        shared.put(with.id(), with.definition().output());
        follow(with.input());
      }
      case Plan.Recursive recursive -> {
        follow(recursive.seed());
        shared.put(recursive.id(), recursive.output());
        // The second time, the step reads what it has made.
        for (int round = 0; round < 2; round++) {
          stacked(recursive.output(), !recursive.all(), recursive.seed(), recursive.step());
          follow(recursive.step());
        }
      }
      default -> Plans.children(node).forEach(this::follow);
    }
    Plans.expressions(node).forEach(this::follow);
    switch (node) {
      case Plan.Project project -> project.assignments().forEach(each -> assign(each, false));
      case Plan.Aggregate aggregate -> {
        aggregate.keys().forEach(key -> assign(key, true));
        for (AggregateCall call : aggregate.calls()) {
          collected(
              call.output(),
              call.function(),
              call.arguments(),
              call.distinct() || !call.order().isEmpty());
        }
      }
      case Plan.Window window -> window.calls().forEach(this::windowed);
      case Plan.SetOperation set ->
          stacked(
              set.output(),
              !set.all() || set.kind() != Plan.SetKind.UNION,
              set.left(),
              set.right());
      case Plan.SharedScan scan -> {
        List<Column> defined = shared.getOrDefault(scan.id(), List.of());
        for (int i = 0; i < defined.size(); i++) {
          assign(
              new Plan.Assignment(scan.output().get(i), new Expr.Reference(defined.get(i))), false);
        }
      }
      case Plan.Values _, Plan.FunctionScan _ ->
          changesValues |= Plans.expressions(node).stream().anyMatch(this::isOpen);
      default -> {}
    }
  }

  private void follow(Expr expr) {
    Plan query = Exprs.subquery(expr);
    if (query != null) {
      follow(query);
    }
    Exprs.children(expr).forEach(this::follow);
    if (expr instanceof Expr.Call call && call.arguments().stream().anyMatch(this::isOpen)) {
      char result = Types.category(call.type());
      changesValues |=
          !BLIND_CALLS.contains(call.function().name())
              || !(result == 'N' || (result == 'T' && !call.type().hasModifier()));
    }
  }

  private void assign(Plan.Assignment assignment, boolean chosen) {
    if (hasOneScale(assignment.value())) {
      oneScale.add(assignment.column().id());
    }
    if ((chosen && choose(Stream.of(assignment.value()))) || isOpen(assignment.value())) {
      open.add(assignment.column().id());
    }
  }

  private boolean choose(Stream<Expr> values) {
    boolean real = values.anyMatch(this::vary);
    chooses |= real;
    return real;
  }

  private void stacked(List<Column> output, boolean chosen, Plan left, Plan right) {
    for (int i = 0; i < output.size(); i++) {
      Column column = output.get(i);
      if ((chosen && choose(Stream.of(new Expr.Reference(column))))
          || isOpen(left.output().get(i))
          || isOpen(right.output().get(i))) {
        open.add(column.id());
      }
    }
  }

  private void windowed(WindowCall call) {
    if (call.aggregate() != null) {
      collected(call.output(), call.aggregate(), call.arguments(), false);
    } else if (call.arguments().stream().anyMatch(this::isOpen)) {
      open.add(call.output().id());
    }
  }

  private void collected(
      Column output, AggregateFunction function, List<Expr> arguments, boolean distinctOrOrdered) {
    boolean blind = BLIND_AGGREGATES.contains(function.name());
    if (blind && arguments.stream().allMatch(this::hasOneScale)) {
      oneScale.add(output.id());
    }
    if (!function.name().equals("count")
        && ((picks(function, distinctOrOrdered) && choose(arguments.stream()))
            || arguments.stream().anyMatch(this::isOpen))) {
      open.add(output.id());
      changesValues |= !blind;
    }
  }

  private boolean isOpen(Expr value) {
    return vary(value)
        && switch (value) {
          case Expr.Reference reference -> isOpen(reference.column());
          case Expr.ScalarSubquery subquery -> isOpen(subquery.query().output().getFirst());
          default -> Exprs.children(value).stream().anyMatch(this::isOpen);
        };
  }

  private boolean hasOneScale(Expr value) {
    TypeKind kind = value.type().kind();
    if (kind != TypeKind.NUMERIC) {
      return kind == TypeKind.INT2 || kind == TypeKind.INT4 || kind == TypeKind.INT8;
    }
    return value.type().hasModifier()
        || switch (value) {
          case Expr.Reference reference -> oneScale.contains(reference.column().id());
          case Expr.Constant _, Expr.Parameter _ -> !value.type().array();
          case Expr.Call(var function, var arguments) ->
              switch (function.name()) {
                case "round", "trunc", "ceil", "floor" ->
                    arguments.stream().skip(1).allMatch(Spellings::isFixed);
                case "+", "-", "*", "abs", "cast" -> arguments.stream().allMatch(this::hasOneScale);
                default -> false;
              };
          default -> false;
        };
  }

  private static boolean isFixed(Expr value) {
    return value instanceof Expr.Constant || value instanceof Expr.Parameter;
  }
}
