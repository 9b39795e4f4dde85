package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plan.JoinKind;
import turntable.sql.plan.Plans;
import turntable.sql.syntax.FromItem;

/** Joins: their conditions, and the columns that USING merges. */
final class JoinBinder {
  private JoinBinder() {}

  static Rows bind(FromItem.Joined join, Rows left, Rows right, Scope scope) {
    JoinKind kind = join.kind();
    List<Range> sides =
        Range.concat(
            optionalIf(kind == JoinKind.RIGHT || kind == JoinKind.FULL, left.ranges()),
            optionalIf(kind == JoinKind.LEFT || kind == JoinKind.FULL, right.ranges()));
    boolean lateral = left.lateral() || right.lateral();
    Expr on =
        join.on() == null
            ? Exprs.TRUE
            : scope
                .with(Range.concat(left.ranges(), right.ranges()))
                .in(Clause.JOIN)
                .condition(join.on());
    if (!join.natural() && join.using().isEmpty() && join.alias() == null) {
      return new Rows(join(kind, left, right, on), sides, lateral);
    }

    List<Field> leftFields = bareFields(left.ranges());
    List<Field> rightFields = bareFields(right.ranges());
    List<Expr> conditions = new ArrayList<>(Exprs.conjuncts(on));
    List<Field> merged = new ArrayList<>();
    for (String name : join.natural() ? commonNames(leftFields, rightFields) : join.using()) {
      if (merged.stream().anyMatch(field -> field.name().equals(name))) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column name \"" + name + "\" appears more than once in USING clause");
      }
      List<Expr> pair = List.of(take(leftFields, name, "left"), take(rightFields, name, "right"));
      scope.binding().slots().note(needs -> pair.forEach(needs::name));
      merged.add(new Field(name, merge(kind, pair, scope.binding())));
      Object outer = scope.binding().enter(join);
      conditions.add(
          ComparisonBinder.compare(
              scope.binding(), Expr.Comparison.EQUAL, pair.getFirst(), pair.getLast()));
      scope.binding().enter(outer);
    }
    Plan plan = join(kind, left, right, Exprs.and(conditions));
    List<Field> fields = Stream.of(merged, leftFields, rightFields).flatMap(List::stream).toList();
    Gaps gaps = gaps(merged, sides);
    FromItem.Alias alias = Range.withoutDropped(join.alias(), gaps);
    if (alias != null) {
      return new Rows(plan, List.of(Range.aliased(alias, fields).with(gaps)), lateral);
    }
    List<Range> ranges = new ArrayList<>(sides.stream().map(Range::qualifiedOnly).toList());
    ranges.add(Range.ofFields(null, fields).with(gaps));
    return new Rows(
        plan,
        join.usingAlias() == null
            ? ranges
            : Range.concat(
                ranges, List.of(Range.ofFields(join.usingAlias(), merged).qualifiedOnly())),
        lateral);
  }

  private static Gaps gaps(List<Field> merged, List<Range> sides) {
    List<@Nullable String> names = new ArrayList<>();
    sides.stream()
        .filter(Range::bare)
        .forEach(side ->
            names.addAll(side.gaps().spread(side.fields().stream().map(Field::name).toList())));
    return Gaps.ofJoin(merged.stream().map(Field::name).toList(), names);
  }

  static Rows cross(Rows left, Rows right) {
    return new Rows(
        join(JoinKind.INNER, left, right, Exprs.TRUE),
        Range.concat(left.ranges(), right.ranges()),
        false);
  }

  static Plan join(JoinKind kind, Rows left, Rows right, Expr condition) {
    boolean lateral =
        right.lateral()
            && !Collections.disjoint(Plans.freeColumns(right.plan()), left.plan().output());
    if (lateral && (kind == JoinKind.RIGHT || kind == JoinKind.FULL)) {
      throw new SqlException(
              SqlState.INVALID_COLUMN_REFERENCE, "invalid reference to FROM-clause entry")
          .with('D', "The combining JOIN type must be INNER or LEFT for a LATERAL reference.");
    }
    return new Plan.Join(kind, left.plan(), right.plan(), condition, lateral);
  }

  private static List<Range> optionalIf(boolean optional, List<Range> ranges) {
    return optional ? ranges.stream().map(Range::optional).toList() : ranges;
  }

  static List<Field> bareFields(List<Range> ranges) {
    List<Field> fields = new ArrayList<>();
    ranges.stream().filter(Range::bare).forEach(range -> fields.addAll(range.readAll()));
    return fields;
  }

  private static List<String> commonNames(List<Field> left, List<Field> right) {
    Set<String> names = right.stream().map(Field::name).collect(Collectors.toSet());
    return left.stream().map(Field::name).filter(names::contains).distinct().toList();
  }

  private static Expr take(List<Field> fields, String name, String side) {
    List<Field> found = fields.stream().filter(field -> field.name().equals(name)).toList();
    if (found.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "column \"" + name + "\" specified in USING clause does not exist in " + side + " table");
    }
    if (found.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN,
          "common column name \"" + name + "\" appears more than once in " + side + " table");
    }
    fields.remove(found.getFirst());
    return found.getFirst().value();
  }

  private static Expr merge(JoinKind kind, List<Expr> pair, Binding binding) {
    List<Expr> unified = Coercions.unify(binding, pair, "JOIN/USING");
    return switch (kind) {
      // Either side would do; PostgreSQL prefers one that needs no conversion.
      case INNER ->
          unified.getFirst().equals(pair.getFirst()) || !unified.getLast().equals(pair.getLast())
              ? unified.getFirst()
              : unified.getLast();
      case LEFT -> unified.getFirst();
      case RIGHT -> unified.getLast();
      case FULL -> new Expr.Coalesce(unified, unified.getFirst().type());
    };
  }
}
