package turntable.proxy.dispatch.lock;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Releases;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Futures;

/** One transaction, or one lone write, as the engines know it: an id that locks are held under. */
public final class LockOwner implements LockRequest.Sender {
  /** A writer frees the locks of a silent proxy, and cannot tell it. This is well short of that. */
  private static final Duration LEASE = TimeLimits.SILENCE.dividedBy(2);

  private final Links links;
  private final Set<Member> contacted = new HashSet<>(4);
  private volatile long id;
  private Deadline firstLease = newLease();
  private int step;
  private Terms terms = Terms.NONE;

  /** Both are null until it keeps a lock in this proxy. */
  private @Nullable KeptLocks kept;

  private @Nullable Readers readers;

  public LockOwner(Links links) {
    this.links = links;
  }

  /** From now on engines may hold locks for it, and clean-up stays behind {@code position}. */
  public void open(long position) {
    if (id == 0) {
      id = links.newId();
      firstLease = newLease();
    }
    links.open().open(id, position, RetryBudget.current());
  }

  /** For how long a writer's answer to a request sent now shows that locks are held. */
  public static Deadline newLease() {
    return Deadline.after(LEASE);
  }

  /** A lease from before its first request. */
  Deadline firstLease() {
    return firstLease;
  }

  /** Zero unless it is open. */
  public long id() {
    return id;
  }

  public int step() {
    return step;
  }

  public int nextStep() {
    return ++step;
  }

  /**
   * Sets the terms of its requests from now on. Those of its commit are those of its last write.
   */
  public void accept(Terms next) {
    terms = next;
  }

  public Exchange send(Member node, long requestId, Request.Work work, RetryBudget budget) {
    contacted.add(node);
    return Exchange.start(
        links,
        node,
        new Request(requestId, id, links.self(), work, terms, budget.deadline().remainingNanos()));
  }

  @Override
  public Exchange sendLock(
      Member node,
      long position,
      Terms next,
      IntFunction<Request.LockTable> atStep,
      RetryBudget budget) {
    open(position);
    accept(next);
    return send(node, links.newId(), atStep.apply(nextStep()), budget);
  }

  /** Takes ACCESS SHARE without a message. False if the writer must be asked. */
  public boolean keepHere(long relationId, long epoch, Readers among) {
    if (kept == null) {
      open(Long.MAX_VALUE);
      kept = new KeptLocks(links, id);
      readers = among;
      among.add(kept);
    }
    // A new proxy keeps it as well as asking, so that it outlasts that writer.
    return kept.keep(relationId, epoch, nextStep(), among::mayKeep) && among.isKnown();
  }

  /** Frees its locks if no node need be told, and says whether that was so. */
  public boolean freeIfOnlyHere() {
    return contacted.isEmpty() && (kept == null || kept.freeIfOnlyHere());
  }

  /** The relations on which it has ACCESS SHARE without any writer knowing. */
  public Set<Long> keptOnlyHere() {
    return kept == null ? Set.of() : kept.onlyHere();
  }

  public Reply ask(Member node, Request.Work work, RetryBudget budget) {
    return answer(send(node, links.newId(), work, budget), budget);
  }

  /** For work that a cancel stops only once it is overdue. */
  public static Reply answer(Exchange exchange, RetryBudget budget) {
    return answer(() -> exchange.awaitUnlessOverdue(budget), new Cancellation());
  }

  public static Reply answer(Exchange exchange, Cancellation cancellation, RetryBudget budget) {
    return answer(() -> exchange.await(cancellation, budget), cancellation);
  }

  /**
   * Throws the reply if it is an error, or says that a lock is lost. A node that fails counts as
   * one that says to try again.
   */
  private static Reply answer(Supplier<Reply> awaited, Cancellation cancellation) {
    try {
      Reply reply = awaited.get();
      if (reply instanceof Reply.Failed) {
        throw Exchange.errorOf(reply, cancellation);
      }
      if (reply instanceof Reply.Again(Reply.Why why) && why == Reply.Why.LOCK_LOST) {
        throw new LockLostException();
      }
      return reply;
    } catch (RpcException _) {
      return new Reply.Again(Reply.Why.UNAVAILABLE);
    }
  }

  /** For a request that a batch sends. */
  public void noteContacted(Member node) {
    contacted.add(node);
  }

