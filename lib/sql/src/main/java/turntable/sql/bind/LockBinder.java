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
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.syntax.FromItem;
import turntable.sql.syntax.Query;

/**
 * SELECT FOR UPDATE, as a write that leaves its rows as they are and returns the select list
 * through its extra columns.
 */
final class LockBinder {
  /** A table of the FROM clause, and how its rows are locked. */
  record Locked(
      WriteTarget target,
      WriteTarget.OldRow row,
      Program.Command command,
      Program.Strength strength,
      int turn) {
    List<Field> changes() {
      return target.changes(
          WriteTarget.action(Program.Action.LOCK), row, Exprs.references(row.columns()));
    }
  }

  private final Query query;
  private final CommonTables tables;
  private final Scope scope;
  private final Set<String> unmatched = new LinkedHashSet<>();
  private final List<Locked> locked = new ArrayList<>();
  private final SelectBinder select;

  /** Binds the FROM clause. */
  LockBinder(Query query, Scope root) {
    if (!(query.body() instanceof Query.Select body)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE is not allowed with VALUES, UNION, INTERSECT or EXCEPT");
    }
    this.query = query;
    this.tables = new CommonTables(query.with(), root);
    this.scope = tables.scope().nested();
    query
        .locking()
        .forEach(locking -> locking.tables().forEach(table -> unmatched.add(table.name())));
    Rows from = new FromBinder(scope, this::table).list(body.from());
    body.from().forEach(item -> rejectUnlockable(item, false));
    if (!unmatched.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "relation \""
              + unmatched.iterator().next()
              + "\" in FOR UPDATE clause not found in FROM clause");
    }
    // PostgreSQL locks a row's tables as the clauses name them, then those of views, and those
    // of divided tables last.
    locked.sort(
        Comparator.comparing((Locked table) -> table.target().isDivided())
            .thenComparing(table -> table.target().isView())
            .thenComparingInt(Locked::turn));
    this.select = new SelectBinder(query, body, from, scope);
  }

  /** It locks only the first table. What needs more is run as {@link RowSteps}. */
  static BoundStatement bind(Query query, Scope root) {
    LockBinder binder = new LockBinder(query, root);
    return binder.locked.isEmpty()
        ? root.binding().read(binder.rows())
        : root.binding().write(binder.write(binder.locked.getFirst()));
  }

  /** The same, as a part of another statement. */
  static Program<Plan> program(Query query, Scope outer) {
    LockBinder binder = new LockBinder(query, outer);
    return binder.locked.isEmpty()
        ? new Program.Read<>(binder.rows())
        : binder.write(binder.locked.getFirst());
  }

  List<Locked> locked() {
    return locked;
  }

  /** The query as if it locked nothing. */
  Plan rows() {
    return tables.around(rows(List.of()));
  }

  private Plan rows(List<Field> carried) {
    Plan plan = QueryBinder.typed(select.bind(carried), scope.binding());
    select.requireLockable();
    return plan;
  }

  private Program.Write<Plan> write(Locked table) {
    List<Field> changes = table.changes();
    Plan plan = rows(changes);
    List<Column> output = plan.output();
    List<Column> results = output.subList(0, output.size() - changes.size());
    ChangedRows changed = new ChangedRows(table.target());
    Plan reordered =
        new Plan.Project(
            plan,
            Plans.passOn(
                Stream.concat(output.stream().skip(results.size()), results.stream()).toList()));
    changed.returnExtras(results);
    return table
        .target()
        .finish(table.command(), table.strength(), tables.around(reordered), null, changed);
  }

  static Program.Strength strength(Query query) {
    return strength(query.locking());
  }

  private static Program.Strength strength(List<Query.Locking> clauses) {
    return clauses.stream()
        .map(Query.Locking::strength)
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  static Program.Command command(Query query) {
    return command(query, query.locking());
  }

  private static Program.Command command(Query query, List<Query.Locking> clauses) {
    Set<Program.Command> commands =
        clauses.stream().map(Query.Locking::command).collect(Collectors.toSet());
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

  private List<Query.Locking> clausesOf(String name) {
    return query.locking().stream()
        .filter(locking ->
            locking.tables().isEmpty()
                || locking.tables().stream().anyMatch(table -> table.name().equals(name)))
        .toList();
  }

  /** Where the clauses first mention a table. One without OF mentions them all at once. */
  private int turnOf(String name) {
    int turn = 0;
    for (Query.Locking clause : query.locking()) {
      int place = clause.tables().stream().map(table -> table.name()).toList().indexOf(name);
      if (place >= 0 || clause.tables().isEmpty()) {
        return turn + Math.max(0, place);
      }
      turn += clause.tables().size();
    }
    return turn;
  }

  private boolean isLocked(String name) {
    return !clausesOf(name).isEmpty();
  }

  private boolean isLocked(FromItem.Named table) {
    return isLocked(visibleName(table)) && CommonTables.read(table.name(), scope) == null;
  }

  private Rows table(FromItem.Named table) {
    if (!isLocked(table)) {
      return FromBinder.read(table, scope);
    }
    unmatched.remove(visibleName(table));
    WriteTarget target = target(table);
    if (target.barrier().isPresent()) {
      throw SqlException.unsupported("locking rows through a barrier view");
    }
    target.need(Access.Privilege.SELECT);
    target.need(Access.Privilege.UPDATE);
    List<Query.Locking> clauses = clausesOf(visibleName(table));
    locked.add(
        new Locked(
            target,
            target.newOldRow(),
            command(query, clauses),
            strength(clauses),
            turnOf(visibleName(table))));
    return target.scan(locked.getLast().row(), scope);
  }

  private WriteTarget target(FromItem.Named table) {
    try {
      return WriteTarget.named(table, scope.binding());
    } catch (SqlException error) {
      throw error.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
          ? SqlException.unsupported("locking rows through a view that is not updatable")
          : error;
    }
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
