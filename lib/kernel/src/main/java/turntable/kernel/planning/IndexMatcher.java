package turntable.kernel.planning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.IndexOffer;
import turntable.kernel.Restriction;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Evaluator;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.scan.Bound;
import turntable.kernel.scan.Field;
import turntable.kernel.scan.FieldBound;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.type.SqlType;
import turntable.sql.type.Types;

/**
 * Relates a scan's terms and sort keys to the expressions and conditions of its source's indexes.
 */
final class IndexMatcher {
  private final NodePlanner planner;
  private final Plan.Scan scan;
  private final IndexOffer offer;
  private final BitSet own;
  private final Compiler constants;

  /** By field, the computed ones whose columns the scan has. */
  private final Map<Integer, Expr> computed = new TreeMap<>();

  IndexMatcher(NodePlanner planner, Plan.Scan scan) {
    this.planner = planner;
    this.scan = scan;
    offer = planner.catalogue().offer(scan.slot());
    own = Terms.ids(scan.output());
    constants = planner.compiler(List.of());
    Map<Integer, Expr> columns = new HashMap<>();
    for (int i = 0; i < scan.fields().size(); i++) {
      columns.put(scan.fields().get(i), new Expr.Reference(scan.output().get(i)));
    }
    for (int i = 0; i < offer.computed().size(); i++) {
      Expr value = offer.computed().get(i);
      if (Terms.reads(value).stream().allMatch(columns::containsKey)) {
        computed.put(
            offer.firstComputed() + i,
            Exprs.rewrite(Exprs.substitute(value, columns), Simplifier::simplify));
      }
    }
  }

  Likeness likeness() {
    return new Likeness(own, constants);
  }

  /** The field that has this value in the runs that {@code likeness} then passes, or -1. */
  int fieldOf(Expr value, Likeness likeness) {
    if (value instanceof Expr.Reference(var column)) {
      int place = OuterColumns.indexOf(scan.output(), column);
      return place < 0 ? -1 : scan.fields().get(place);
    }
    for (Map.Entry<Integer, Expr> field : computed.entrySet()) {
      if (offer.sortsBy(field.getKey()) && likeness.matches(value, field.getValue())) {
        return field.getKey();
      }
    }
    return -1;
  }

  /** The fields that the terms equate with one value. */
  Set<Integer> fixedFields(List<Expr> terms) {
    Set<Integer> fixed = new HashSet<>();
    for (Expr term : terms) {
      if (term instanceof Expr.Compare(var comparison, Expr left, Expr right)
          && comparison == Expr.Comparison.EQUAL
          && Terms.isFixed(left, own) != Terms.isFixed(right, own)) {
        fixed.add(fieldOf(Terms.isFixed(left, own) ? right : left, likeness()));
      }
    }
    return fixed;
  }

  /** What the terms imply for the computed fields, and for indexed columns that are conditions. */
  List<FieldBound> bounds(List<Expr> terms) {
    Map<Integer, Expr> values = new TreeMap<>(computed);
    for (int i = 0; i < scan.fields().size(); i++) {
      if (scan.output().get(i).type().equals(SqlType.BOOL) && offer.sortsBy(scan.fields().get(i))) {
        values.put(scan.fields().get(i), new Expr.Reference(scan.output().get(i)));
      }
    }
    List<FieldBound> bounds = new ArrayList<>();
    values.forEach((number, value) -> {
      Field field = new Field(number, Types.codec(value.type()));
      List<Bound> all = new ArrayList<>();
      if (computed.containsKey(number)) {
        Stream.ofNullable(bound(value, terms)).forEach(all::add);
      }
      if (value.type().equals(SqlType.BOOL)) {
        addIfImplied(value, true, terms, all);
        addIfImplied(Simplifier.simplify(new Expr.Not(value)), false, terms, all);
      }
      if (!all.isEmpty()) {
        bounds.add(new FieldBound(field, Bound.allOf(all)));
      }
    });
    return bounds;
  }

  private void addIfImplied(Expr condition, boolean truth, List<Expr> terms, List<Bound> bounds) {
    Predicate<Run> implied = _ -> true;
    for (Expr part : Exprs.conjuncts(condition)) {
      List<Predicate<Run>> proofs = proofs(part, terms);
      if (proofs.isEmpty()) {
        return;
      }
      implied = implied.and(run -> proofs.stream().anyMatch(proof -> proof.test(run)));
    }
    Predicate<Run> proven = implied;
    bounds.add((run, field) ->
        proven.test(run) ? new Restriction.OneOf(field.index(), List.of(truth)) : null);
  }

  /** What the terms imply about a column or an expression. */
  private @Nullable Bound bound(Expr value, List<Expr> terms) {
    if (value instanceof Expr.Reference(var column)) {
      return new ScanTerms(own).allOf(terms, column, constants);
    }
    Column named = planner.catalogue().newColumn(value.type());
    ScanTerms widened = new ScanTerms(Terms.with(own, List.of(new Expr.Reference(named))));
    List<Bound> bounds = new ArrayList<>();
    for (Expr term : terms) {
      Likeness likeness = likeness();
      Bound bound = widened.allOf(List.of(likeness.replace(term, value, named)), named, constants);
      if (bound != null) {
        bounds.add((run, field) -> likeness.test(run) ? bound.resolve(run, field) : null);
      }
    }
    return bounds.isEmpty() ? null : Bound.allOf(bounds);
  }

  /** Tests, any of which shows that every row which passes the terms meets the condition. */
  private List<Predicate<Run>> proofs(Expr condition, List<Expr> terms) {
    List<Predicate<Run>> proofs = new ArrayList<>();
    for (Expr term : terms) {
      Likeness likeness = likeness();
      if (likeness.matches(term, condition)) {
        proofs.add(likeness);
      }
    }
    if (condition instanceof Expr.Or or) {
      or.terms().forEach(branch -> proofs.addAll(proofs(branch, terms)));
    }
    Set<Column> read = Exprs.freeColumns(condition);
    if (read.size() == 1 && !(condition instanceof Expr.IsNull)) {
      Column column = read.iterator().next();
      Bound asked = bound(new Expr.Reference(column), terms);
      if (asked != null) {
        Field field = new Field(0, Types.codec(column.type()));
        BiPredicate<Run, Restriction> holds = holdsFor(condition, column, field);
        proofs.add(run -> {
          Restriction allowed = asked.resolve(run, field);
          return allowed != null && holds.test(run, allowed);
        });
      }
    }
    return proofs;
  }

  /** Whether a condition on one column is true of all the values that a restriction allows. */
  private BiPredicate<Run, Restriction> holdsFor(Expr condition, Column column, Field field) {
    if (condition instanceof Expr.Not(Expr.IsNull(Expr.Reference _))) {
      return (_, _) -> true;
    }
    // Only these bounds allow no more than their terms do.
    if (new ScanTerms(own).isBound(condition, column)) {
      Bound declared = requireNonNull(bound(new Expr.Reference(column), List.of(condition)));
      return (run, allowed) -> {
        Restriction all = declared.resolve(run, field);
        return all != null && field.covers(all, allowed);
      };
    }
    if (GroupPlanner.exactColumn(new Expr.Reference(column)).isEmpty()) {
      return (_, _) -> false;
    }
    Evaluator test = planner.compiler(List.of(column)).compile(condition);
    return (run, allowed) ->
        allowed instanceof Restriction.OneOf(int _, List<Object> values)
            && !values.isEmpty()
            && test.filter(
                        new Rows(new Vector[] {Vectors.of(column.type(), values)}, values.size()),
                        run)
                    .size()
                == values.size();
  }
}
