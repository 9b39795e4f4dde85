package turntable.proxy.drift;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * A statement's constants and parameters, as text, so that witness rows can meet its conditions and
 * just miss them.
 */
final class OwnValues {
  private static final int MAX_VALUES = 32;

  /** Past this, a number of rows is left to samples. */
  private static final int MAX_ROW_COUNT = 200;

  private record Literal(Object value, SqlType type) {}

  private record Field(int slot, int index) {}

  private final List<@Nullable Object> parameters;
  private final Environment session;
  private final PlanParts parts;
  private final List<Literal> all;
  private final List<Expr> comparisons;
  private final Map<Integer, Field> scanned = new HashMap<>();

  OwnValues(PlanParts parts, List<@Nullable Object> parameters, Environment session) {
    this.parts = parts;
    this.parameters = parameters;
    this.session = session;
    all = parts.expressions().stream().flatMap(this::literal).distinct().limit(MAX_VALUES).toList();
    comparisons =
        parts.expressions().stream()
            .filter(expr -> expr instanceof Expr.Compare || expr instanceof Expr.InList)
            .limit(MAX_VALUES)
            .toList();
    for (Plan node : parts.nodes()) {
      if (node instanceof Plan.Scan scan) {
        for (int i = 0; i < scan.fields().size(); i++) {
          scanned.put(scan.output().get(i).id(), new Field(scan.slot(), scan.fields().get(i)));
        }
      }
    }
  }

  private Stream<Literal> literal(Expr expr) {
    Object value =
        expr instanceof Expr.Constant constant
            ? constant.value()
            : expr instanceof Expr.Parameter parameter ? parameters.get(parameter.index()) : null;
    return value == null || expr.type().array()
        ? Stream.empty()
        : Stream.of(new Literal(value, expr.type()));
  }

  /** Sees through a cast. */
  private Stream<Literal> operand(Expr expr) {
    return expr instanceof Expr.Call cast && cast.arguments().size() == 1
        ? operand(cast.arguments().getFirst())
        : literal(expr);
  }

  private Stream<Literal> operands(Stream<Expr> conditions) {
    return conditions
        .flatMap(condition -> Exprs.children(condition).stream())
        .flatMap(this::operand)
        .distinct()
        .limit(MAX_VALUES);
  }

  private static Stream<Long> wholeNumbers(Stream<Literal> literals) {
    return literals
        .filter(literal -> EdgeValues.isInteger(literal.type()))
        .map(literal -> (Long) literal.value());
  }

  /** The whole numbers that the statement compares something with. */
  List<Long> sought() {
    return wholeNumbers(operands(comparisons.stream())).toList();
  }

  /** The numbers that the statement may compare a count of rows with. */
  List<Integer> thresholds() {
    return parts.nodes().stream()
            .noneMatch(node -> node instanceof Plan.Aggregate || node instanceof Plan.Window)
        ? List.of()
        : rowCounts(
                operands(
                    comparisons.stream()
                        .filter(each -> !Exprs.any(each, part -> fieldOf(part) != null))))
            .boxed()
            .toList();
  }

  /** The most rows that an offset, a limit or a window's frame reaches across. */
  int reach() {
    return parts.nodes().stream()
        .filter(node -> node instanceof Plan.Limit || node instanceof Plan.Window)
        .mapToInt(node ->
            Math.min(
                MAX_ROW_COUNT,
                rowCounts(Plans.expressions(node).stream().flatMap(this::operand)).sum()))
        .max()
        .orElse(0);
  }

  private static IntStream rowCounts(Stream<Literal> literals) {
    return wholeNumbers(literals)
        .filter(count -> count > 0 && count <= MAX_ROW_COUNT)
        .mapToInt(Long::intValue);
  }

  /**
   * Those of a like type. Zero and large integers are left out, because an error would hide the
   * other rows.
   */
  List<String> like(SqlType type) {
    return all.stream()
        .filter(literal -> EdgeValues.alike(literal.type(), type))
        .map(this::text)
        .filter(text -> !text.equals("0") && (text.length() < 5 || !EdgeValues.isInteger(type)))
        .toList();
  }

  /** What this field is compared with. Each value comes as often as its near misses together. */
  List<String> comparedWith(int slot, int index) {
    Field field = new Field(slot, index);
    return operands(
            comparisons.stream()
                .filter(each -> Exprs.any(each, part -> field.equals(fieldOf(part)))))
        .flatMap(literal -> {
          List<String> misses = nearMisses(literal);
          return Stream.concat(
              Collections.nCopies(Math.max(1, misses.size()), text(literal)).stream(),
              misses.stream());
        })
        .toList();
  }

  /** Whether one of these columns is this field. */
  boolean isAmong(int slot, int index, Set<Integer> columnIds) {
    return columnIds.stream().map(scanned::get).anyMatch(new Field(slot, index)::equals);
  }

  private @Nullable Field fieldOf(Expr expr) {
    return expr instanceof Expr.Reference reference ? scanned.get(reference.column().id()) : null;
  }

  private List<String> nearMisses(Literal literal) {
    String text = text(literal);
    if (EdgeValues.alike(literal.type(), SqlType.TEXT)) {
      return List.of(
          text + " ", " " + text, text.toUpperCase(Locale.ROOT), text.toLowerCase(Locale.ROOT));
    }
    if (text.matches("-?[0-9]{1,38}(\\.[0-9]{1,38})?")) {
      BigDecimal number = new BigDecimal(text);
      return Stream.of(number.add(number.ulp()), number.subtract(number.ulp()), number.negate())
          .map(BigDecimal::toPlainString)
          .toList();
    }
    // Dates and times count days or microseconds.
    return literal.value() instanceof Long ticks && text.matches("[0-9]{4}-.*")
        ? Stream.of(ticks - 1, ticks + 1)
            .map(near -> text(new Literal(near, literal.type())))
            .toList()
        : List.of();
  }

  private String text(Literal literal) {
    return Types.codec(literal.type()).toText(literal.value(), session);
  }
}
