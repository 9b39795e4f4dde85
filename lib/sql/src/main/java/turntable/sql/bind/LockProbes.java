package turntable.sql.bind;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.StepBinder.Source;
import turntable.sql.function.ScalarFunction;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Folding;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.RoutineCall;
import turntable.sql.plan.Source.Role;
import turntable.sql.type.SqlType;

/**
 * Makes the queries that tell, by having a row, that a statement gets to a locking subquery.
 *
 * @param parts the statement's WITH queries and its main part
 */
record LockProbes(List<Source> parts, Binding binding) {
  /**
   * Null if the lock is always needed, or if that cannot be known before it.
   *
   * @param done the ids of the parts that have run by then
   */
  @Nullable Plan before(Source lock, Set<Integer> done) {
    if (!writersOver(lock).allMatch(LockProbes::isForeseeable)) {
      return null;
    }
    Expr demand = demandFor(lock, isSteady(lock));
    if (demand.equals(Exprs.TRUE)) {
      return null;
    }
    Plan probe =
        new Plan.Project(
            Demand.rowIf(demand),
            List.of(new Plan.Assignment(binding.column("needed", SqlType.BOOL), Exprs.TRUE)));
    return isKnownBefore(probe, lock, done) ? probe : null;
  }

  /** Whether only running the statement can tell if it gets to the lock. */
  boolean leavesOpen(Source lock, Set<Integer> done) {
    Expr demand = demandFor(lock, true);
    return !demand.equals(Exprs.TRUE)
        && (!writersOver(lock).allMatch(LockProbes::isForeseeable)
            || !demand.equals(demandFor(lock, isSteady(lock)))
            || !isKnownBefore(Demand.rowIf(demand), lock, done));
  }

  private Stream<Program.Write<Plan>> writersOver(Source lock) {
    return parts.stream().filter(part -> needs(part, lock)).flatMap(LockProbes::writeOf);
  }

  private boolean isSteady(Source lock) {
    return writersOver(lock).allMatch(write -> write.command() == Program.Command.INSERT);
  }

  private Expr demandFor(Source lock, boolean steady) {
    return new Demand(lock.id(), id -> queriesOf(part -> part.id() == id), steady, binding)
        .ofAll(queriesOf(part -> part.id() < 0 || StepBinder.writes(part)));
  }

  /** After a wait a row of a MERGE can take any branch, and a late value is not in the changes. */
  private static boolean isForeseeable(Program.Write<Plan> write) {
    return write.command() != Program.Command.MERGE
        && write.lateTies() == null
        && write.saved().isEmpty();
  }

  private static Stream<Program.Write<Plan>> writeOf(Source part) {
    return part.program() instanceof Program.Write<Plan> write ? Stream.of(write) : Stream.empty();
  }

  private boolean needs(Source part, Source lock) {
    Set<Integer> found = new HashSet<>();
    gatherInputs(part, found);
    return found.contains(lock.id());
  }

  private void gatherInputs(Source part, Set<Integer> found) {
    for (Source input : part.program().queries().stream().flatMap(this::inputsOf).toList()) {
      if (found.add(input.id())) {
        gatherInputs(input, found);
      }
    }
  }

  private Stream<Source> inputsOf(Plan query) {
    return parts.stream().filter(part -> part.id() >= 0 && CommonTables.uses(query, part.id()) > 0);
  }

  /** Without those that test a changed row again. */
  private List<Plan> queriesOf(Predicate<Source> chosen) {
    return parts.stream()
        .filter(chosen)
        .flatMap(part ->
            part.program() instanceof Program.Write<Plan> write
                ? queriesOf(write)
                : part.program().queries().stream())
        .toList();
  }

  private static Stream<Plan> queriesOf(Program.Write<Plan> write) {
    Program.OnConflict<Plan> clause = write.onConflict();
    return Stream.of(
            Stream.of(write.changes()),
            Stream.ofNullable(clause == null ? null : clause.update()),
            Stream.ofNullable(write.returning()))
        .flatMap(queries -> queries);
  }

  /** Whether the query can run before the lock, and sees what the statement will see after it. */
  private boolean isKnownBefore(Plan query, Source lock, Set<Integer> done) {
    return !binding.isVolatile(Folding.prune(query))
        && !Plans.anyExpression(
            query, node -> node instanceof Expr.Call call && mayChange(call.function()))
        && !readsWrittenRows(query, done)
        && inputsOf(query)
            .filter(input -> input.id() != lock.id() && !done.contains(input.id()))
            .allMatch(input ->
                input.program() instanceof Program.Read<Plan>(Plan rows)
                    && isKnownBefore(rows, lock, done));
  }

  /** The statement's own functions and triggers can change any setting. */
  private static boolean mayChange(ScalarFunction function) {
    return function.body() instanceof RoutineCall
        || function.volatility() != ScalarFunction.Volatility.IMMUTABLE;
  }

  /** Those that RETURNING and DO UPDATE are given, or a table that an earlier part has changed. */
  private boolean readsWrittenRows(Plan query, Set<Integer> done) {
    Slots slots = binding.slots();
    List<Long> written =
        parts.stream()
            .filter(part -> done.contains(part.id()) && StepBinder.writes(part))
            .flatMap(LockProbes::writeOf)
            .map(write -> slots.relations().get(write.target()).id())
            .toList();
    Set<Integer> read = new HashSet<>();
    Plans.forEach(
        query,
        node -> {
          if (node instanceof Plan.Scan scan) {
            read.add(scan.slot());
          }
        });
    return read.stream()
        .anyMatch(slot ->
            !Set.of(Role.TABLE, Role.TARGET).contains(slots.sources().get(slot).role())
                || written.contains(slots.relations().get(slot).id()));
  }
}