  /** For when a node has said that it holds nothing for a lone write. */
  public void forget(Member node) {
    contacted.remove(node);
  }

  public void release(int only) {
    release(only, only);
  }

  public void releaseAfter(int kept) {
    release(kept + 1, step);
  }

  public void release(int first, int last) {
    if (first <= last) {
      if (kept != null) {
        contacted.addAll(kept.free(first, last));
      }
      followDepartures();
      EngineProtocol.Release release = new EngineProtocol.Release(id, first, last);
      links.open().noteMishap(id, log -> log.addRelease(release));
      tellAndWait(EngineProtocol.RELEASE, release);
    }
  }

  /** Waits for the nodes, so that whoever the client tells next finds the locks free. */
  private <Q extends EngineProtocol.Freeing> void tellAndWait(
      Method<Q, Method.Nothing> method, Q word) {
    List<CompletableFuture<Method.Nothing>> awaited = new ArrayList<>(contacted.size());
    for (Member node : contacted) {
      CompletableFuture<Method.Nothing> reply =
          Releases.deliver(
              links.transport(),
              node.address(),
              method,
              word,
              () -> id == word.transaction() && links.nodes().isInFleet(node));
      // One that is already taken for failed would only use up the patience.
      if (!links.nodes().isSuspect(node) && links.nodes().isInFleet(node)) {
        awaited.add(reply);
      }
    }
    try (RetryBudget budget = RetryBudget.resume()) {
      Deadline patience = budget.deadline().atMost(TimeLimits.RELEASE);
      awaited.forEach(reply -> Futures.awaitFor(reply, patience.remainingNanos()));
    }
  }

  /**
   * Unless it {@code wroteAllItLocked}, this waits for the locks to be freed: the commit itself
   * does not show that they are, and the next SKIP LOCKED would pass over them.
   */
  public void committed(EngineProtocol.Finish finish, boolean wroteAllItLocked) {
    if (terms.traced()) {
      terms.log("its transaction committed at position " + finish.position());
    }
    finish(finish, waitsAfterCommit(wroteAllItLocked));
  }

  /** As {@link #committed}, unless that would wait. Returns whether it has done so. */
  public boolean committedAtOnce(EngineProtocol.Finish finish, boolean wroteAllItLocked) {
    if (waitsAfterCommit(wroteAllItLocked)) {
      return false;
    }
    finish(finish, false);
    return true;
  }

  private boolean waitsAfterCommit(boolean wroteAllItLocked) {
    return !wroteAllItLocked || (kept != null && kept.anyPassedOn());
  }

  public void inDoubt() {
    finish(new EngineProtocol.Finish(id, EngineProtocol.Finish.IN_DOUBT, Map.of()), false);
  }

  public void abort() {
    finish(new EngineProtocol.Finish(id, 0, Map.of()), true);
  }

  /** If a message is lost, the node finds out when it next asks what is still open. */
  private void finish(EngineProtocol.Finish finish, boolean waits) {
    if (kept != null) {
      contacted.addAll(kept.end(finish));
      requireNonNull(readers).remove(kept);
      kept = null;
    }
    followDepartures();
    if (waits && !contacted.isEmpty()) {
      tellAndWait(EngineProtocol.FINISH, finish);
    } else {
      contacted.forEach(
          node -> links.transport().send(node.address(), EngineProtocol.FINISH, finish));
    }
    contacted.clear();
    links.open().close(id);
    id = 0;
  }

  /** A node that has left the fleet may have passed the locks on to any other. */
  private void followDepartures() {
    if (!contacted.isEmpty() && !links.catalog().fleet().members().containsAll(contacted)) {
      contacted.addAll(links.catalog().fleet().engines());
    }
  }

  /** What another proxy needs to go on as this owner. */
  public record Carried(long id, int step, List<Member> contacted) {}

  public Carried carry() {
    return new Carried(id, step, List.copyOf(contacted));
  }

  public void resume(Carried carried) {
    id = carried.id();
    step = carried.step();
    contacted.addAll(carried.contacted());
  }

  /** Leaves the locks held. Engines that ask about them are sent on to that proxy. */
  public void leaveTo(Address proxy) {
    links.open().noteMoved(id, proxy);
    contacted.clear();
    id = 0;
  }
}
