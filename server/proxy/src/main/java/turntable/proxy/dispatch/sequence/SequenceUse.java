package turntable.proxy.dispatch.sequence;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engineapi.Reply;
import turntable.engineapi.SequenceCalls;
import turntable.engineapi.SequenceClient;
import turntable.engineapi.SequenceProtocol;
import turntable.engineapi.SequenceProtocol.Drawing;
import turntable.engineapi.SequenceProtocol.Transactions;
import turntable.engineapi.SequenceProtocol.Turn;
import turntable.engineapi.UsedSequences;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.type.DrawLog;
import turntable.sql.type.SequenceRef;

/**
 * One transaction's hold on sequences. As in PostgreSQL, an alteration waits for those that have
 * used the sequence, and later users wait for it. A use costs no message: the rare alteration asks
 * every proxy instead. Other threads ask about it at any time.
 */
public final class SequenceUse {
  /** A request that may draw on an engine. */
  private record Pending(Member node, long request, long owner, long serial) {}

  private final Links links;
  private final long id;
  private final Supplier<LongStream> owners;
  private final Consumer<SequenceUse> onEnd;
  private final UsedSequences used = new UsedSequences();
  private final Set<Long> alterations = ConcurrentHashMap.newKeySet(0);
  private final Set<Pending> pending = ConcurrentHashMap.newKeySet(1);
  private final SequenceWait wait;
  private final RetryBudget budget = RetryBudget.current();
  private long requests;
  private long looks;
  private @Nullable DrawLog log;
  private volatile @Nullable SequencePlace place;
  private volatile @Nullable SequenceCache cache;

  SequenceUse(Links links, Supplier<LongStream> owners, Consumer<SequenceUse> onEnd) {
    this.links = links;
    this.id = links.newId();
    this.owners = owners;
    this.onEnd = onEnd;
    this.wait = new SequenceWait(links, id);
  }

  /** Lets engines reach the values that the session has in hand. */
  public SequenceUse drawingFrom(SequenceCache values) {
    cache = values;
    return this;
  }

  @Nullable SequenceCache cache() {
    return cache;
  }

  /** Sleeps, or throws, as {@link SequenceClient.Waiter#pause} does. */
  public interface Pause {
    void pause(Duration duration, long since);
  }

  /** Runs work with a client that waits on this thread. */
  public <T> T withClient(Pause pause, Function<SequenceClient, T> work) {
    SequenceClient.Waiter waiter =
        new SequenceClient.Waiter() {
          @Override
          public Turn turn(long sequenceId, SequenceReply.Held held) {
            return SequenceUse.this.turn(sequenceId, held);
          }

          @Override
          public void pause(Duration duration, long since) {
            pause.pause(duration, since);
          }

          @Override
          public void excuse(long nanos) {
            RetryBudget.current().excuse(nanos);
            if (RetryBudget.current().deadline().passed()) {
              throw SequenceClient.overdue();
            }
          }
        };
    try (RetryBudget _ = RetryBudget.resume()) {
      return work.apply(
          new SequenceClient(
              new SequenceCalls(links.catalog(), links.transport()),
              RetryBudget::waitFor,
              used,
              waiter));
    } finally {
      stopWaiting();
    }
  }

  private void stopWaiting() {
    SequencePlace own = place;
    if (own != null && !own.alters()) {
      place = null;
    }
    wait.end();
  }

  /** Runs an alteration, which later draws do not pass while it waits. */
  public <T> T inQueueFor(long sequenceId, Supplier<T> alteration) {
    SequencePlace last = place;
    SequencePlace own =
        new SequencePlace(
            sequenceId,
            true,
            last != null && last.isFor(sequenceId) ? last.since() : System.nanoTime());
    place = own;
    try {
      return alteration.get();
    } finally {
      place = own.keptForRerun();
    }
  }

  Stream<SequenceProtocol.Waiter> asWaiterFor(long sequenceId) {
    return Stream.ofNullable(place)
        .filter(own -> own.isFor(sequenceId))
        .map(own -> own.asWaiter(asHolder()));
  }

  /** One who has used the sequence goes ahead, as alterations wait for it. */
  private Turn behindEarlier(long sequenceId) {
    SequencePlace own = place;
    Transactions earlier =
        own == null || !own.isFor(sequenceId) || hasUsed(sequenceId)
            ? Transactions.NONE
            : union(own.earlier(links.transport(), proxies()));
    Turn turn = wait.behind(sequenceId, ids(), earlier, true);
    return turn == Turn.AHEAD ? Turn.FREE : turn;
  }

  private Stream<Address> proxies() {
    return Stream.concat(
            Stream.of(links.self()),
            links.catalog().fleet().withRole(Member.Role.PROXY).stream().map(Member::address))
        .distinct();
  }

  /** What the transaction has drawn since this was first asked for. For the session's thread. */
  public DrawLog log() {
    if (log == null) {
      log = new DrawLog();
    }
    return log;
  }

  public void noteLook() {
    looks++;
  }

  /** How often {@code currval} or {@code lastval} has been called. */
  public long looks() {
    return looks;
  }

  public boolean hasLog() {
    return log != null;
  }

  public boolean hasUsed(long sequenceId) {
    return used.contains(sequenceId);
  }

  /** Names a new alteration, which others wait for until it is ended. */
  public SequenceRequest.Holder beginAlteration() {
    long alteration = links.newId();
    alterations.add(alteration);
    return new SequenceRequest.Holder(alteration, links.self());
  }

