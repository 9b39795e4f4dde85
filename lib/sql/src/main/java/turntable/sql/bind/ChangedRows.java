package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.schema.Definition;
import turntable.sql.syntax.Query;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;

/**
 * The queries that run over the rows that a write changed: RETURNING, and the CHECK constraints.
 */
final class ChangedRows {
  private final WriteTarget target;
  private final Binding binding;
  private int slot = -1;
  private @Nullable Plan returning;
  private List<Column> offered = List.of();

  ChangedRows(WriteTarget target) {
    this.target = target;
    this.binding = target.binding();
  }

  /** Lets RETURNING name the one extra column that the changes have. */
  void offer(Column extra) {
    offered = List.of(extra);
  }

  private int slot() {
    if (slot < 0) {
      slot =
          binding
              .slots()
              .add(
                  target.relation(),
                  Slots.keyless(Source.Role.CHANGED, binding.columns(target.columns())));
    }
    return slot;
  }

  /**
   * Binds RETURNING, and gives the extra columns that the changes must carry for it.
   *
   * @param others the statement's ranges besides its target
   */
  List<Field> bindReturning(
      List<Query.Item> items, List<Range> others, CommonTables tables, Scope scope) {
    if (items.isEmpty() && binding.touchedRows(target.relation()) < 0) {
      return List.of();
    }
    List<Column> row = binding.storedColumns(slot(), target.columns());
    Scope inner =
        scope
            .with(
                Range.concat(
                    List.of(target.range(row, scope).withHidden(Field.of(offered))), others))
            .in(Clause.RETURNING);
    List<Field> fields =
        SelectList.bind(items, inner).items().stream()
            .map(field -> new Field(field.name(), Coercions.typed(binding, field.value())))
            .toList();
    List<Column> needed =
        fields.stream()
            .flatMap(field -> Exprs.freeColumns(field.value()).stream())
            .distinct()
            .filter(scope.block()::isInput)
            .toList();
    // Column ids need be unique only within one query, so the extra columns keep theirs.
    returning =
        tables.around(
            binding.project(
                scanWithExtras(row, offered.isEmpty() ? needed : offered),
                Stream.concat(fields.stream(), Field.of(target.sharedKey(row)).stream()).toList()));
    return Field.of(needed);
  }

  /** Returns the extra columns themselves, as a locking read does. */
  void returnExtras(List<Column> extras) {
    returning =
        binding.project(
            scanWithExtras(binding.columns(target.columns()), extras), Field.of(extras));
  }

  /** Returns each row with its id and stamp, which are the extra columns. */
  void returnStored(WriteTarget.OldRow row) {
    returning = scanWithExtras(row.columns(), List.of(row.rowId(), row.stamp()));
  }

  private Plan scanWithExtras(List<Column> row, List<Column> extras) {
    List<Column> stored = new ArrayList<>(row);
    extras.forEach(extra ->
        stored.add(new Column(extra.id(), "_extra" + (stored.size() - row.size()), extra.type())));
    binding.slots().replace(slot(), Slots.keyless(Source.Role.CHANGED, stored));
    return Slots.scan(slot(), Stream.concat(row.stream(), extras.stream()).toList());
  }

  @Nullable Plan returning() {
    return returning;
  }

  /** PostgreSQL tests constraints in the order of their names, and before it computes indexes. */
  @Nullable Plan violations() {
    for (Definition.Key key : target.table().uniqueKeys()) {
      SqlException refusal = RowExpression.refusalOf(key.index(), target.table());
      if (refusal != null) {
        throw refusal.with('H', "Drop the index \"" + key.name() + "\", which has this in it.");
      }
    }
    if (target.table().checks().isEmpty()) {
      return null;
    }
    List<Column> row = binding.columns(target.columns());
    Scope scope =
        Scope.root(binding)
            .with(List.of(Range.ofOwnRow(target.relation(), Field.of(row))))
            .in(Clause.CHECK);
    List<Expr.When> broken =
        Stream.concat(
                target.leavesPartition(row).stream(),
                target.table().checks().stream()
                    .sorted(
                        Comparator.comparing((Definition.Check check) -> !check.isConstraint())
                            .thenComparing(Definition.Check::name, Texts::compare))
                    .map(check ->
                        new Expr.When(
                            new Expr.Not(
                                binding
                                    .slots()
                                    .asCheck(
                                        () -> scope.condition(check.expression().expression()))),
                            new Expr.Constant(check.name(), SqlType.TEXT))))
            .toList();
    Plan named =
        binding.project(
            Slots.scan(slot(), row),
            List.of(
                new Field(
                    "constraint",
                    new Expr.Case(broken, Coercions.nullOf(SqlType.TEXT), SqlType.TEXT))));
    return new Plan.Filter(
        named, new Expr.Not(new Expr.IsNull(new Expr.Reference(named.output().getFirst()))));
  }
}
