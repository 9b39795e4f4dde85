package turntable.rewrite;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.JoinedDraws;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.type.SqlType;
import turntable.sql.type.Zones;

/** Turns a bound statement into engine B's dialect. */
public final class Rewriter {
  private Rewriter() {}

  /**
   * Rewrites for a session in the given zone.
   *
   * @throws SqlException 0A000, naming the blocker, if B has no exact form
   */
  public static Rewritten rewrite(BoundStatement statement, ZoneId sessionZone) {
    try {
      return print(statement, sessionZone);
    } catch (StackOverflowError _) {
      throw SqlException.unsupported("so deep a statement on engine B");
    } catch (IllegalStateException
        | IllegalArgumentException
        | NullPointerException
        | ClassCastException
        | IndexOutOfBoundsException
        | NoSuchElementException bug) {
      // A fault in a rule must leave the statement to engine A.
      throw SqlException.unsupported("a statement on which the rewriter fails (" + bug + ")");
    }
  }

  private static Rewritten print(BoundStatement statement, ZoneId sessionZone) {
    Context context = new Context(statement.sources(), Zones.plain(sessionZone));
    List<List<SqlType>> outputs = new ArrayList<>();
    Program<String> program =
        statement
            .program()
            .map(written -> {
              Plan plan = JoinedDraws.placedForSpark(written, statement);
              outputs.add(Plans.types(plan.output()));
              context.findColumnsInUse(plan);
              return context
                  .repeats()
                  .checked(plan, new PlanPrinter(context, ColumnTexts.EMPTY).query(plan).text());
            });
    return new Rewritten(
        program,
        statement.sources(),
        statement.parameters(),
        List.copyOf(outputs),
        context.rulesUsed());
  }
}
