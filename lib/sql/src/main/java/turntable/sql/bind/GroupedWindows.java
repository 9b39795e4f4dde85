package turntable.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import turntable.sql.function.Functions;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.WindowCall;
import turntable.sql.type.SqlType;

/**
 * Restates windows over groups. A whole key of a window is the grouping key that it spells.
 *
 * <p>If an earlier grouping key has the same form, PostgreSQL sorts by that one, and then starts a
 * partition or a group of peers wherever the spelled key changes. Two further windows number those
 * runs. See journal/bugs/statements/grouping-key-forms.md.
 */
record GroupedWindows(Groups groups, Binding binding) {
  private static final WindowCall.Frame SO_FAR =
      new WindowCall.Frame(
          WindowCall.Unit.RANGE,
          new WindowCall.Bound(WindowCall.Edge.UNBOUNDED_PRECEDING, null, null),
          new WindowCall.Bound(WindowCall.Edge.CURRENT_ROW, null, null),
          WindowCall.Exclusion.NO_OTHERS);

  /** The last of them has the window's calls. */
  List<Plan.Window> over(Plan.Window window) {
    List<Expr> limits =
        window.calls().stream()
            .flatMap(call -> Stream.of(call.frame().start().limit(), call.frame().end().limit()))
            .filter(Objects::nonNull)
            .toList();
    Plan.Window onlyCalls =
        (Plan.Window)
            Plans.mapExpressions(
                new Plan.Window(window.input(), List.of(), List.of(), window.calls()),
                value ->
                    limits.contains(value) && !Exprs.children(value).isEmpty()
                        ? limit(value)
                        : groups.over(value));
    Plan.Window restated =
        new Plan.Window(
            window.input(),
            Exprs.map(window.partition(), this::spelled),
            Plans.mapKeys(window.order(), limits.isEmpty() ? this::spelled : this::measured),
            onlyCalls.calls());

    List<SortKey> written = keysOf(window);
    List<SortKey> sorted = new ArrayList<>(keysOf(restated));
    for (int i = 0; i < sorted.size(); i++) {
      GroupKeys.Key own = groups.keys().ofEntry(written.get(i).value());
      if (own != null) {
        SortKey key = sorted.get(i);
        sorted.set(
            i,
            new SortKey(groups.keys().sortedFor(own).read(), key.descending(), key.nullsFirst()));
      }
    }
    return sorted.equals(keysOf(restated)) || !limits.isEmpty()
        ? List.of(restated)
        : byRuns(restated, sorted);
  }

  private static List<SortKey> keysOf(Plan.Window window) {
    return Stream.concat(
            window.partition().stream().map(value -> new SortKey(value, false, false)),
            window.order().stream())
        .toList();
  }

  /** PostgreSQL leaves the rows that tie in any order. Here the window's own keys order them. */
  private List<Plan.Window> byRuns(Plan.Window window, List<SortKey> sorted) {
    List<SortKey> order = Stream.concat(sorted.stream(), keysOf(window).stream()).toList();
    List<WindowCall> before = new ArrayList<>();
    List<Expr> changes = new ArrayList<>();
    for (SortKey key : keysOf(window)) {
      Column previous = binding.column("previous", key.value().type());
      before.add(
          new WindowCall(previous, WindowCall.Kind.LAG, null, List.of(key.value()), null, SO_FAR));
      changes.add(
          new Expr.Compare(Expr.Comparison.DISTINCT, key.value(), new Expr.Reference(previous)));
    }
    WindowCall partitions = count(changes.subList(0, window.partition().size()));
    WindowCall peers = count(changes);
    return List.of(
        new Plan.Window(window.input(), List.of(), order, before),
        new Plan.Window(window.input(), List.of(), order, List.of(partitions, peers)),
        new Plan.Window(
            window.input(),
            List.of(new Expr.Reference(partitions.output())),
            List.of(new SortKey(new Expr.Reference(peers.output()), false, false)),
            window.calls()));
  }

  private WindowCall count(List<Expr> anyOf) {
    return new WindowCall(
        binding.column("run", SqlType.INT8),
        WindowCall.Kind.AGGREGATE,
        Functions.aggregate("count", List.of()),
        List.of(),
        anyOf.isEmpty() ? Exprs.FALSE : ComparisonBinder.or(List.copyOf(anyOf)),
        SO_FAR);
  }

  private Expr spelled(Expr value) {
    GroupKeys.Key own = groups.keys().ofEntry(value);
    return own == null ? groups.over(value) : own.read();
  }

  /** For the key of a RANGE with an offset, which the binder may have widened. */
  private Expr measured(Expr value) {
    return groups.keys().ofEntry(value) == null
            && value instanceof Expr.Call call
            && call.function().name().equals("cast")
        ? Exprs.mapChildren(value, this::spelled)
        : spelled(value);
  }

  /** For the sum or the difference of that key and the offset. */
  private Expr limit(Expr moved) {
    List<Expr> operands = Exprs.children(moved);
    return Exprs.withChildren(
        moved, List.of(measured(operands.getFirst()), groups.over(operands.getLast())));
  }
}
