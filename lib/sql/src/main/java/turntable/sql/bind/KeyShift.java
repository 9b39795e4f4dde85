package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.PlanCutter;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;

/**
 * For an update that may give one row a unique key that another gives up. Keys are checked row by
 * row, and a write in {@link Pieces} cannot start over, so it must choose its order beforehand.
 *
 * @param keys gives for each row, and each of those keys, the old values and then the new ones.
 *     Null if that would have an effect.
 * @param widths how many columns each key has
 * @param asWritten the write's changes, in the order in which their rows were last written
 */
public record KeyShift(@Nullable Plan keys, List<Integer> widths, Plan asWritten) {
  /** Null if the order of the rows cannot matter, or is best left as it is. */
  static @Nullable KeyShift of(
      Program.Write<Plan> write, BoundStatement whole, UnaryOperator<Plan> cut) {
    Plan.Scan stored = scanOf(write);
    if (write.command() != Program.Command.UPDATE
        || write.subqueryLock() != null
        || stored == null
        || !(whole.relations().get(write.target()).definition()
            instanceof Definition.Table table)) {
      return null;
    }
    Plan changes = write.changes();
    Plan matches = matchesOf(changes);
    List<Column> old = stored.output();
    if (!matches.output().containsAll(old)) {
      return null;
    }
    List<Integer> primary = whole.sources().get(write.target()).key();
    List<Integer> ids = table.columns().stream().map(Definition.TableColumn::id).toList();
    List<Expr> values = new ArrayList<>();
    List<Integer> widths = new ArrayList<>();
    for (Definition.Key key :
        Stream.concat(Stream.ofNullable(table.primaryKey()), table.uniqueKeys().stream())
            .toList()) {
      List<Integer> places =
          key.columnIds().stream().filter(ids::contains).map(ids::indexOf).toList();
      List<Expr> before = Exprs.references(places.stream().map(old::get).toList());
      List<Expr> after =
          places.stream()
              .map(place -> changes.output().get(3 + primary.size() + place))
              .map(column -> overMatches(new Expr.Reference(column), changes))
              .toList();
      if (mayShift(before, after)) {
        values.addAll(before);
        values.addAll(after);
        widths.add(places.size());
      }
    }
    if (widths.isEmpty()) {
      return null;
    }
    Plan keys = selecting(values, changes, PlanCutter.unusedId(changes));
    boolean foreseeable = !hasEffect(keys, whole.sources());
    if (!foreseeable && isSearchedBy(primary.stream().limit(1).map(old::get).toList(), matches)) {
      return null;
    }
    List<SortKey> order =
        Stream.of(old.getLast(), old.get(old.size() - 2))
            .map(column -> new SortKey(new Expr.Reference(column), false, false))
            .toList();
    return new KeyShift(
        foreseeable ? cut.apply(keys) : null, widths, cut.apply(sorted(changes, order)));
  }

  private static Plan.@Nullable Scan scanOf(Program.Write<Plan> write) {
    List<Plan.Scan> scans = new ArrayList<>();
    Plans.forEach(
        write.changes(),
        node -> {
          if (node instanceof Plan.Scan scan && scan.slot() == write.target()) {
            scans.add(scan);
          }
        });
    return scans.isEmpty() ? null : scans.getFirst();
  }

  /** Columns that all rows set alike cannot pass a key from one to another. */
  private static boolean mayShift(List<Expr> before, List<Expr> after) {
    return IntStream.range(0, after.size())
        .anyMatch(
            i -> !after.get(i).equals(before.get(i)) && !Exprs.freeColumns(after.get(i)).isEmpty());
  }

  private static Plan matchesOf(Plan changes) {
    return switch (changes) {
      case Plan.With with -> matchesOf(with.input());
      case Plan.Project project -> matchesOf(project.input());
      default -> changes;
    };
  }

  private static Expr overMatches(Expr value, Plan changes) {
    return switch (changes) {
      case Plan.With with -> overMatches(value, with.input());
      case Plan.Project(Plan input, var items) -> {
        Map<Integer, Expr> origins = new HashMap<>();
        items.forEach(item -> origins.put(item.column().id(), item.value()));
        yield overMatches(Exprs.substitute(value, origins), input);
      }
      default -> value;
    };
  }

  private static Plan selecting(List<Expr> values, Plan changes, int firstId) {
    if (changes instanceof Plan.With(int id, Plan definition, Plan input)) {
      return new Plan.With(id, definition, selecting(values, input, firstId));
    }
    if (changes instanceof Plan.Project project) {
      return selecting(values, project.input(), firstId);
    }
    List<Plan.Assignment> items = new ArrayList<>();
    for (Expr value : values) {
      int id = firstId + items.size();
      items.add(new Plan.Assignment(new Column(id, "key" + id, value.type()), value));
    }
    return new Plan.Project(changes, items);
  }

  private static boolean hasEffect(Plan query, List<Source> sources) {
    // Even a stable routine may draw or raise notices.
    return Plans.anyExpression(
            query,
            node ->
                PlanCutter.isVolatile(node)
                    || (node instanceof Expr.Call call
                        && call.function().body() instanceof RoutineCall))
        || IntStream.range(0, sources.size())
            .anyMatch(slot ->
                sources.get(slot).role() == Source.Role.SAVED && JoinedPairs.scans(query, slot));
  }

  /** PostgreSQL may then go by the primary key, as a scan here does. */
  private static boolean isSearchedBy(List<Column> key, Plan matches) {
    return matches instanceof Plan.Filter filter
        && Exprs.conjuncts(filter.condition()).stream()
            .anyMatch(term ->
                !Exprs.any(term, PlanCutter::isVolatile)
                    && !Collections.disjoint(Exprs.freeColumns(term), key));
  }

  /** Calls with an effect stay above the sort, so that each is made when its row is reached. */
  private static Plan sorted(Plan rows, List<SortKey> order) {
    return switch (rows) {
      case Plan.With(int id, Plan definition, Plan input) ->
          new Plan.With(id, definition, sorted(input, order));
      case Plan.Project(Plan input, var items) -> new Plan.Project(sorted(input, order), items);
      case Plan.Filter(Plan input, Expr condition)
          when Exprs.any(condition, PlanCutter::isVolatile) ->
          new Plan.Filter(sorted(input, order), condition);
      default -> new Plan.Sort(rows, order);
    };
  }
}
