package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.schema.Trigger;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;

/**
 * A view that only picks rows and computes columns from one table, or from one such view. Its rows
 * can be written, as each is a row of that table.
 */
final class ViewRows {
  /** The view's columns and its condition, over one row of the table. */
  record Row(List<Field> fields, List<Expr> conditions) {}

  private final Relation view;
  private final Query.Select select;
  private final FromItem.Named from;
  private final Relation source;
  private final @Nullable ViewRows inner;
  private final Binding binding;

  ViewRows(Relation view, Binding binding) {
    this(view, null, binding);
  }

  /** A view with a trigger in place of this event counts as the table. */
  ViewRows(Relation view, Trigger.@Nullable Event event, Binding binding) {
    Query query = FromBinder.queryOf(view);
    if (!QueryBinder.isBare(query)
        || !(query.body() instanceof Query.Select plain)
        || plain.distinct()
        || !plain.groupBy().isEmpty()
        || plain.having() != null
        || plain.from().size() != 1
        || !(plain.from().getFirst() instanceof FromItem.Named named)) {
      throw query.order().isEmpty()
          ? notUpdatable(view)
          : SqlException.unsupported("writing through a view with ORDER BY");
    }
    this.view = view;
    this.select = plain;
    this.from = named;
    this.binding = binding;
    this.source = binding.slots().insideView(view, () -> binding.slots().find(named.name()));
    if (source.definition() instanceof Definition.Sequence) {
      throw notUpdatable(view);
    }
    this.inner =
        passesOn(source, event)
            ? binding.slots().insideView(view, () -> new ViewRows(source, event, binding))
            : null;
  }

  /** Whether a write to a relation goes on to the one that it reads. */
  static boolean passesOn(Relation relation, Trigger.@Nullable Event event) {
    return relation.definition() instanceof Definition.View
        && (event == null || !relation.triggered().contains(event));
  }

  private static SqlException notUpdatable(Relation view) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot change view \"" + view.name() + '"')
        .with(
            'D',
            "Only a view that selects plainly from one table or view is automatically updatable.");
  }

  Relation view() {
    return view;
  }

  Relation table() {
    return inner == null ? source : inner.table();
  }

  /** The innermost barrier view, whether it is this one or lies under it. */
  @Nullable Relation barrier() {
    Relation below = inner == null ? null : inner.barrier();
    return below != null ? below : Barriers.isOne(view) ? view : null;
  }

  /** The conditions of the views above {@link #barrier}, which anyone may have written. */
  List<Expr> conditionsAboveBarrier(List<Column> row) {
    if (inner == null || inner.barrier() == null) {
      return List.of();
    }
    List<Expr> all = over(row).conditions();
    return Stream.concat(
            binding.slots().insideView(view, () -> inner.conditionsAboveBarrier(row)).stream(),
            Stream.ofNullable(select.where() == null ? null : all.getLast()))
        .toList();
  }

  /** The partition that is written, whether it is this view or lies under it. */
  @Nullable ViewRows partition() {
    return ((Definition.View) view.definition()).partition() != null
        ? this
        : inner == null ? null : inner.partition();
  }

  /** Whether the innermost view, not counting a partition, has this column of the table. */
  boolean shows(int place) {
    if (((Definition.View) view.definition()).partition() != null) {
      return false;
    }
    List<Column> row = binding.columns(table().definition().columns());
    return (inner != null && !inner.equals(inner.partition()))
        ? inner.shows(place)
        : Field.values(over(row).fields()).contains(new Expr.Reference(row.get(place)));
  }

  /** The user needs the privilege on the view, and the view's owner on what it reads. */
  void need(Access.Privilege privilege) {
    binding.slots().need(view, privilege);
    binding
        .slots()
        .insideView(
            view,
            () -> {
              if (inner == null) {
                binding.slots().need(source, privilege);
              } else {
                inner.need(privilege);
              }
              return source;
            });
  }

  Row over(List<Column> row) {
    return binding.slots().insideView(view, () -> bind(row));
  }

  private Row bind(List<Column> row) {
    Row under = inner == null ? new Row(Field.of(row), List.of()) : inner.over(row);
    List<Field> own = named(source.definition().columns(), under.fields());
    Range range =
        RangeIds.apply(from, Range.ofRelation(source, RangeIds.bare(from).alias(), own), binding);
    Scope scope = Scope.root(binding).with(List.of(range));
    scope.block().addInputs(requireNonNull(range.name()), row);
    List<Field> items =
        SelectList.bind(select.items(), scope.in(Clause.SELECT)).items().stream()
            .map(item -> new Field(item.name(), Coercions.typed(binding, item.value())))
            .toList();
    if (!scope.block().aggregates.isEmpty()
        || !scope.block().windows.isEmpty()
        || !scope.block().setFunctions.isEmpty()) {
      throw notUpdatable(view);
    }
    List<Expr> conditions = new ArrayList<>(under.conditions());
    if (select.where() != null) {
      conditions.add(scope.in(Clause.WHERE).condition(select.where()));
    }
    return new Row(named(((Definition.View) view.definition()).columns(), items), conditions);
  }

  private static List<Field> named(List<Definition.TableColumn> columns, List<Field> values) {
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new Field(columns.get(i).name(), values.get(i).value()))
        .toList();
  }
}
