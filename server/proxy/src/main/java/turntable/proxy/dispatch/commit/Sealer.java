package turntable.proxy.dispatch.commit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;

/** Has writers make the parts of one commit. */
record Sealer(Links links, LockOwner owner, StagedWork work, RetryBudget budget) {
  /** More, one after the other, would keep the first for longer than others wait for it. */
  private static final int MOST_IN_TURN = 128;

  /** Null if some writer could not be had. */
  @Nullable List<Reply.Sealed> seal(List<StagedTable> tables) {
    // A seal that was made while staging has the definition of that time.
    boolean takeAhead =
        work.changes().stream().allMatch(EntryChange.RequireUnchanged.class::isInstance);
    List<Reply.Sealed> seals = new ArrayList<>(tables.size());
    Map<StagedTable, @Nullable Exchange> asked = new LinkedHashMap<>(0);
    List<StagedTable> inTurn = new ArrayList<>(0);
    boolean ordered =
        tables.size() <= MOST_IN_TURN
            || tables.stream().filter(table -> !work.hasAlone(table.id())).count() <= MOST_IN_TURN;
    for (StagedTable table : tables) {
      Reply.Sealed ahead = takeAhead ? table.takeSeal() : null;
      if (ahead != null) {
        seals.add(ahead);
      } else if (ordered && !work.hasAlone(table.id())) {
        inTurn.add(table);
      } else {
        asked.put(table, ask(table, !ordered));
      }
    }
    asked.forEach((table, exchange) -> take(table, exchange, seals));
    // A seal keeps large commits waiting until this commit is over. Two
    // commits that took their tables in different orders would wait for each other.
    inTurn.sort(Comparator.comparingLong(StagedTable::id));
    for (int i = 0; i < inTurn.size() && seals.size() == tables.size() - inTurn.size() + i; i++) {
      take(inTurn.get(i), ask(inTurn.get(i), false), seals);
    }
    return seals.size() == tables.size() ? seals : null;
  }

  private @Nullable Exchange ask(StagedTable table, boolean wide) {
    Member node = table.writerAmong(links.nodes());
    if (node == null) {
      return null;
    }
    Request.Seal request =
        new Request.Seal(
            table.target(),
            table.definition(),
            work.definitionAtCommit(table),
            table.hasLocks() ? table.locks().tenure() : 0,
            List.copyOf(table.parts()),
            owner.nextStep(),
            wide);
    return owner.send(node, links.newId(), request, budget);
  }

  private void take(StagedTable table, @Nullable Exchange exchange, List<Reply.Sealed> seals) {
    if (exchange == null) {
      return;
    }
    exchange.discountTimeSoFar();
    Reply reply = LockOwner.answer(exchange, budget);
    if (reply instanceof Reply.Sealed sealed) {
      seals.add(sealed);
    } else if (reply instanceof Reply.Again(Reply.Why why) && why == Reply.Why.TENURE_ENDED) {
      table.locks().doubt();
    }
  }
}
