package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Parser;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;
import turntable.sql.schema.Access.Privilege;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Definition.TableColumn;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.Expression;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Modification;
import turntable.sql.type.SqlType;

/**
 * The table that a statement writes or locks, and the layout of {@link Program.Write}'s queries for
 * it.
 */
final class WriteTarget {
  /** A stored row as a write reads it. */
  record OldRow(List<Column> columns, Column rowId, Column stamp) {
    List<Column> all() {
      return Stream.concat(columns.stream(), Stream.of(rowId, stamp)).toList();
    }
  }

  private final Relation relation;
  private final FromItem.@Nullable Alias alias;
  private final Definition.Table table;
  private final Binding binding;
  private final int slot;
  private final Map<Integer, Expression> defaults = new HashMap<>();

  WriteTarget(Relation relation, FromItem.@Nullable Alias alias, Binding binding) {
    this.relation = relation;
    this.alias = alias;
    this.table = definition(relation);
    this.binding = binding;
    this.slot = binding.slots().add(relation, Slots.stored(Source.Role.TARGET, table));
  }

  static WriteTarget named(FromItem.Named name, Binding binding) {
    return new WriteTarget(binding.slots().find(name.name()), name.alias(), binding);
  }

  static Definition.Table definition(Relation relation) {
    return switch (relation.definition()) {
      case Definition.Table table -> table;
      case Definition.View _ ->
          throw SqlException.unsupported(
              "writing or locking rows through view \"" + relation.name() + '"');
      case Definition.Sequence _, Definition.Type _ ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "cannot change sequence \"" + relation.name() + '"');
      case Definition.SystemView _ ->
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: \"" + relation.name() + "\" is a system catalog");
    };
  }

  Relation relation() {
    return relation;
  }

  Definition.Table table() {
    return table;
  }

  List<TableColumn> columns() {
    return table.columns();
  }

  Binding binding() {
    return binding;
  }

  void need(Privilege privilege) {
    binding.slots().need(relation, privilege);
  }

  int indexOf(Modification.ColumnTarget target) {
    for (int i = 0; i < columns().size(); i++) {
      if (columns().get(i).name().equals(target.name())) {
        return i;
      }
    }
    throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \""
                + target.name()
                + "\" of relation \""
                + relation.name()
                + "\" does not exist")
        .at(target.position());
  }

  OldRow newOldRow() {
    return new OldRow(
        binding.storedColumns(slot, columns()),
        binding.column(Slots.ROW_ID, SqlType.INT8),
        binding.column(Slots.STAMP, SqlType.INT8));
  }

  Rows scan(OldRow row, Scope scope) {
    return scan(row, alias, scope);
  }

  Rows scan(OldRow row, FromItem.@Nullable Alias name, Scope scope) {
    return FromBinder.rows(
        Slots.scan(slot, row.all()), range(row.columns(), name, scope), false, scope);
  }

  Range range(List<Column> columns, Scope scope) {
    return range(columns, alias, scope);
  }

  /** Reading the target's columns takes the SELECT privilege, which a blind write does not. */
  private Range range(List<Column> columns, FromItem.@Nullable Alias name, Scope scope) {
    return FromBinder.storedRange(relation, name, columns, scope.block())
        .whenRead(() -> need(Privilege.SELECT));
  }

  Expr defaultOf(int index) {
    TableColumn column = columns().get(index);
    String text = column.effectiveDefault();
    if (column.generated()) {
      return Coercions.nullOf(column.type());
    }
    if (text == null) {
      return assign(index, Coercions.nullOf(column.type().plain()));
    }
    Supplier<Expr> value =
        () ->
            assign(
                index,
                Scope.root(binding)
                    .in(Clause.DEFAULT)
                    .bind(defaults.computeIfAbsent(index, _ -> Parser.parseExpression(text))));
    return column.identity() == Definition.Identity.NONE
        ? value.get()
        : binding.slots().withoutPrivileges(value);
  }

  Expr assign(int index, Expr value) {
    return Coercions.assign(
        binding, value, columns().get(index).name(), columns().get(index).type());
  }

  /** Binds a value written for a column, which may be the keyword DEFAULT. */
  Expr assign(int index, Expression written, Scope scope) {
    try {
      return written instanceof Expression.Default
          ? defaultOf(index)
          : assign(index, scope.bind(written));
    } catch (SqlException e) {
      throw e.at(written.position());
    }
  }

  static Expr action(Program.Action action) {
    return Coercions.int4(action.ordinal());
  }

  /** The columns of a query of changes, without extra ones. There is no old row for an insert. */
  List<Field> changes(Expr action, @Nullable OldRow old, List<Expr> newRow) {
    List<Field> fields = new ArrayList<>();
    Function<Function<OldRow, Column>, Expr> hidden =
        part -> old == null ? Coercions.nullOf(SqlType.INT8) : new Expr.Reference(part.apply(old));
    fields.add(new Field("_action", action));
    fields.add(new Field(Slots.ROW_ID, hidden.apply(OldRow::rowId)));
    fields.add(new Field(Slots.STAMP, hidden.apply(OldRow::stamp)));
    for (int key : Slots.primaryKey(table)) {
      fields.add(
          new Field(
              "_old_key",
              old == null
                  ? Coercions.nullOf(columns().get(key).type())
                  : new Expr.Reference(old.columns().get(key))));
    }
    for (int i = 0; i < newRow.size(); i++) {
      fields.add(new Field(columns().get(i).name(), newRow.get(i)));
    }
    return fields;
  }

  /** The new row follows the action, the row id, the stamp and the old key. */
  private Plan withGenerated(Plan changes) {
    return GeneratedColumns.compute(changes, 3 + Slots.primaryKey(table).size(), this);
  }

  Program.Write<Plan> finish(
      Program.Command command,
      Plan changes,
      Program.@Nullable OnConflict<Plan> onConflict,
      ChangedRows changed) {
    return finish(command, Program.Strength.UPDATE, changes, onConflict, changed);
  }

  Program.Write<Plan> finish(
      Program.Command command,
      Program.Strength strength,
      Plan changes,
      Program.@Nullable OnConflict<Plan> onConflict,
      ChangedRows changed) {
    boolean writesRows =
        command == Program.Command.INSERT
            || command == Program.Command.UPDATE
            || command == Program.Command.MERGE;
    Claim claim = binding.claim();
    Plan update = onConflict == null ? null : onConflict.update();
    return new Program.Write<>(
        command,
        slot,
        writesRows ? withGenerated(changes) : changes,
        onConflict == null || update == null
            ? onConflict
            : new Program.OnConflict<>(onConflict.arbiter(), withGenerated(update)),
        writesRows ? changed.violations() : null,
        changed.returning(),
        List.of(),
        claim == null ? null : LockBinder.command(claim.query()),
        claim == null ? strength : LockBinder.strength(claim.query()),
        false);
  }
}
