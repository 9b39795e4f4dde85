package turntable.proxy.dispatch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Part;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.sql.schema.Definition;

/** Has writers make the parts of one commit, from the work of one transaction or of several. */
record Sealer(Links links, LockOwner owner, RetryBudget budget) {
  /**
   * What a commit does to one table.
   *
   * @param shares those of each transaction, which all have the same tenure
   * @param after its definition once the commit has applied
   */
  record Table(List<StagedTable> shares, Definition.Table after) {
    StagedTable newest() {
      return Collections.max(shares, Comparator.comparingLong(share -> share.target().position()));
    }

    boolean hasIncrements() {
      return shares.stream().anyMatch(StagedTable::hasIncrements);
    }
  }

  /**
   * Null if some writer could not be had. With {@code takeAhead}, seals made while staging will do.
   */
  @Nullable List<Reply.Sealed> seal(List<Table> tables, boolean takeAhead) {
    List<Reply.Sealed> seals = new ArrayList<>(tables.size());
    Map<Table, @Nullable Exchange> asked = new LinkedHashMap<>(0);
    List<Table> incremented = new ArrayList<>(0);
    for (Table table : tables) {
      Reply.Sealed ahead =
          takeAhead && table.shares().size() == 1 ? table.newest().takeSeal() : null;
      if (ahead != null) {
        seals.add(ahead);
      } else if (table.hasIncrements()) {
        incremented.add(table);
      } else {
        asked.put(table, ask(table));
      }
    }
    asked.forEach((table, exchange) -> take(table, exchange, seals));

    // These lock busy rows until the commit is over. So they come last, and always in one order.
    incremented.sort(Comparator.comparingLong(table -> table.newest().id()));
    for (int i = 0;
        i < incremented.size() && seals.size() == tables.size() - incremented.size() + i;
        i++) {
      take(incremented.get(i), ask(incremented.get(i)), seals);
    }
    return seals.size() == tables.size() ? seals : null;
  }

  private @Nullable Exchange ask(Table table) {
    StagedTable newest = table.newest();
    Member node = links.writerOf(newest);
    if (node == null) {
      return null;
    }
    Request.Seal request =
        new Request.Seal(
            newest.target(),
            newest.definition(),
            table.after(),
            newest.hasLocks() ? newest.locks().tenure() : 0,
            table.shares().stream().flatMap(share -> share.partsButIncrements().stream()).toList(),
            owner.nextStep(),
            table.shares().stream().flatMap(share -> share.increments().stream()).toList());
    return owner.send(node, links.newId(), request, budget);
  }

  private void take(Table table, @Nullable Exchange exchange, List<Reply.Sealed> seals) {
    if (exchange == null) {
      return;
    }
    exchange.discountTimeSoFar();
    Reply reply = LockOwner.answer(exchange, new Cancellation(), budget);
    if (reply instanceof Reply.Sealed sealed) {
      seals.add(sealed);
    } else if (reply instanceof Reply.Again(Reply.Why why)
        && why == Reply.Why.TENURE_ENDED
        && table.shares().size() == 1) {
      table.newest().locks().doubt();
    }
  }

  static List<Part> partsOf(List<Reply.Sealed> seals) {
    return seals.stream().map(Reply.Sealed::part).toList();
  }

  /** By table, what the writers must hear of a commit of these seals. */
  static Map<Long, EngineProtocol.Made> made(
      List<Reply.Sealed> seals, Outcome.Committed committed) {
    Map<Long, EngineProtocol.Made> made = new HashMap<>();
    for (int i = 0; i < seals.size(); i++) {
      made.put(
          seals.get(i).part().tableId(),
          new EngineProtocol.Made(committed.versions()[i], seals.get(i).id()));
    }
    return made;
  }
}
