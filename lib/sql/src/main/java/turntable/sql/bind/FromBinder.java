package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.Sampling;
import turntable.sql.function.SessionFunction;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.MissingRelations;
import turntable.sql.schema.Relation;
import turntable.sql.schema.StoredTree;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * The items of FROM. Tables are read through {@code tables}, which a write or a locking read
 * replaces for its target.
 */
final class FromBinder {
  static final Plan ONE_ROW = new Plan.Values(List.of(List.of()), List.of());

  private final Scope scope;
  private final Function<FromItem.Named, Rows> tables;

  FromBinder(Scope scope, Function<FromItem.Named, Rows> tables) {
    this.scope = scope;
    this.tables = tables;
  }

  FromBinder(Scope scope) {
    this(scope, table -> read(table, scope));
  }

  Rows list(List<FromItem> items) {
    return list(items, List.of());
  }

  /** A lateral item also sees the ranges {@code before} the list. */
  Rows list(List<FromItem> items, List<Range> before) {
    Rows rows = null;
    scope.binding().descend(items.size());
    for (FromItem item : items) {
      rows =
          rows == null
              ? item(item, before)
              : JoinBinder.cross(
                  rows,
                  item(item, Stream.concat(before.stream(), rows.ranges().stream()).toList()));
    }
    scope.binding().ascend(items.size());
    return rows != null ? rows : new Rows(ONE_ROW, List.of(), false);
  }

  /** Binds one item, which can see the ranges {@code before} it if it is lateral. */
  Rows item(FromItem item, List<Range> before) {
    if (item.outline() == null || item instanceof FromItem.Joined) {
      return asWritten(item, before);
    }
    Rows rows = asWritten(RangeIds.bare(item), before);
    return new Rows(
        rows.plan(),
        List.of(RangeIds.apply(item, rows.ranges().getFirst(), scope.binding())),
        rows.lateral());
  }

  private Rows asWritten(FromItem item, List<Range> before) {
    return switch (item) {
      case FromItem.Named table -> tables.apply(table);
      case FromItem.Derived(var query, var lateral, var alias, var _) -> {
        Plan rows = QueryBinder.bind(query, scope.with(lateral ? before : List.of()));
        Plan plan = isSample(query) && scope.mayRunAgain() ? drawnOnce(rows) : rows;
        if (isSample(query)) {
          noteKeyOfSample(query, rows, plan.output());
        }
        yield rows(plan, Range.aliased(alias, Field.of(plan.output())), lateral, scope);
      }
      case FromItem.FunctionRows functions -> SetFunctions.inFrom(functions, scope.with(before));
      case FromItem.Joined join -> {
        scope.binding().descend(1);
        if (!before.isEmpty()) {
          scope.block().laterJoins.add(join);
        }
        Rows left = item(join.left(), before);
        Rows right =
            item(join.right(), Stream.concat(before.stream(), left.ranges().stream()).toList());
        if (!before.isEmpty()) {
          scope.block().laterJoins.removeLast();
        }
        scope.binding().ascend(1);
        yield JoinBinder.bind(join, left, right, scope);
      }
    };
  }

  private static boolean isSample(Query query) {
    return query.body() instanceof Query.Select select
        && select.where() instanceof Expression.Infix drawn
        && drawn.right() instanceof Expression.FunctionCall share
        && share.name().name().equals(Sampling.SHARE);
  }

  private void noteKeyOfSample(Query sample, Plan rows, List<Column> columns) {
    FromItem.Named table = (FromItem.Named) ((Query.Select) sample.body()).from().getFirst();
    Plan source = rows;
    while (!Plans.children(source).isEmpty()) {
      source = Plans.children(source).getFirst();
    }
    // A WITH query may hide a table of its name.
    Relation relation =
        source instanceof Plan.Scan ? scope.binding().slots().findOrNull(table.name()) : null;
    if (relation != null) {
      noteKey(relation, columns, scope);
    }
  }

