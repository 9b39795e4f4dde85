package turntable.proxy.dispatch;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Futures;
import turntable.engineapi.Reply;
import turntable.engineapi.StagedPart;
import turntable.engineapi.Terms;
import turntable.net.EagerThreads;
import turntable.net.TimeLimits;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/**
 * Commits the transactions that add to the same tables together, one group at a time. A busy row is
 * then locked once for a whole group, so it takes as many increments as there are clients. A group
 * gets one attempt. If that has no effect, each member commits alone.
 */
final class GroupCommits {
  private static final int MAX_MEMBERS = 256;
  private static final long MAX_MEMBER_BYTES = 8 << 10;

  /**
   * A group does not stand long behind a client's lock, nor a member behind a group that is held
   * up.
   */
  private static final Duration MAX_WAIT = TimeLimits.RELEASE;

  private static final Terms TERMS = new Terms((int) MAX_WAIT.toMillis(), 0, null);

  private sealed interface Turn {
    record Lead() implements Turn {}

    record Alone() implements Turn {}

    record Committed(long position) implements Turn {}

    record Unknown(SqlException error) implements Turn {}
  }

  private record Member(LockOwner owner, List<StagedTable> tables, CompletableFuture<Turn> turn) {}

  private record Locked(long tableId, long definedAt, long tenure, boolean written) {}

  /** Those who wait while a group with these tables is under way. Guarded by the monitor. */
  private final Map<List<Locked>, Deque<Member>> waiting = new HashMap<>();

  /** The commit's position, or 0 if the transaction has yet to be committed. */
  long commit(Links links, LockOwner owner, StagedWork work, RetryBudget budget) {
    if (!suits(links, work, budget)) {
      return 0;
    }
    List<StagedTable> tables =
        work.locked().stream().sorted(Comparator.comparingLong(StagedTable::id)).toList();
    List<Locked> kind =
        tables.stream()
            .map(table ->
                new Locked(
                    table.id(),
                    table.target().head().definedAt(),
                    table.locks().tenure(),
                    table.changesRows()))
            .toList();
    Member self = new Member(owner, tables, new CompletableFuture<>());
    Turn turn = awaitTurn(kind, self);
    if (turn instanceof Turn.Lead) {
      turn = lead(links, kind, self, budget);
    }
    return switch (turn) {
      case Turn.Committed(long position) -> position;
      case Turn.Unknown(SqlException error) -> throw error;
      case Turn.Alone _, Turn.Lead _ -> 0;
    };
  }

  /** A member shares its leader's deadline, so it must have about all of its own left. */
  private static boolean suits(Links links, StagedWork work, RetryBudget budget) {
    return !work.incremented().isEmpty()
        && work.changes().isEmpty()
        && work.guard() == null
        && work.bytes() <= MAX_MEMBER_BYTES
        && budget.deadline().remainingNanos() > TimeLimits.STATEMENT.minus(MAX_WAIT).toNanos()
        && work.locked().stream()
            .allMatch(table -> table.locks().areAt(links.writerOf(table)) && isPlain(table));
  }

  /** One that has added increments already holds the lock that its group would need. */
  private static boolean isPlain(StagedTable table) {
    return !table.locked()
        && table.parts().size() == table.partsButIncrements().size() + table.increments().size()
        && table.parts().stream().noneMatch(part -> part.kind() == StagedPart.Kind.BULK);
  }

  private Turn awaitTurn(List<Locked> kind, Member self) {
    Deque<Member> queue;
    synchronized (this) {
      queue = waiting.putIfAbsent(kind, new ArrayDeque<>(0));
      if (queue == null) {
        return new Turn.Lead();
      }
      queue.add(self);
    }
    EagerThreads.awaitBriefly(self.turn());
    if (!Futures.awaitFor(self.turn(), MAX_WAIT.toNanos())) {
      synchronized (this) {
        if (queue.remove(self)) {
          return new Turn.Alone();
        }
      }
    }
    return self.turn().join();
  }

  private Turn lead(Links links, List<Locked> kind, Member self, RetryBudget budget) {
    List<Member> group = new ArrayList<>(List.of(self));
    synchronized (this) {
      for (Deque<Member> queue = requireNonNull(waiting.get(kind));
          !queue.isEmpty() && group.size() < MAX_MEMBERS; ) {
        group.add(queue.remove());
      }
    }
    Turn end = null;
    try {
      end = attempt(links, group, budget);
      return end;
    } finally {
      passLead(kind);
      for (Member member : group) {
        member.turn().complete(end != null ? end : new Turn.Unknown(Links.outcomeUnknown()));
      }
    }
  }

  private synchronized void passLead(List<Locked> kind) {
    Member next = requireNonNull(waiting.get(kind)).poll();
    if (next == null) {
      waiting.remove(kind);
    } else {
      next.turn().complete(new Turn.Lead());
    }
  }

  private static Turn attempt(Links links, List<Member> group, RetryBudget budget) {
    List<Sealer.Table> written = new ArrayList<>();
    List<LockTrace> traces = new ArrayList<>();
    for (int i = 0; i < group.getFirst().tables().size(); i++) {
      int index = i;
      List<StagedTable> shares = group.stream().map(member -> member.tables().get(index)).toList();
      traces.add(shares.stream().map(StagedTable::trace).reduce(GroupCommits::both).orElseThrow());
      if (shares.getFirst().changesRows()) {
        written.add(new Sealer.Table(shares, shares.getFirst().definition()));
      }
    }
    List<LockOwner> members = group.stream().map(Member::owner).toList();
    LockOwner owner = new LockOwner(links);
    try {
      owner.open(Long.MAX_VALUE);
      owner.accept(TERMS);
      List<Reply.Sealed> seals = new Sealer(links, owner, budget).seal(written, true);
      long position = links.positions().keepFresh();
      if (seals != null && position != 0) {
        Commit commit =
            new Commit(new CommitId(position, links.newId()), Sealer.partsOf(seals), List.of());
        if (links.submit(
                commit.id(), deadline -> links.catalog().commit(commit, traces, deadline), budget)
            instanceof Outcome.Committed committed) {
          owner.finishWith(members, committed.position(), Sealer.made(seals, committed));
          return new Turn.Committed(committed.position());
        }
      }
    } catch (SqlException error) {
      if (error.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        owner.finishWith(members, EngineProtocol.Finish.IN_DOUBT, Map.of());
        return new Turn.Unknown(error);
      }
    } catch (LockLostException _) {
      // Alone, only the one whose lock it was is refused.
    } finally {
      owner.abort();
    }
    return new Turn.Alone();
  }

  private static LockTrace both(LockTrace one, LockTrace other) {
    return new LockTrace(
        one.tableId(),
        one.definedAt(),
        Math.min(one.epoch(), other.epoch()),
        one.tenure(),
        Math.min(one.since(), other.since()),
        one.beyondRows() || other.beyondRows());
  }
}
