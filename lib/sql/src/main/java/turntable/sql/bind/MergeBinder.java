package turntable.sql.bind;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.schema.Access;
import turntable.sql.syntax.Modification.Merge;
import turntable.sql.syntax.Modification.MergeAction;
import turntable.sql.syntax.Modification.MergeClause;
import turntable.sql.syntax.Modification.MergeDelete;
import turntable.sql.syntax.Modification.MergeInsert;
import turntable.sql.syntax.Modification.MergeNothing;
import turntable.sql.syntax.Modification.MergeUpdate;
import turntable.sql.type.SqlType;

/**
 * MERGE: joins the source to the target, numbers the first clause that each pair meets, and picks
 * every column by that number.
 */
final class MergeBinder {
  private record Outcome(Program.Action action, List<Expr> row) {}

  private MergeBinder() {}

  static Program.Write<Plan> bind(Merge merge, Scope root) {
    Binding binding = root.binding();
    if (merge.with() != null && merge.with().recursive()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "WITH RECURSIVE is not supported for MERGE statement");
    }
    requireReachable(merge.clauses());
    CommonTables tables = new CommonTables(merge.with(), root);
    Scope level = tables.scope().nested();
    WriteTarget target = WriteTarget.named(merge.target(), binding);
    if (binding.touchedRows(target.relation()) >= 0) {
      throw SqlException.unsupported("MERGE into a table that the statement also writes");
    }
    if (target.isView()) {
      throw SqlException.unsupported("MERGE into a view");
    }
    WriteTarget.OldRow old = target.newOldRow();
    Rows stored = target.scan(old, level);
    Rows source = new FromBinder(level).list(List.of(merge.source()));
    Scope both = level.with(Range.concat(stored.ranges(), source.ranges()));
    Plan.JoinKind kind =
        merge.clauses().stream().allMatch(MergeClause::matched)
            ? Plan.JoinKind.INNER
            : Plan.JoinKind.LEFT;
    Plan pairs = JoinBinder.join(kind, source, stored, both.in(Clause.JOIN).condition(merge.on()));

    Expr unmatched = new Expr.IsNull(new Expr.Reference(old.rowId()));
    List<Expr.When> choices = new ArrayList<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (MergeClause clause : merge.clauses()) {
      Scope scope = clause.matched() ? both : level.with(source.ranges());
      Expr applies = clause.matched() ? new Expr.Not(unmatched) : unmatched;
      if (clause.condition() != null) {
        // A CASE, so that a condition is never evaluated for the other kind of pair.
        applies =
            new Expr.Case(
                List.of(
                    new Expr.When(
                        applies, scope.in(Clause.MERGE_WHEN).condition(clause.condition()))),
                Exprs.FALSE,
                SqlType.BOOL);
      }
      Outcome outcome = outcome(clause.action(), target, old, scope);
      choices.add(
          new Expr.When(
              applies,
              outcome == null ? Coercions.nullOf(SqlType.INT4) : Coercions.int4(outcomes.size())));
      if (outcome != null) {
        outcomes.add(outcome);
      }
    }
    List<Plan.Assignment> columns = Plans.passOn(pairs.output());
    columns.add(
        binding.assignment(
            "_clause", new Expr.Case(choices, Coercions.nullOf(SqlType.INT4), SqlType.INT4)));
    Expr chosen = new Expr.Reference(columns.getLast().column());
    Plan acting =
        new Plan.Filter(new Plan.Project(pairs, columns), new Expr.Not(new Expr.IsNull(chosen)));

    List<Expr> row =
        IntStream.range(0, old.columns().size())
            .mapToObj(i ->
                pick(
                    chosen, outcomes, outcome -> outcome.row().get(i), old.columns().get(i).type()))
            .toList();
    Expr action =
        pick(chosen, outcomes, outcome -> WriteTarget.action(outcome.action()), SqlType.INT4);
    List<Field> changes = target.changes(action, old, row);
    changes.addAll(target.forTriggers(old));
    return target.finish(
        Program.Command.MERGE,
        tables.around(binding.project(acting, changes)),
        null,
        new ChangedRows(target));
  }

  private static void requireReachable(List<MergeClause> clauses) {
    Set<Boolean> exhausted = new HashSet<>();
    for (MergeClause clause : clauses) {
      if (exhausted.contains(clause.matched())) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "unreachable WHEN clause specified after unconditional WHEN clause");
      }
      if (clause.condition() == null) {
        exhausted.add(clause.matched());
      }
    }
  }

  private static @Nullable Outcome outcome(
      MergeAction action, WriteTarget target, WriteTarget.OldRow old, Scope scope) {
    Outcome outcome =
        switch (action) {
          case MergeNothing _ -> null;
          case MergeDelete _ -> new Outcome(Program.Action.DELETE, Exprs.references(old.columns()));
          case MergeUpdate(var updates) ->
              new Outcome(Program.Action.UPDATE, UpdateBinder.newRow(target, old, updates, scope));
          case MergeInsert(var row) ->
              new Outcome(Program.Action.INSERT, InsertBinder.singleRow(target, row, scope));
        };
    target.need(
        outcome == null
            ? Access.Privilege.SELECT
            : Access.Privilege.valueOf(outcome.action().name()));
    return outcome;
  }

  private static Expr pick(
      Expr chosen, List<Outcome> outcomes, Function<Outcome, Expr> part, SqlType type) {
    Expr last = outcomes.isEmpty() ? Coercions.nullOf(type) : part.apply(outcomes.getLast());
    List<Expr.When> branches = new ArrayList<>();
    for (int i = 0; i < outcomes.size() - 1; i++) {
      Expr value = part.apply(outcomes.get(i));
      if (!value.equals(last)) {
        branches.add(
            new Expr.When(
                new Expr.Compare(Expr.Comparison.EQUAL, chosen, Coercions.int4(i)), value));
      }
    }
    return branches.isEmpty() ? last : new Expr.Case(branches, last, type);
  }
}
