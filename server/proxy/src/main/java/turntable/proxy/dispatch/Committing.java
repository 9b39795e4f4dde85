package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Deadline;
import turntable.net.RpcException;
import turntable.sql.SqlException;

/**
 * Has each table's present writer seal a transaction's parts, and submits them as one entry. After
 * a flip that is the hand-over.
 */
final class Committing {
  /** A commit id ages with the log, so it is made from a position no older than this. */
  private static final Duration FRESH = Duration.ofSeconds(1);

  private final Links links;
  private final LockOwner owner;
  private final StagedWork work;
  private final RetryBudget budget;
  private final List<StagedTable> tables;
  private long position;
  private Deadline stale;

  /** {@code position} is from a read point that is good until {@code stale}. */
  Committing(
      Links links,
      LockOwner owner,
      StagedWork work,
      RetryBudget budget,
      long position,
      Deadline stale) {
    this.links = links;
    this.owner = owner;
    this.work = work;
    this.budget = budget;
    this.position = position;
    this.stale = stale;
    this.tables = work.written();
  }

  static Deadline freshUntil() {
    return Deadline.after(FRESH);
  }

  static SqlException distrusted() {
    return RetryBudget.refusal("the table was moved to another engine by force");
  }

  /** Returns the commit's position, having told the writers. */
  long commit() {
    if (stale.passed()) {
      refresh();
    }
    while (true) {
      CommitId id = new CommitId(position, links.newId());
      List<Part> parts = seal(id);
      if (parts != null && !stale.passed()) {
        Commit commit = new Commit(id, parts, List.copyOf(work.changes()));
        Outcome outcome =
            links.submit(id, deadline -> links.catalog().commit(commit, deadline), budget);
        if (outcome instanceof Outcome.Committed committed) {
          Map<Long, Long> versions = new HashMap<>();
          for (int i = 0; i < parts.size(); i++) {
            versions.put(parts.get(i).tableId(), committed.versions()[i]);
          }
          owner.finish(id.unique(), committed.position(), versions);
          return committed.position();
        }
        requireWorthRetrying((Outcome.Rejected) outcome);
      }
      budget.backOff("the transaction could not be committed in time");
      refresh();
    }
  }

  private void requireWorthRetrying(Outcome.Rejected rejected) {
    switch (rejected.reason()) {
      case FENCE, ROWS, FLOOR, ORDER, TAIL_FULL, CANCELLED -> {}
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
    if (tables.stream().anyMatch(StagedTable::distrusted)) {
      throw distrusted();
    }
    int step = owner.nextStep();
    List<Exchange> exchanges = new ArrayList<>(tables.size());
    for (StagedTable table : tables) {
      TableHead head = table.target().head();
      Member node = links.nodes().writer(head.route().engine(), head.id());
      if (node != null) {
        exchanges.add(
            owner.send(
                node,
                links.newId(),
                new Request.Seal(
                    table.target(),
                    table.definition(),
                    work.definitionAtCommit(table),
                    step,
                    id,
                    List.copyOf(table.parts()))));
      }
    }
    List<Part> parts = new ArrayList<>(tables.size());
    for (Exchange exchange : exchanges) {
      exchange.discountTimeSoFar();
      Part part = sealed(exchange);
      if (part != null) {
        parts.add(part);
      }
    }
    return parts.size() == tables.size() ? parts : null;
  }

  private @Nullable Part sealed(Exchange exchange) {
    Cancellation never = new Cancellation();
    try {
      return switch (exchange.await(never, budget)) {
        case Reply.Sealed(Part part) -> part;
        case Reply.Again(Reply.Why why) when why == Reply.Why.LOCK_LOST ->
            throw new LockLostException();
        case Reply.Again _ -> null;
        case Reply other -> throw Exchange.errorOf(other, never);
      };
    } catch (RpcException _) {
      return null;
    }
  }

  private void refresh() {
    List<StagedTable> committed =
        tables.stream().filter(table -> table.target().head().definedAt() != 0).toList();
    ReadPoint point =
        links.readPoint(
            committed.stream().mapToLong(table -> table.target().head().id()).toArray(), budget);
    stale = freshUntil();
    position = point.position();
    committed.forEach(
        table -> table.update(point.tables().get(table.target().head().id()), point.position()));
  }
}