  /** A statement has one sample, which is kept only if it may be read again. */
  private Plan drawnOnce(Plan sample) {
    int id = scope.binding().newId();
    return new Plan.With(
        id, sample, new Plan.SharedScan(id, scope.binding().copies(sample.output())));
  }

  static Rows rows(Plan plan, Range range, boolean lateral, Scope scope) {
    if (scope.binding().marksRows() && range.wholeRow().witness() == null) {
      List<Plan.Assignment> columns = Plans.passOn(plan.output());
      columns.add(scope.binding().assignment("present", Exprs.TRUE));
      return rows(
          new Plan.Project(plan, columns),
          range.with(range.wholeRow().withWitness(new Expr.Reference(columns.getLast().column()))),
          lateral,
          scope);
    }
    scope.block().addInputs(requireNonNull(range.name()), plan.output());
    return new Rows(plan, List.of(range), lateral);
  }

  static Rows read(FromItem.Named table, Scope scope) {
    Plan common = CommonTables.read(table.name(), scope);
    if (common != null) {
      FromItem.Alias alias =
          table.alias() != null
              ? table.alias()
              : new FromItem.Alias(table.name().name(), List.of());
      return rows(common, Range.aliased(alias, Field.of(common.output())), false, scope);
    }
    Binding binding = scope.binding();
    FromItem transition = VariableUses.transitionTable(table, binding);
    if (transition != null) {
      return new FromBinder(scope).item(transition, List.of());
    }
    Relation relation = binding.slots().find(table.name());
    binding.slots().need(relation, Access.Privilege.SELECT);
    binding.slots().note(found -> found.relation(table.name(), relation));
    return switch (relation.definition()) {
      case Definition.Table stored -> {
        int slot =
            binding.slots().forReading(relation, () -> Slots.stored(Source.Role.TABLE, stored));
        List<Column> columns = binding.storedColumns(slot, stored.columns());
        Plan scan =
            binding.hasVersions()
                ? RowVersions.scan(slot, columns, binding)
                : Slots.scan(slot, columns);
        if (binding.hasVersions()) {
          // The key determines the row's version too.
          noteKey(relation, scan.output(), scope);
        }
        yield rows(
            scan,
            storedRange(relation, table.alias(), columns, scope.block())
                .withHidden(Field.of(scan.output().subList(columns.size(), scan.output().size()))),
            false,
            scope);
      }
      case Definition.SystemView system -> {
        List<Column> columns = binding.columns(system.columns());
        int slot =
            binding.slots().forReading(relation, () -> Slots.keyless(Source.Role.SYSTEM, columns));
        // pg_dump tells objects apart by their catalog's id and their own.
        List<Plan.Assignment> withId = Plans.passOn(columns);
        withId.add(binding.assignment("tableoid", new Expr.Constant(relation.id(), SqlType.OID)));
        yield rows(
            new Plan.Project(Slots.scan(slot, columns), withId),
            Range.ofRelation(
                    relation,
                    table.alias(),
                    binding.shownAs(relation, system.columns(), Field.of(columns)))
                .hiding(new Field("tableoid", new Expr.Reference(withId.getLast().column()))),
            false,
            scope);
      }
      case Definition.View view -> {
        Plan plan = viewQuery(relation, binding);
        if (view.partition() == null && plan.output().size() != view.columns().size()) {
          throw new SqlException(
                  SqlState.INVALID_OBJECT_DEFINITION,
                  "the query of view \"" + relation.name() + "\" no longer has the view's columns")
              .with('H', "Drop the view, and make it again.");
        }
        noteKey(relation, plan.output(), scope);
        List<Field> own = named(view.columns(), plan.output());
        yield rows(
            plan,
            Range.ofRelation(
                    relation, table.alias(), binding.shownAs(relation, view.columns(), own))
                .withOwn(own),
            false,
            scope);
      }
      case Definition.Type _, Definition.Composite _, Definition.Callable _ ->
          throw MissingRelations.error(table.name());
      case Definition.Sequence _ -> {
        Plan state = state(relation.id(), binding);
        yield rows(
            state,
            Range.ofRelation(relation, table.alias(), Field.of(state.output())),
            false,
            scope);
      }
    };
  }