  /** As in PostgreSQL, one who has altered a sequence counts as its user even if that is undone. */
  public void noteAltered(long sequenceId, long count) {
    used.addAlteration(sequenceId, count);
  }

  /**
   * What its commit must require. A proxy that is silent is not waited for, and must then not
   * commit.
   */
  public List<EntryChange> requirements() {
    if (used.wasPassed()) {
      throw SequenceClient.passed();
    }
    return used.requirements();
  }

  /** Unless it was committed, the next to use the sequence releases it. */
  public void endAlteration(long alteration) {
    alterations.remove(alteration);
  }

  /** Claims a sequence, and gives its state once no other transaction has used that. */
  public SequenceState awaitUsers(
      SequenceClient client, SequenceRef sequence, SequenceRequest.Holder holder, long since) {
    SequenceRequest.Claim claim = new SequenceRequest.Claim(holder);
    client.await(() -> behindEarlier(sequence.id()), since);
    SequenceReply claimed = client.send(sequence, 0, claim, since);
    client.await(() -> wait.behind(sequence.id(), ids(), otherUsers(sequence.id()), false), since);
    return ((SequenceReply.Done) claimed).state();
  }

  private Transactions otherUsers(long sequenceId) {
    SequenceProtocol.OfSequence question = new SequenceProtocol.OfSequence(sequenceId, id);
    return together(proxies().map(proxy -> ask(proxy, SequenceProtocol.USERS, question)).toList());
  }

  /** A proxy that is silent loses its part in sequences, as it does in locks. */
  private <Q> CompletableFuture<Transactions> ask(
      Address proxy, Method<Q, Transactions> method, Q question) {
    return links
        .transport()
        .call(proxy, method, question, Deadline.after(TimeLimits.SILENCE))
        .exceptionally(_ -> Transactions.NONE);
  }

  static Transactions together(List<CompletableFuture<Transactions>> answers) {
    return union(answers.stream().map(CompletableFuture::join).toList());
  }

  private static Transactions union(List<Transactions> all) {
    return new Transactions(
        all.stream().flatMapToLong(each -> Arrays.stream(each.ids())).toArray(),
        all.stream().anyMatch(Transactions::unsure),
        all.stream().anyMatch(Transactions::stalled));
  }

  Turn turn(long sequenceId, SequenceReply.Held held) {
    if (held.onlyClaimed() && used.contains(sequenceId)) {
      return Turn.AHEAD;
    }
    SequenceRequest.Holder holder = held.holder();
    SequencePlace own = place;
    if (own == null || !own.isFor(sequenceId)) {
      place = new SequencePlace(sequenceId, false, System.nanoTime());
    }
    Transactions holding = ask(holder.proxy(), SequenceProtocol.HOLDER, holder.alteration()).join();
    return holding.any()
        ? wait.behind(sequenceId, ids(), holding, held.onlyClaimed())
        : behindEarlier(sequenceId);
  }

  public void note(Reply.Drew drew) {
    drew.values().forEach(last -> used.add(last.sequenceId(), last.alterations()));
  }

  /** Starts an exchange in which an engine may draw for this transaction. */
  public Exchange track(Member node, long request, long owner, Supplier<Exchange> start) {
    Pending sent = new Pending(node, request, owner, requests++);
    pending.add(sent);
    Exchange exchange = start.get();
    exchange.fetchThrough(fetch -> track(node, request, owner, fetch));
    var _ =
        exchange
            .reply()
            .whenComplete((reply, _) -> {
              if (reply != null && reply.unwrapped() instanceof Reply.Drew drew) {
                note(drew);
              }
              pending.remove(sent);
              stopWaiting();
            });
    return exchange;
  }

  /**
   * A request's draws are noted before it stops being pending, so they are read in the other order.
   */
  CompletableFuture<Transactions> ifUsing(long sequenceId) {
    List<Pending> sent = List.copyOf(pending);
    CompletableFuture<Drawing> answer = CompletableFuture.completedFuture(used.drawing(sequenceId));
    for (Pending each : sent) {
      answer =
          answer.thenCompose(known ->
              known == Drawing.DID_NOT_DRAW
                  ? drawing(each, sequenceId)
                  : CompletableFuture.completedFuture(known));
    }
    return answer.thenApply(known ->
        known == Drawing.DREW
            ? asHolder()
            : new Transactions(new long[0], known == Drawing.UNKNOWN, false));
  }

  private CompletableFuture<Drawing> drawing(Pending sent, long sequenceId) {
    return links
        .transport()
        .call(
            sent.node().address(),
            SequenceProtocol.DRAWING,
            new SequenceProtocol.OfSequence(sequenceId, sent.request()),
            Deadline.after(TimeLimits.RELEASE))
        .exceptionally(_ -> Drawing.UNKNOWN);
  }

  Transactions asHolder() {
    return new Transactions(ids(), false, budget.isStalled());
  }

  long id() {
    return id;
  }

  /** For any thread. */
  public boolean isWaiting() {
    return wait.isUnderWay();
  }

  /** All those under which it may wait, or be waited for. */
  long[] ids() {
    return LongStream.concat(
            LongStream.concat(LongStream.of(id), owners.get()),
            pending.stream().mapToLong(Pending::owner))
        .filter(each -> each != 0)
        .distinct()
        .toArray();
  }

  boolean holds(long alteration) {
    return alterations.contains(alteration);
  }

  boolean awaits(long request) {
    return pending.stream().anyMatch(sent -> sent.request() == request);
  }

  public void end() {
    onEnd.accept(this);
  }
}
