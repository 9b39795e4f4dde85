package turntable.engineapi;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceLease;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.engineapi.SequenceProtocol.FromHolder;
import turntable.engineapi.SequenceProtocol.Wish;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.sql.memory.Futures;

/**
 * Uses a sequence by way of the catalog. If a writer has the lease, a draw or a read goes on to
 * that writer, and anything else first ends the lease.
 */
public record SequenceCalls(Catalog catalog, Transport transport) implements SequenceClient.Source {
  private static final long FLEET_CHECK_NANOS = Duration.ofMillis(50).toNanos();

  @Override
  public SequenceReply use(SequenceRequest request, List<EntryChange> premises, Deadline deadline) {
    for (SequenceRequest next = request; ; ) {
      SequenceReply reply = Transport.await(catalog.useSequence(next, premises, deadline));
      if (!(reply instanceof SequenceReply.Leased leased)
          || request.action() instanceof SequenceRequest.Release) {
        return reply;
      }
      switch (ask(leased, wishFor(request.action()))) {
        case FromHolder.Served(SequenceReply answer) -> {
          return answer;
        }
        case FromHolder.Ended(Long drawn) ->
            next =
                request.with(
                    new SequenceRequest.AfterLease(
                        new SequenceRequest.EndLease(leased.lease().number(), drawn),
                        request.action()));
      }
    }
  }

  private static Wish wishFor(SequenceRequest.Action action) {
    return switch (action) {
      case SequenceRequest.Draw draw -> new Wish.Draw(draw.count(), null);
      case SequenceRequest.Read _ -> new Wish.Draw(0, null);
      case SequenceRequest.GiveBack back -> new Wish.EndIfAt(back.last());
      default -> new Wish.End();
    };
  }

  /**
   * The catalog's word of the lease, which came after the statement, confirms what the holder
   * gives. Null if the lease's end is on its way there instead, for the next request to follow.
   */
  public @Nullable SequenceReply atHolder(
      SequenceReply.Leased leased, Wish wish, Deadline deadline) {
    FromHolder answer = ask(leased, wish);
    if (answer instanceof FromHolder.Served(SequenceReply reply)) {
      return reply;
    }
    var _ = end(leased, ((FromHolder.Ended) answer).drawn(), deadline);
    return null;
  }

  /** A holder that has failed loses the lease by force. */
  private FromHolder ask(SequenceReply.Leased leased, Wish wish) {
    Address holder = leased.lease().holder().address();
    FromHolder silent = new FromHolder.Ended(null);
    CompletableFuture<FromHolder> answer =
        transport
            .call(
                holder,
                SequenceProtocol.TO_HOLDER,
                new SequenceProtocol.ToHolder(leased, wish),
                Deadline.after(TimeLimits.SILENCE))
            .exceptionally(_ -> silent);
    // This node may not have heard yet of one that has just joined.
    Deadline least = Deadline.after(TimeLimits.RELEASE.plus(TimeLimits.PAUSE));
    while (!Futures.awaitFor(answer, FLEET_CHECK_NANOS)) {
      if (least.passed()
          && catalog.fleet().members().stream().noneMatch(node -> node.address().equals(holder))) {
        return silent;
      }
    }
    return answer.join();
  }

  /** {@code drawn} is as in {@link SequenceRequest.EndLease}. */
  public CompletableFuture<SequenceReply> end(
      SequenceReply.Leased leased, @Nullable Long drawn, Deadline deadline) {
    SequenceLease lease = leased.lease();
    return catalog.useSequence(
        leased.request(new SequenceRequest.EndLease(lease.number(), drawn)), deadline);
  }
}