  static Plan viewQuery(Relation view, Binding binding) {
    Plan rows =
        binding
            .slots()
            .insideView(view, () -> QueryBinder.bind(queryOf(view), Scope.root(binding)));
    return Barriers.isOne(view) ? Barriers.around(rows) : rows;
  }

  static Query queryOf(Relation view) {
    StoredTree query = ((Definition.View) view.definition()).query();
    if (query.olderText() != null) {
      throw new SqlException(
              SqlState.INVALID_OBJECT_DEFINITION,
              "the query of view \""
                  + view.name()
                  + "\" did not work when the cluster was upgraded")
          .with('H', "Drop the view, and make it again. pg_get_viewdef shows its query.");
    }
    return query.query();
  }

  /** The one row that a sequence has. */
  private static Plan state(long id, Binding binding) {
    List<Expr> oid = List.of(new Expr.Constant(id, SqlType.of(TypeKind.REGCLASS)));
    Plan drawn =
        binding.project(
            ONE_ROW,
            List.of(
                new Field(
                    "drawn", binding.call(SessionFunction.SEQUENCE_DRAWN.ofSequence(), oid))));
    Expr last = new Expr.Reference(drawn.output().getFirst());
    return binding.project(
        drawn,
        List.of(
            new Field(
                "last_value",
                new Expr.Coalesce(
                    List.of(
                        last, binding.call(SessionFunction.SEQUENCE_POSITION.ofSequence(), oid)),
                    SqlType.INT8)),
            new Field("log_cnt", new Expr.Constant(0L, SqlType.INT8)),
            new Field("is_called", new Expr.Not(new Expr.IsNull(last)))));
  }

  static Range storedRange(
      Relation relation, FromItem.@Nullable Alias alias, List<Column> columns, Block block) {
    Definition.Table table = WriteTarget.definition(relation);
    noteKey(table, table.uniqueKeys(), columns, block);
    Expr witness = null;
    for (int i = 0; i < columns.size() && witness == null; i++) {
      if (table.columns().get(i).notNull()) {
        witness = new Expr.Reference(columns.get(i));
      }
    }
    return Range.ofRelation(relation, alias, Field.of(columns))
        .with(new Range.WholeRow(witness, false, false, relation, false));
  }

  /** Only a table or a partition has one. */
  private static void noteKey(Relation relation, List<Column> columns, Scope scope) {
    if (relation.definition() instanceof Definition.Table table) {
      noteKey(table, table.uniqueKeys(), columns, scope.block());
    } else if (relation.definition() instanceof Definition.View view && view.partition() != null) {
      noteKey(
          WriteTarget.definition(WriteTarget.tableOf(relation, scope.binding())),
          view.keys(),
          columns,
          scope.block());
    }
  }

  /** {@code own} are the keys of the table or partition that is read. */
  private static void noteKey(
      Definition.Table table, List<Definition.Key> own, List<Column> columns, Block block) {
    Definition.Key key =
        own.stream().filter(Definition.Key::isMarkedPrimary).findFirst().orElse(table.primaryKey());
    List<Integer> places = Slots.placesOf(key, table);
    if (key != null && Collections.max(places) < columns.size()) {
      block.keyedTables.add(
          new Block.KeyedTable(places.stream().map(columns::get).toList(), columns));
    }
  }

  /** The first values, under the names of these columns. */
  private static List<Field> named(List<Definition.TableColumn> columns, List<Column> values) {
    List<Field> fields = new ArrayList<>(columns.size());
    columns.forEach(column ->
        fields.add(new Field(column.name(), new Expr.Reference(values.get(fields.size())))));
    return fields;
  }
}
