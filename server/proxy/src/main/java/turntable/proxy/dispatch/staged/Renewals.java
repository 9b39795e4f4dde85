package turntable.proxy.dispatch.staged;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Futures;

/**
 * Asks the writers whether a transaction still has the locks whose leases are running out. All are
 * asked at once and beside a read point, so that having waited long costs no round trip.
 */
final class Renewals {
  /** A lease with less left may not outlast the read point. */
  static final long MARGIN_NANOS = Duration.ofMillis(100).toNanos();

  /** Or the time until a request in a long queue is next looked at. */
  static final long QUEUED_MARGIN_NANOS = Duration.ofMillis(200).toNanos();

  /** About what reclaiming a table may take in its place. */
  private static final long PATIENCE_PER_TABLE_NANOS = Duration.ofMillis(25).toNanos();

  private record Asked(List<StagedTable> tables, Deadline lease, CompletableFuture<long[]> kept) {}

  private final LockOwner owner;
  private final RetryBudget budget;
  private final List<Asked> asked = new ArrayList<>(0);

  Renewals(
      Links links,
      LockOwner owner,
      List<StagedTable> locked,
      long marginNanos,
      RetryBudget budget) {
    this.owner = owner;
    this.budget = budget;
    long soon = System.nanoTime() + marginNanos;
    Map<Member, List<StagedTable>> due = new LinkedHashMap<>(0);
    for (StagedTable table : locked) {
      Member writer =
          table.locks().mayHaveLapsed(owner, soon) ? table.writerAmong(links.nodes()) : null;
      if (writer != null && table.locks().areAt(writer)) {
        due.computeIfAbsent(writer, _ -> new ArrayList<>()).add(table);
      }
    }
    due.forEach((writer, tables) ->
        asked.add(new Asked(tables, LockOwner.newLease(), ask(links, writer, tables))));
  }

  private CompletableFuture<long[]> ask(Links links, Member writer, List<StagedTable> tables) {
    List<EngineProtocol.Tenure> tenures =
        tables.stream()
            .map(table -> new EngineProtocol.Tenure(table.target().head(), table.locks().tenure()))
            .toList();
    return links
        .transport()
        .call(
            writer.address(),
            EngineProtocol.RENEW,
            new EngineProtocol.Renewal(owner.id(), tenures),
            budget.deadline().atMost(TimeLimits.SILENCE))
        .exceptionally(_ -> new long[0]);
  }

  /**
   * Notes the answers, and waits for those without which a lease has run out at this time. What
   * stays unconfirmed is reclaimed table by table, which also finds a failed writer.
   */
  void awaitThoseDueAt(long nanoTime) {
    await(nanoTime, table -> table.locks().mayHaveLapsed(owner, nanoTime));
  }

  void awaitAll() {
    await(System.nanoTime(), _ -> true);
  }

  private void await(long nanoTime, Predicate<StagedTable> needed) {
    for (Asked each : asked) {
      if (each.tables().stream().anyMatch(needed)) {
        long patience = PATIENCE_PER_TABLE_NANOS * each.tables().size();
        Futures.awaitFor(each.kept(), nanoTime + patience - System.nanoTime());
      }
      Set<Long> kept =
          Arrays.stream(each.kept().getNow(new long[0])).boxed().collect(Collectors.toSet());
      each.tables().stream()
          .filter(table -> kept.contains(table.id()))
          .forEach(table -> table.locks().renewUntil(each.lease()));
    }
  }
}
