package turntable.sql.bind;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.CallOrder;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.LiveSettings;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RowsByTurns;
import turntable.sql.plan.Source;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Query;
import turntable.sql.type.RowValue;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeKind;

/**
 * A query as steps that a proxy takes for a few rows at a time, all on one snapshot. So a row is
 * locked, tested again and computed only once it is reached, as in PostgreSQL.
 *
 * <p>Each step has two parameters after the query's own: a count, and an array of rows.
 *
 * @param steps those that the constants name, if needed, and then one for each locked table. That
 *     locks the rows of a draft, and returns their newest columns, ids and stamps.
 * @param types those of a found row's columns
 * @param ties under WITH TIES, how many of a found row's first columns are compared
 * @param repeatable whether the first step finds the same rows each time
 */
public record RowSteps(
    List<@Nullable BoundStatement> steps,
    List<SqlType> types,
    List<Table> tables,
    int ties,
    boolean repeatable) {
  /**
   * A locked table. Its stored row is its columns, its id and its stamp.
   *
   * @param place where that starts in a found row
   * @param key the places of the primary key's columns
   */
  public record Table(int place, int columns, List<Integer> key) {
    public long idIn(@Nullable Object[] found) {
      return (Long) requireNonNull(found[place + columns]);
    }

    public long idOf(@Nullable Object[] stored) {
      return (Long) requireNonNull(stored[columns]);
    }

    /** The row of changes that locks a found row. */
    public @Nullable Object[] proposal(@Nullable Object[] found) {
      List<@Nullable Object> stored = Arrays.asList(found).subList(place, place + columns + 2);
      List<@Nullable Object> row = new ArrayList<>();
      row.add((long) Program.Action.LOCK.ordinal());
      row.addAll(stored.subList(columns, columns + 2));
      key.forEach(column -> row.add(stored.get(column)));
      row.addAll(stored);
      return row.toArray();
    }

    /** Puts a stored row into a found one, and returns whether it is a newer state. */
    public boolean replace(@Nullable Object[] found, @Nullable Object[] stored) {
      boolean newer = !Objects.equals(found[place + columns + 1], stored[columns + 1]);
      System.arraycopy(stored, 0, found, place, stored.length);
      return newer;
    }
  }

  /** Finds the rows in their order: as many as the count says, or with NULL all. */
  public static final int FIND = 0;

  /** What the client gets for found rows, after stepping over the count. */
  public static final int ANSWER = 1;

  /** The limit and the offset. */
  public static final int COUNTS = 2;

  /**
   * Takes found rows with newer states of their locked rows, and each with a number at its end. Of
   * those that still pass, it gives the first columns anew, and the number.
   */
  public static final int RECHECK = 3;

  public static final int FIRST_LOCK = 4;

  /** Found or tested rows as a step's parameter. Only a number may follow their columns. */
  public List<RowValue> records(List<@Nullable Object[]> rows) {
    List<SqlType> all = Stream.concat(types.stream(), Stream.of(SqlType.INT8)).toList();
    List<String> names = RowValue.defaultNames(all.size());
    return rows.stream()
        .map(row -> new RowValue(names, all, Arrays.copyOf(row, all.size())))
        .toList();
  }

  /** The limit of a query, if its parameters tell that. */
  public static long mostRows(BoundStatement query, List<@Nullable Object> parameters) {
    Plan.Limit limit = limitOf(query.program().queries().getFirst());
    Expr count = limit == null || !limit.ties().isEmpty() ? null : limit.count();
    while (count instanceof Expr.Call(var function, var arguments)
        && function.intrinsic() == ScalarFunction.Intrinsic.IDENTITY) {
      count = arguments.getFirst();
    }
    Object value =
        switch (count) {
          case Expr.Constant constant -> constant.value();
          case Expr.Parameter(int index, _) when index < parameters.size() -> parameters.get(index);
          case null, default -> null;
        };
    return value instanceof Long rows ? rows : Long.MAX_VALUE;
  }

  /** Whether it locks other rows than those that it returns from one table, as a writer would. */
  public static boolean areNeeded(BoundStatement statement) {
    return statement.program() instanceof Program.Write<Plan> write
        && write.command().locksOnly()
        && (statement.sources().stream().filter(it -> it.role() == Source.Role.TARGET).count() > 1
            || Pieces.areNeeded(statement)
            || locksMoreThanItGives(write.changes()));
  }

  private static boolean locksMoreThanItGives(Plan plan) {
    Plan.Limit limit = limitOf(plan);
    return limit != null && (limit.offset() != null || !limit.ties().isEmpty());
  }

  private static Plan.@Nullable Limit limitOf(Plan plan) {
    return switch (plan) {
      case Plan.Limit limit -> limit;
      case Plan.With with -> limitOf(with.input());
      case Plan.Project project -> limitOf(project.input());
      default -> null;
    };
  }

  /** Whether a client that takes its rows bit by bit could tell that they were all made at once. */
  public static boolean showInFetches(BoundStatement statement) {
    return switch (statement.program()) {
      case Program.Write<Plan> write -> write.command().locksOnly();
      case Program.Read<Plan>(Plan query) ->
          statement.results().stream().anyMatch(it -> it.type().kind() == TypeKind.RECORD)
              || endsWithCalls(query)
              || mayPauseCall(statement)
              || areFoundSingly(statement);
    };
  }

  /** Whether a set-returning function in SQL may stop where the query's reader does. */
  public static boolean mayPauseCall(BoundStatement statement) {
    return statement.program() instanceof Program.Read<Plan>(Plan query)
        && RowsByTurns.anyLoneIn(query);
  }

  /** Whether only the proxy can tell when to find each row, though it calls no routine. */
  public static boolean areFoundSingly(BoundStatement statement) {
    return !Pieces.areNeeded(statement)
        && (LiveSettings.anyIn(statement)
            || CallOrder.actsAsRead(statement.program().queries().getFirst(), statement.sources()));
  }

  private static boolean endsWithCalls(Plan plan) {
    return switch (plan) {
      case Plan.Limit _, Plan.With _, Plan.Sort _ ->
          endsWithCalls(((Plan.SameColumns) plan).input());
      case Plan.Project(Plan input, var items) ->
          !input.equals(FromBinder.ONE_ROW)
              && (items.stream().anyMatch(it -> Exprs.any(it.value(), Expr.Call.class::isInstance))
                  || endsWithCalls(input));
      default -> SharedDraws.anyIn(plan);
    };
  }

  public static RowSteps bind(Query query, Namespace namespace, List<SqlType> declared) {
    List<Parts> bound = new ArrayList<>();
    BoundStatement whole =
        Binding.run(
            query,
            namespace,
            declared,
            root -> {
              LockBinder locks = query.locking().isEmpty() ? null : new LockBinder(query, root);
              Plan rows = locks == null ? QueryBinder.bind(query, root) : locks.rows();
              bound.add(Parts.of(rows, locks == null ? List.of() : locks.locked(), root.binding()));
              return root.binding().read(rows);
            });
    List<SqlType> parameters =
        Stream.concat(whole.parameters().stream(), Stream.of(SqlType.INT8, WriteSteps.ROWS))
            .toList();
    Parts parts = bound.getLast();
    return new RowSteps(
        parts.programs().stream()
            .<@Nullable BoundStatement>map(
                it -> it == null ? null : WriteSteps.alone(it, whole, parameters))
            .toList(),
        Plans.types(parts.found().output()),
        parts.tables(),
        parts.ties(),
        parts.repeatable());
  }

  /** The steps before their slots are numbered afresh. */
  private record Parts(
      List<@Nullable Program<Plan>> programs,
      Plan found,
      List<Table> tables,
      int ties,
      boolean repeatable) {
    static Parts of(Plan query, List<LockBinder.Locked> locked, Binding binding) {
      Expr count = new Expr.Parameter(binding.parameters().count(), SqlType.INT8);
      int given = binding.parameters().count() + 1;
      LateItems late = new LateItems(query, !locked.isEmpty(), binding);
      LockedJoin join = new LockedJoin(locked, given, late, binding);
      SecondTest.Queries both = locked.isEmpty() ? null : join.derive(late.rest());
      Plan found = both == null ? late.rest() : both.changes();
      Plan counts = late.counts();
      List<@Nullable Program<Plan>> programs = new ArrayList<>();
      Stream.<@Nullable Plan>of(
              counts == null
                  ? RowsByTurns.whereNoticed(found, true)
                  : new Plan.Limit(found, count, null, List.of()),
              late.over(WriteSteps.rowsAs(given, late.rest().output(), binding), count),
              counts,
              both == null ? null : both.recheck())
          .forEach(it ->
              programs.add(it == null ? null : new Program.Read<>(late.withCommonTables(it))));
      locked.forEach(table -> programs.add(lockOf(table, binding)));
      return new Parts(
          programs,
          found,
          join.tables(),
          late.ties().size(),
          !binding.isVolatile(late.withCommonTables(found)));
    }

    /** It finds no rows by itself, and its second test passes all. */
    private static Program<Plan> lockOf(LockBinder.Locked table, Binding binding) {
      WriteTarget.OldRow row = table.row();
      List<Field> changes = table.changes();
      changes.addAll(Field.of(List.of(row.rowId(), row.stamp())));
      Plan all = Slots.scan(table.target().slot(), row.all());
      ChangedRows changed = new ChangedRows(table.target());
      changed.returnStored(row);
      return new Program.Write<>(
          table.command(),
          table.target().slot(),
          binding.project(new Plan.Filter(all, Exprs.FALSE), changes),
          null,
          null,
          changed.returning(),
          binding.project(all, changes),
          List.of(),
          null,
          null,
          table.strength(),
          false,
          null);
    }
  }
}
