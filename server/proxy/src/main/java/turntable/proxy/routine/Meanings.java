package turntable.proxy.routine;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.metadata.Entries;
import turntable.net.EagerThreads;
import turntable.proxy.plan.CachedPlan;
import turntable.proxy.plan.NameContext;
import turntable.proxy.plan.Names;
import turntable.proxy.plan.RoutineCode;
import turntable.proxy.plan.RoutineCode.Meaning;
import turntable.proxy.planning.Planning;
import turntable.proxy.session.Session;
import turntable.sql.SqlException;
import turntable.sql.bind.VariableUses;
import turntable.sql.bind.Variables;
import turntable.sql.parse.Parser;
import turntable.sql.parse.RoutineForms;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.syntax.Procedural;
import turntable.sql.syntax.Query;
import turntable.sql.syntax.Statement;

/**
 * Finds what the statements of one body mean, given its variables and the tables as they now are.
 */
record Meanings(Session session, Planning planning, RoutineCode code, Variables variables) {
  Meaning of(Procedural.Sql sql) {
    NameContext scope = session.scope();
    Meaning known = code.find(sql, scope);
    if (known != null && holds(known, scope)) {
      return known;
    }
    EagerThreads.giveWay();
    Meaning meaning;
    Entries entries = session.transaction().entries();
    try {
      meaning = workOut(sql, session.names(entries, List.of()));
    } catch (SqlException error) {
      // This proxy may have yet to hear of a table.
      Entries confirmed = session.transaction().view().confirmedEntries();
      if (confirmed.equals(entries)) {
        throw error;
      }
      meaning = workOut(sql, session.names(confirmed, List.of()));
    }
    code.put(sql, scope, meaning);
    return meaning;
  }

  /** For a statement that is to run. It waits for whoever is changing a table that it names. */
  Meaning toRun(Procedural.Sql sql) {
    return Planning.onceLocked(() -> of(sql), () -> locksWhatItFinds(sql));
  }

  private boolean locksWhatItFinds(Procedural.Sql sql) {
    Entries entries = session.transaction().entries();
    Names names = session.names(entries, List.of());
    try {
      var _ = workOut(sql, names);
    } catch (SqlException _) {
      // The names that it met on its way to the error are what is wanted.
    }
    return session.transaction().locks().takeFor(names.lookups(), entries, session.cancellation());
  }

  private boolean holds(Meaning meaning, NameContext scope) {
    for (Map.Entry<List<String>, Variables.Found> premise :
        meaning.rewritten().premises().entrySet()) {
      try {
        if (!premise.getValue().equals(variables.find(premise.getKey()))) {
          return false;
        }
      } catch (SqlException _) {
        // A record has other fields now.
        return false;
      }
    }
    Entries entries = session.transaction().entries();
    return meaning.plan() != null
        ? meaning.plan().agreesWith(entries)
        : scope.findsAgain(meaning.lookups(), entries);
  }

  /** The tree is that of the text as written only for a CALL, whose plan is that of a query. */
  private Meaning workOut(Procedural.Sql sql, Names names) {
    String written = code.textOf(sql, names);
    Statement tree = parse(written);
    String text = asQuery(tree, written);
    VariableUses.Rewritten rewritten = VariableUses.rewrite(text, variables, names);
    Statement parsed = parse(rewritten.text());
    return new Meaning(
        rewritten,
        text.equals(written) ? parsed : tree,
        names.lookups(),
        parsed instanceof Statement.Plannable query
            ? planning.plan(rewritten.text(), query, rewritten.types()).plan()
            : null);
  }

  private Statement parse(String text) {
    return Parser.parse(text, session.database().name()).getFirst().tree();
  }

  static String asQuery(Statement tree, String text) {
    return tree instanceof Statement.CallProcedure call && !"turntable".equals(call.name().schema())
        ? RoutineForms.procedureCall(call.text())
        : text;
  }

  /**
   * Whether PostgreSQL would run an expression as a query, which sets ROW_COUNT, and the body can
   * tell.
   */
  boolean countsRows(Statement expression, @Nullable CachedPlan plan) {
    Procedural.Body body = code.body();
    return body != null
        && body.readsRowCount()
        && (plan == null
            || onlyValue(plan) == null
            || !(expression instanceof Query query && query.onlyExpression() != null));
  }

  /** The one value of a query that has nothing else; or null. */
  static @Nullable Expr onlyValue(CachedPlan plan) {
    return plan.bound().program()
                instanceof
                Program.Read<Plan>(Plan.Project(Plan.Values(var rows, var columns), var items))
            && rows.size() == 1
            && columns.isEmpty()
            && items.size() == 1
            && plan.bound().sources().isEmpty()
            && !Exprs.any(items.getFirst().value(), node -> Exprs.subquery(node) != null)
        ? items.getFirst().value()
        : null;
  }
}
