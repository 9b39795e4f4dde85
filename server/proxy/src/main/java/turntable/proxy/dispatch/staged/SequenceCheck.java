package turntable.proxy.dispatch.staged;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engineapi.SequenceClient;
import turntable.net.RpcException;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Overdue;

/**
 * Asks the catalog whether a transaction still holds the sequences that it has altered. Whoever
 * finds its proxy silent takes them away there, and cannot tell it.
 */
record SequenceCheck(Links links, RetryBudget budget) {
  /** The catalog has the state of an altered sequence, and so ignores this one. */
  private static final SequenceState UNUSED = new SequenceState(1, false, 1, 1, 1);

  /** {@code held} has the latest alteration of each sequence. */
  void require(Map<Long, Long> held) {
    List<CompletableFuture<SequenceReply>> replies =
        held.entrySet().stream().map(each -> ask(each.getKey(), each.getValue())).toList();
    try {
      if (replies.stream().map(Overdue::await).anyMatch(SequenceReply.Lost.class::isInstance)) {
        throw SequenceClient.passed();
      }
    } catch (RpcException _) {
      throw RetryBudget.refusal("the transaction's sequences could not be confirmed in time");
    }
  }

  private CompletableFuture<SequenceReply> ask(long sequenceId, long alteration) {
    SequenceRequest read =
        new SequenceRequest(sequenceId, UNUSED, alteration, false, new SequenceRequest.Read());
    return links.catalog().useSequence(read, List.of(), budget.deadline());
  }
}
