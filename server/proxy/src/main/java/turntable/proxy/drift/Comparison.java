package turntable.proxy.drift;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.engineapi.witness.Answer;
import turntable.sql.SqlException;
import turntable.sql.pack.FixedZone;
import turntable.sql.plan.AggregateCall;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Source;
import turntable.sql.plan.Ties;
import turntable.sql.plan.Uniqueness;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/**
 * How far two right answers to a query must agree. SQL leaves open the order of ties, which rows a
 * LIMIT takes among them, the last digits of a sum of floats, and some {@link Spellings}.
 *
 * @param sameRows whether the rows are fixed, in some order
 * @param sameCount whether at least their number is
 * @param sameErrors whether every expression must be evaluated, so that an error in the data cannot
 *     be avoided
 * @param ordered the columns whose values must come in the same order
 * @param floats the columns that may differ by rounding
 * @param respelled the columns that may show equal values differently
 */
record Comparison(
    boolean sameRows,
    boolean sameCount,
    boolean sameErrors,
    List<Integer> ordered,
    Set<Integer> floats,
    List<SqlType> types,
    List<Integer> respelled) {
  private static final double FLOAT_TOLERANCE = 1e-9;
  private static final double REAL_TOLERANCE = 1e-4;
  private static final int ROWS_SHOWN = 10;

  private static final Comparison NONE =
      new Comparison(false, false, false, List.of(), Set.of(), List.of(), List.of());

  /** The first rows on which two answers differ. */
  record Difference(List<String> expected, List<String> actual) {}

  static Comparison of(Plan query, List<Source> sources) {
    return of(query, sources, new Ties(sources)::arePickedBy, false).inAnySpelling(query);
  }

  /** For expected answers that come from {@link OrderedLists#stoppingAtTies}. */
  static Comparison ofUntiedLists(Plan query, List<Source> sources) {
    Ties ties = new Ties(sources);
    return of(query, sources, node -> picksBesidesLists(node, ties), false);
  }

  /** For tables on which the query is known to meet no ties. */
  static Comparison ofUntied(Plan query, List<Source> sources) {
    return of(query, sources, _ -> false, false);
  }

  /** For a query that {@link Settled} has made. */
  static Comparison ofSettled(Plan query, List<Source> sources) {
    return of(query, sources, _ -> false, true);
  }

  private static Comparison of(
      Plan query, List<Source> sources, Predicate<Plan> picks, boolean sumsInOrder) {
    Uniqueness uniqueness = new Uniqueness(sources);
    PlanParts parts = PlanParts.of(List.of(query));
    Plan top = query;
    while (top instanceof Plan.Project || top instanceof Plan.With) {
      top = top instanceof Plan.Project project ? project.input() : ((Plan.With) top).input();
    }
    List<Plan> open = parts.nodes().stream().filter(picks).toList();
    Set<Integer> sums = floatSums(parts);
    Set<Integer> floats = new HashSet<>();
    boolean steady =
        open.stream().allMatch(node -> node instanceof Plan.Limit)
            && open.size() <= 1
            && (open.isEmpty() || open.getFirst().equals(top))
            && (sumsInOrder || onlyPassedOn(sums, parts));
    if (!steady) {
      return NONE;
    }
    List<Integer> all = IntStream.range(0, query.output().size()).boxed().toList();
    if (!sums.isEmpty()) {
      all.stream()
          .filter(column -> isFloat(query.output().get(column).type()))
          .forEach(floats::add);
    }
    List<Expr> outputs = query.output().stream().<Expr>map(Expr.Reference::new).toList();
    return new Comparison(
        open.isEmpty(),
        true,
        evaluatesEverything(parts),
        uniqueness.fullyOrdered(query) ? all : sortedColumns(query, outputs),
        floats,
        Plans.types(query.output()),
        List.of());
  }

  /** For tables on which the query may have to choose among equal values. */
  Comparison inAnySpelling(Plan query) {
    Spellings spellings = new Spellings(query);
    List<Column> output = query.output();
    List<Integer> open =
        IntStream.range(0, output.size())
            .filter(i -> spellings.isOpen(output.get(i)))
            .boxed()
            .toList();
    // A record's text cannot be read back.
    return spellings.changeValues()
            || open.stream().anyMatch(i -> output.get(i).type().kind() == TypeKind.RECORD)
        ? NONE
        : new Comparison(sameRows, sameCount, sameErrors, ordered, floats, types, open);
  }

  /**
   * A planner may order conditions as it likes, and skip rows and columns that the result does not
   * need.
   */
  private static boolean evaluatesEverything(PlanParts parts) {
    List<Plan> computing =
        parts.nodes().stream()
            .filter(node ->
                Plans.expressions(node).stream()
                    .anyMatch(expr -> Exprs.any(expr, Expr.Call.class::isInstance)))
            .toList();
    return parts.nodes().stream()
            .allMatch(node ->
                node instanceof Plan.Scan
                    || node instanceof Plan.Project
                    || node instanceof Plan.Filter
                    || node instanceof Plan.Sort)
        && parts.nodes().stream().filter(node -> node instanceof Plan.Scan).count() == 1
        && parts.nodes().stream().filter(node -> node instanceof Plan.Project).count() <= 2
        && computing.size() == 1
        && computing.getFirst() instanceof Plan.Project project
        && isSeen(project, parts.nodes().getFirst());
  }

  private static boolean isSeen(Plan.Project project, Plan query) {
    List<Expr> shown =
        query instanceof Plan.Project top && !top.equals(project)
            ? Plans.expressions(top)
            : query.output().stream().<Expr>map(Expr.Reference::new).toList();
    return project.assignments().stream()
        .allMatch(
            each -> each.value() instanceof Expr.Reference || Uniqueness.has(shown, each.column()));
  }

  private static boolean isFloat(SqlType type) {
    return !type.array() && (type.kind() == TypeKind.FLOAT4 || type.kind() == TypeKind.FLOAT8);
  }

  private static boolean picksBesidesLists(Plan node, Ties ties) {
    return node instanceof Plan.Aggregate aggregate
        ? aggregate.calls().stream()
            .anyMatch(call -> !OrderedLists.isOne(call) && ties.arePickedBy(call, aggregate))
        : ties.arePickedBy(node);
  }

  /** The ids of the columns that hold a float aggregate, under any name. */
  private static Set<Integer> floatSums(PlanParts parts) {
    Set<Integer> ids = new HashSet<>();
    for (Plan node : parts.nodes().reversed()) {
      Stream<Column> made =
          switch (node) {
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream()
                    .filter(call -> !Set.of("min", "max").contains(call.function().name()))
                    .map(AggregateCall::output);
            case Plan.Window window ->
                window.calls().stream()
                    .filter(call -> call.aggregate() != null)
                    .map(WindowCall::output);
            case Plan.Project project ->
                project.assignments().stream()
                    .filter(assignment -> isOneOf(assignment.value(), ids))
                    .map(Plan.Assignment::column);
            default -> Stream.empty();
          };
      ids.addAll(made.filter(column -> isFloat(column.type())).map(Column::id).toList());
    }
    return ids;
  }

  private static boolean isOneOf(Expr expr, Set<Integer> ids) {
    return expr instanceof Expr.Reference reference && ids.contains(reference.column().id());
  }

  /** Rounding, filtering or sorting on a float sum can turn its last digit into a different row. */
  private static boolean onlyPassedOn(Set<Integer> sums, PlanParts parts) {
    long passedOn =
        parts.nodes().stream()
            .filter(node -> node instanceof Plan.Project)
            .flatMap(node -> Plans.expressions(node).stream())
            .filter(expr -> isOneOf(expr, sums))
            .count();
    return parts.expressions().stream().filter(expr -> isOneOf(expr, sums)).count() == passedOn
        && (sums.isEmpty()
            || parts.nodes().stream()
                .noneMatch(node -> node instanceof Plan.SetOperation || node instanceof Plan.With));
  }

  /** The output columns that show the leading sort keys. */
  private static List<Integer> sortedColumns(Plan plan, List<Expr> outputs) {
    return switch (plan) {
      case Plan.Sort sort ->
          sort.keys().stream()
              .map(key -> outputs.indexOf(key.value()))
              .takeWhile(column -> column >= 0)
              .toList();
      case Plan.Project project ->
          sortedColumns(
              project.input(),
              outputs.stream().map(expr -> Uniqueness.origin(expr, project)).toList());
      case Plan.SameColumns same -> sortedColumns(same.input(), outputs);
      default -> List.of();
    };
  }

  Optional<Difference> difference(Answer expected, Answer actual) {
    if (!expected.whole() || !actual.whole() || !sameCount) {
      return Optional.empty();
    }
    if (expected.error() != null || actual.error() != null) {
      // Which of two bad rows fails first is open, and often so is whether either is reached.
      boolean agree =
          expected.error() == actual.error()
              || (dependsOnData(expected)
                  && dependsOnData(actual)
                  && (!sameErrors || (expected.error() != null && actual.error() != null)));
      return agree
          ? Optional.empty()
          : Optional.of(new Difference(show(expected, 0), show(actual, 0)));
    }
    List<Integer> all =
        IntStream.range(0, expected.rows().isEmpty() ? 0 : expected.rows().getFirst().size())
            .boxed()
            .toList();
    // Sort keys that tie may be spelled differently.
    List<Answer> inOrder = spelledAlike(List.of(expected, actual), ordered);
    return firstDifference(inOrder.getFirst(), inOrder.getLast(), ordered)
        .or(() -> {
          List<Answer> rows = spelledAlike(List.of(expected, actual), respelled);
          return sameRows
              ? firstDifference(sorted(rows.getFirst(), all), sorted(rows.getLast(), all), all)
              : Optional.empty();
        });
  }

  /** In these columns, equal values get the text of the first of them. */
  private List<Answer> spelledAlike(List<Answer> answers, List<Integer> columns) {
    Map<Integer, UnaryOperator<String>> spellings = new HashMap<>();
    for (int column : columns) {
      if (Spellings.vary(types.get(column))) {
        spellings.put(column, firstSpelling(Types.codec(types.get(column).unmodified())));
      }
    }
    return spellings.isEmpty()
        ? answers
        : answers.stream()
            .map(answer ->
                Answer.of(answer.rows().stream().map(row -> changed(row, spellings)).toList()))
            .toList();
  }

  private static List<String> changed(
      List<String> row, Map<Integer, UnaryOperator<String>> changes) {
    List<String> texts = new ArrayList<>(row);
    changes.forEach((column, change) -> texts.set(column, change.apply(row.get(column))));
    return texts;
  }

  private static UnaryOperator<String> firstSpelling(TypeCodec codec) {
    Map<Object, String> seen = new TreeMap<>(codec::compare);
    return text -> {
      try {
        return text.equals(Answer.NULL)
            ? text
            : seen.computeIfAbsent(codec.fromText(text, FixedZone.UTC), _ -> text);
      } catch (SqlException _) {
        return text;
      }
    };
  }

  /** Whether it is rows, or an error that some rows cause and others do not. */
  private static boolean dependsOnData(Answer answer) {
    return answer.error() == null || answer.error().code().matches("2[12]...");
  }

  private Answer sorted(Answer answer, List<Integer> columns) {
    Comparator<List<String>> order = (_, _) -> 0;
    for (int column : columns) {
      if (!floats.contains(column)) {
        order = order.thenComparing(row -> row.get(column));
      }
    }
    for (int column : floats) {
      order =
          order.thenComparingDouble(row ->
              row.get(column).equals(Answer.NULL)
                  ? Double.NaN
                  : Double.parseDouble(row.get(column)));
    }
    return Answer.of(answer.rows().stream().sorted(order).toList());
  }

  private Optional<Difference> firstDifference(
      Answer expected, Answer actual, List<Integer> columns) {
    int common = Math.min(expected.rows().size(), actual.rows().size());
    int row =
        IntStream.range(0, common)
            .filter(at ->
                columns.stream()
                    .anyMatch(column ->
                        !same(
                            expected.rows().get(at).get(column),
                            actual.rows().get(at).get(column),
                            column)))
            .findFirst()
            .orElse(common);
    return row == common && expected.rows().size() == actual.rows().size()
        ? Optional.empty()
        : Optional.of(new Difference(show(expected, row), show(actual, row)));
  }

  private boolean same(String expected, String actual, int column) {
    if (expected.equals(actual) || !floats.contains(column)) {
      return expected.equals(actual);
    }
    try {
      double one = Double.parseDouble(expected);
      double other = Double.parseDouble(actual);
      boolean fitsReal = Float.toString((float) one).length() >= expected.length();
      return one == other
          || Math.abs(one - other)
              <= (fitsReal ? REAL_TOLERANCE : FLOAT_TOLERANCE) * Math.max(1, Math.abs(one));
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private static List<String> show(Answer answer, int from) {
    return answer.error() != null
        ? List.of("error " + answer.error().code())
        : answer.rows().stream()
            .skip(from)
            .limit(ROWS_SHOWN)
            .map(row -> String.join(" | ", row).replace(Answer.NULL, "NULL"))
            .toList();
  }
}
