package turntable.proxy.dispatch.staged;

import java.util.List;
import turntable.engineapi.StagedPart;
import turntable.sql.SqlException;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/**
 * What a transaction has written after a step, while its next statement must not see that. A writer
 * always works on a transaction's newest rows, so a write that could tell the difference is
 * refused.
 */
public record HiddenWrites(StagedWork work, int afterStep) {
  /** Before a write runs. */
  public void requireUnread(BoundStatement write) {
    for (int slot = 0; slot < write.relations().size(); slot++) {
      if (write.sources().get(slot).role() == Source.Role.TABLE
          && !partsFor(write.relations().get(slot).id()).isEmpty()) {
        throw refusal();
      }
    }
  }

  /** Before a write's part is staged. PostgreSQL would have skipped a row that both change. */
  public void requireApart(BoundStatement statement, StagedPart part) {
    Program.Write<?> write = (Program.Write<?>) statement.program();
    long tableId = statement.relations().get(write.target()).id();
    boolean onlyInserts =
        write.command() == Program.Command.INSERT
            && (write.onConflict() == null || write.onConflict().update() == null);
    if (!onlyInserts
        && !partsFor(tableId).stream().allMatch(hidden -> GrantedRows.areApart(hidden, part))) {
      throw refusal();
    }
  }

  private List<StagedPart> partsFor(long tableId) {
    StagedTable table = work.table(tableId);
    return table == null
        ? List.of()
        : table.partsAfter(afterStep).stream()
            .filter(part -> part.kind() != StagedPart.Kind.LOCKS)
            .toList();
  }

  private static SqlException refusal() {
    return SqlException.unsupported(
            "a write that uses the rows of a suspended write just before it")
        .with('H', "Execute the earlier write without a row limit, or send a Sync after it.");
  }
}
