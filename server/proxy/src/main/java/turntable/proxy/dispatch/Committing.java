package turntable.proxy.dispatch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Has each table's present writer seal a transaction's parts, and submits them as one entry, with a
 * trace of its locks.
 */
final class Committing {

  private final Links links;
  private final LockOwner owner;
  private final StagedWork work;
  private final RetryBudget budget;
  private final List<StagedTable> tables;
  private final List<StagedTable> locked;

  Committing(Links links, LockOwner owner, StagedWork work, RetryBudget budget) {
    this.links = links;
    this.owner = owner;
    this.work = work;
    this.budget = budget;

    this.tables = work.written();
    this.locked = work.locked();
  }

  static SqlException distrusted() {
    return RetryBudget.refusal("the table was moved to another engine by force");
  }

  /** Returns the commit's position, having told the writers. */
  long commit() {
    if (links.positions().fresh() == 0
        || !locked.stream().allMatch(table -> table.locks().areAt(links.writerOf(table)))) {
      refresh();
    }
    while (true) {
      CommitId id = new CommitId(links.positions().fresh(), links.newId());
      Deadline stale = Deadline.after(TimeLimits.COMMIT_ID);
      List<Part> parts = seal(id);
      if (parts != null && id.position() != 0 && !stale.passed()) {
        Outcome outcome = submit(new Commit(id, parts, List.copyOf(work.changes())));
        if (outcome instanceof Outcome.Committed committed) {
          Map<Long, Long> versions = new HashMap<>();
          for (int i = 0; i < parts.size(); i++) {
            versions.put(parts.get(i).tableId(), committed.versions()[i]);
          }
          owner.committed(
              id.unique(),
              committed.position(),
              versions,
              locked.stream().allMatch(table -> versions.containsKey(table.id())));
          return committed.position();
        }
        requireWorthRetrying((Outcome.Rejected) outcome);
      }
      budget.backOff("the transaction could not be committed in time");
      refresh();
    }
  }

  private Outcome submit(Commit commit) {
    List<LockTrace> traces = locked.stream().map(StagedTable::trace).toList();
    try {
      return links.submit(
          commit.id(), deadline -> links.catalog().commit(commit, traces, deadline), budget);
    } catch (SqlException failure) {
      if (failure.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        owner.inDoubt();
      }
      throw failure;
    }
  }

  private void requireWorthRetrying(Outcome.Rejected rejected) {
    switch (rejected.reason()) {
      case FENCE, ROWS, FLOOR, ORDER, TAIL_FULL, LOCKS, CANCELLED -> {}
      case DISTRUSTED -> throw distrusted();
      case FILES ->
          throw RetryBudget.refusal("the transaction's files are older than clean-up allows");
      case NAME_TAKEN, NOT_EMPTY -> throw new StalePlanException();
      case SCHEMA -> {
        // Without changes to entries, the next read point shows which table was redefined.
        if (!work.changes().isEmpty()) {
          throw new StalePlanException();
        }
      }
    }
  }

  /** Null if some writer could not be had. */
  private @Nullable List<Part> seal(CommitId id) {
    List<Exchange> exchanges = new ArrayList<>(tables.size());
    for (StagedTable table : tables) {
      Member node = links.writerOf(table);
      if (node == null) {
        break;
      }
      long tenure = table.hasLocks() ? table.locks().tenure() : 0;
      exchanges.add(
          owner.send(
              node,
              links.newId(),
              new Request.Seal(
                  table.target(),
                  table.definition(),
                  work.definitionAtCommit(table),
                  tenure,
                  id,
                  List.copyOf(table.parts())),
              budget));
    }

    List<Part> parts = new ArrayList<>(tables.size());
    for (int i = 0; i < exchanges.size(); i++) {
      exchanges.get(i).discountTimeSoFar();
      Reply reply = LockOwner.answer(exchanges.get(i), new Cancellation(), budget);
      if (reply instanceof Reply.Sealed(Part part)) {
        parts.add(part);
      } else if (reply instanceof Reply.Again(Reply.Why why) && why == Reply.Why.TENURE_ENDED) {
        tables.get(i).locks().doubt();
      }
    }
    return parts.size() == tables.size() ? parts : null;
  }

  private void refresh() {
    new LockCheck(links, owner, work).readPoint(new long[0], locked, budget);
  }
}
