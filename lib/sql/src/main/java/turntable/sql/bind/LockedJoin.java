package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;

/**
 * The second test of {@link RowSteps}. A pair also carries its locked rows, so that a proxy can put
 * their newest states in their places.
 */
final class LockedJoin extends SecondTest {
  private final List<LockBinder.Locked> locked;
  private final int parameter;
  private final LateItems query;
  private final List<RowSteps.Table> tables = new ArrayList<>();

  /** The pairs come in {@code parameter}: the first query's whole rows, each with its number. */
  LockedJoin(List<LockBinder.Locked> locked, int parameter, LateItems query, Binding binding) {
    super(binding);
    this.locked = locked;
    this.parameter = parameter;
    this.query = query;
  }

  List<RowSteps.Table> tables() {
    return tables;
  }

  @Override
  List<Column> labels() {
    return List.of(number);
  }

  @Override
  Queries pinFrom(Plan from, Set<Column> needed) {
    List<Column> shape = query.rest().output();
    List<Column> wanted = from.output().stream().filter(needed::contains).toList();
    Map<Integer, Expr> copies = new HashMap<>();
    for (LockBinder.Locked table : locked) {
      tables.add(
          new RowSteps.Table(
              shape.size() + pairColumns().size() - labels().size(),
              table.row().columns().size(),
              Slots.primaryKey(table.target().table())));
      table.row().all().forEach(it -> copies.put(it.id(), carry(new Expr.Reference(it))));
    }
    Ingredients found =
        new Ingredients.Finder(binding, locked.stream().map(it -> it.target().slot()).toList())
            .of(from, needed);
    UnaryOperator<Expr> anew = value -> fromPair(again(value), found.plan(), copies, needed);
    List<Plan.Assignment> columns = new ArrayList<>();
    for (Column column : wanted) {
      columns.add(new Plan.Assignment(column, anew.apply(found.made(new Expr.Reference(column)))));
    }
    Expr condition = anew.apply(found.condition());
    columns.addAll(Plans.passOn(pairColumns()));
    Plan pairs =
        WriteSteps.rowsAs(
            parameter,
            Stream.concat(binding.copies(shape).stream(), pairColumns().stream()).toList(),
            binding);
    return new Queries(found.plan(), new Plan.Project(new Plan.Filter(pairs, condition), columns));
  }

  /** A subquery that the statement computes once must not be drawn anew. */
  @Override
  Expr again(Expr value) {
    Plan subquery = Exprs.subquery(value);
    return subquery != null
            && Exprs.freeColumns(value).isEmpty()
            && binding.isVolatile(query.withCommonTables(subquery))
        ? carry(value)
        : Exprs.mapChildren(value, this::again);
  }
}
