package turntable.proxy.dispatch.sequence;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import turntable.catalog.api.CommitId;
import turntable.engineapi.SequenceProtocol;
import turntable.engineapi.SequenceProtocol.Transactions;
import turntable.engineapi.SequenceProtocol.Turn;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.type.SequenceRef;

/**
 * A proxy's way to sequences. Only it knows which of its transactions have used or altered one, so
 * it answers those that must wait for them.
 */
public final class SequenceAccess {
  private final Links links;
  private final Set<SequenceUse> open = ConcurrentHashMap.newKeySet();

  public SequenceAccess(Links links) {
    this.links = links;
    links.transport().serveBlocking(SequenceProtocol.USERS, this::users);
    links.transport().serveBlocking(SequenceProtocol.HOLDER, this::holder);
    links.transport().serveBlocking(SequenceProtocol.WAITERS, this::waiters);
    links.transport().serveBlocking(SequenceProtocol.TURN, this::turn);
    links.transport().serveBlocking(SequenceProtocol.CACHED, this::cached);
  }

  /** For one transaction. {@code owners} gives the ids that its session now holds locks under. */
  public SequenceUse begin(Supplier<LongStream> owners) {
    SequenceUse use = new SequenceUse(links, owners, open::remove);
    open.add(use);
    return use;
  }

  public CommitId newCommitId() {
    try (RetryBudget budget = RetryBudget.resume()) {
      return new CommitId(links.readPoint(new long[0], budget).position(), links.newId());
    }
  }

  private Transactions users(SequenceProtocol.OfSequence question) {
    return SequenceUse.together(
        open.stream()
            .filter(use -> use.id() != question.id())
            .map(use -> use.ifUsing(question.sequenceId()))
            .toList());
  }

  private SequenceProtocol.Waiters waiters(long sequenceId) {
    return new SequenceProtocol.Waiters(
        open.stream().flatMap(use -> use.asWaiterFor(sequenceId)).toList());
  }

  private Transactions holder(long alteration) {
    return open.stream()
        .filter(use -> use.holds(alteration))
        .findAny()
        .map(SequenceUse::asHolder)
        .orElse(Transactions.NONE);
  }

  private SequenceRef.Drawn cached(SequenceProtocol.OfSession question) {
    return open.stream()
        .filter(use -> use.awaits(question.request()))
        .findAny()
        .map(SequenceUse::cache)
        .map(cache -> cache.swap(question.swap()))
        .orElse(SequenceRef.Drawn.NONE);
  }

  /** A request that no transaction is waiting for has been cancelled, or soon will be. */
  private Turn turn(SequenceProtocol.Blocked blocked) {
    return open.stream()
        .filter(use -> use.awaits(blocked.request()))
        .findAny()
        .map(use -> use.turn(blocked.sequenceId(), blocked.held()))
        .orElse(Turn.HELD_UP);
  }
}
