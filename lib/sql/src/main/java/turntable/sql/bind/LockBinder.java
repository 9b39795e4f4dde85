package turntable.sql.bind;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.JoinedRows;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;

/**
 * SELECT FOR UPDATE, as a write that leaves its rows as they are and returns the select list
 * through its extra columns.
 */
final class LockBinder {
  private final Query query;
  private final Scope scope;
  private final Set<String> unmatched = new LinkedHashSet<>();
  private @Nullable WriteTarget target;
  private List<Field> changes = List.of();
  private final List<Field> joined = new ArrayList<>();

  private LockBinder(Query query, Scope scope) {
    this.query = query;
    this.scope = scope;
    query
        .locking()
        .forEach(locking -> locking.tables().forEach(table -> unmatched.add(table.name())));
  }

  static BoundStatement bind(Query query, Scope root) {
    if (!(query.body() instanceof Query.Select select)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE is not allowed with VALUES, UNION, INTERSECT or EXCEPT");
    }
    CommonTables tables = new CommonTables(query.with(), root);
    return new LockBinder(query, tables.scope().nested()).bind(select, tables);
  }

  private BoundStatement bind(Query.Select select, CommonTables tables) {
    Binding binding = scope.binding();
    Rows from = new FromBinder(scope, this::table).list(select.from());
    select.from().forEach(item -> rejectUnlockable(item, false));
    if (!unmatched.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "relation \""
              + unmatched.iterator().next()
              + "\" in FOR UPDATE clause not found in FROM clause");
    }
    SelectBinder binder = new SelectBinder(query, select, from, scope);
    Plan plan =
        QueryBinder.typed(
            binder.bind(Stream.concat(joined.stream(), changes.stream()).toList()), binding);
    binder.requireLockable();
    if (target == null) {
      return binding.read(tables.around(plan));
    }
    LockedOffset offset = new LockedOffset(binding);
    List<Column> output = plan.output();
    List<Column> results = output.subList(0, output.size() - changes.size());
    ChangedRows changed = new ChangedRows(target);
    Plan reordered =
        new Plan.Project(
            offset.takeFrom(plan),
            Plans.passOn(
                Stream.concat(output.stream().skip(results.size()), results.stream()).toList()));
    changed.returnExtras(results, rows -> tables.around(offset.applyTo(rows)));
    return binding.write(
        target.finish(command(query), strength(query), tables.around(reordered), null, changed));
  }

  static Program.Strength strength(Query query) {
    return query.locking().stream()
        .map(Query.Locking::strength)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  static Program.Command command(Query query) {
    Set<Program.Command> commands =
        query.locking().stream().map(Query.Locking::command).collect(Collectors.toSet());
    if (query.withTies() && commands.contains(Program.Command.LOCK_SKIP_LOCKED)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "SKIP LOCKED and WITH TIES options cannot be used together");
    }
    return Stream.of(Program.Command.LOCK_NOWAIT, Program.Command.LOCK_SKIP_LOCKED)
        .filter(commands::contains)
        .findFirst()
        .orElse(Program.Command.LOCK);
  }

  private static String visibleName(FromItem.Named table) {
    return table.alias() != null ? table.alias().name() : table.name().name();
  }

  private boolean isLocked(String name) {
    return query.locking().stream()
        .anyMatch(locking ->
            locking.tables().isEmpty()
                || locking.tables().stream().anyMatch(table -> table.name().equals(name)));
  }

  private boolean isLocked(FromItem.Named table) {
    return isLocked(visibleName(table)) && CommonTables.read(table.name(), scope) == null;
  }

  private Rows table(FromItem.Named table) {
    if (!isLocked(table)) {
      return FromBinder.read(table, scope);
    }
    unmatched.remove(visibleName(table));
    if (target != null) {
      return joinedTable(table);
    }
    target = WriteTarget.named(table, scope.binding());
    target.need(Access.Privilege.SELECT);
    target.need(Access.Privilege.UPDATE);
    WriteTarget.OldRow old = target.newOldRow();
    changes =
        target.changes(
            WriteTarget.action(Program.Action.LOCK), old, Exprs.references(old.columns()));
    return target.scan(old, scope);
  }

  /** See {@link JoinedRows}. */
  private Rows joinedTable(FromItem.Named table) {
    Relation relation = scope.binding().slots().find(table.name());
    Definition.Table definition = WriteTarget.definition(relation);
    String obstacle =
        command(query) == Program.Command.LOCK_SKIP_LOCKED
            ? "with SKIP LOCKED"
            : query.locking().stream()
                        .map(locking -> List.of(locking.strength(), locking.command()))
                        .distinct()
                        .count()
                    > 1
                ? "in different ways"
                : definition.primaryKey() == null
                    ? "of which a later one has no primary key"
                    : null;
    if (obstacle != null) {
      throw SqlException.unsupported("locking rows of several tables " + obstacle)
          .with('H', "Name one with FOR UPDATE OF.");
    }
    scope.binding().slots().need(relation, Access.Privilege.UPDATE);
    Rows rows = FromBinder.read(table, scope);
    for (int i = 0; i < definition.columns().size(); i++) {
      joined.add(new Field(JoinedRows.nameOf(i), new Expr.Reference(rows.plan().output().get(i))));
    }
    return rows;
  }

  private void rejectNamed(@Nullable String name, String what) {
    if (unmatched.contains(name)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "FOR UPDATE cannot be applied to " + what);
    }
  }

  private void rejectUnlockable(FromItem item, boolean optional) {
    switch (item) {
      case FromItem.Named table -> {
        if (optional && isLocked(table)) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "FOR UPDATE cannot be applied to the nullable side of an outer join");
        }
      }
      case FromItem.Derived derived -> {
        if (isLocked(derived.alias().name())) {
          throw SqlException.unsupported("locking rows through a subquery");
        }
      }
      case FromItem.FunctionRows functions ->
          rejectNamed(functions.alias() == null ? null : functions.alias().name(), "a function");
      case FromItem.Joined join -> {
        rejectNamed(join.alias() == null ? join.usingAlias() : join.alias().name(), "a join");
        rejectUnlockable(
            join.left(),
            optional || join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL);
        rejectUnlockable(
            join.right(),
            optional || join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL);
      }
    }
  }
}
