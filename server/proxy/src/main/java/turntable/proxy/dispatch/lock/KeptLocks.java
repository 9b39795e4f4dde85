package turntable.proxy.dispatch.lock;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.LockMode;
import turntable.engineapi.Releases;
import turntable.engineapi.Request;
import turntable.engineapi.Terms;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.net.Method;
import turntable.net.TimeLimits;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Reruns;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Futures;

/**
 * The ACCESS SHARE locks that one transaction keeps in its proxy. When another wants a relation to
 * itself, the lock is passed on to the writer, as if the transaction had asked for it there. Other
 * threads do that at any time, so the monitor guards every field.
 */
final class KeptLocks {
  private final Links links;
  private final long owner;
  private final List<Kept> kept = new ArrayList<>(2);

  /** The nodes that locks were passed on to. */
  private final Set<Member> writers = new HashSet<>(0);

  private EngineProtocol.@Nullable Finish finish;

  KeptLocks(Links links, long owner) {
    this.links = links;
    this.owner = owner;
  }

  /** {@code free} is tested under the monitor, so that a lock is either refused or passed on. */
  synchronized boolean keep(long relationId, long epoch, int step, LongPredicate free) {
    return free.test(relationId) && kept.add(new Kept(relationId, epoch, step));
  }

  /** The relations whose locks no writer has heard of. */
  synchronized Set<Long> onlyHere() {
    return kept.stream()
        .filter(lock -> lock.passed == null)
        .map(lock -> lock.relationId)
        .collect(Collectors.toSet());
  }

  synchronized boolean anyPassedOn() {
    return !writers.isEmpty();
  }

  /** Frees them all, unless any writer has heard of one or is about to. */
  synchronized boolean freeIfOnlyHere() {
    if (!writers.isEmpty() || kept.stream().anyMatch(lock -> lock.passed != null)) {
      return false;
    }
    kept.clear();
    return true;
  }

  /** Returns the nodes that must be told. */
  synchronized Set<Member> free(int firstStep, int lastStep) {
    kept.removeIf(lock -> lock.step >= firstStep && lock.step <= lastStep);
    return Set.copyOf(writers);
  }

  /** Returns the nodes that must be told. */
  synchronized Set<Member> end(EngineProtocol.Finish word) {
    finish = word;
    return free(0, Integer.MAX_VALUE);
  }

  /** Each result completes once a lock is at its writer, or has been freed. */
  synchronized List<CompletableFuture<Void>> passOn(Map<Long, Long> tableByRelation) {
    List<CompletableFuture<Void>> passing = new ArrayList<>(0);
    for (Kept lock : kept) {
      Long tableId = tableByRelation.get(lock.relationId);
      if (tableId != null) {
        if (lock.passed == null || lock.passed.isCompletedExceptionally()) {
          lock.passed =
              CompletableFuture.runAsync(() -> lock.pass(tableId), Thread::startVirtualThread);
        }
        passing.add(lock.passed);
      }
    }
    return passing;
  }

  private final class Kept implements LockRequest.Sender {
    private final long relationId;
    private final long epoch;
    private final int step;
    private @Nullable CompletableFuture<Void> passed;

    /** Only the thread that passes it on uses this. */
    private final Set<Member> asked = new HashSet<>(0);

    Kept(long relationId, long epoch, int step) {
      this.epoch = epoch;
      this.relationId = relationId;
      this.step = step;
    }

    private void pass(long tableId) {
      try (RetryBudget budget = RetryBudget.resume()) {
        Reruns.runUntilCurrent(() -> request(tableId, budget));
      } catch (SqlException error) {
        // Either can only follow a failure, which the reader finds out about by itself.
        if (error.state() != SqlState.LOCK_NOT_AVAILABLE
            && error.state() != SqlState.TABLE_DROPPED) {
          throw error;
        }
      } finally {
        freeIfLate().forEach(told -> Futures.awaitFor(told, TimeLimits.RELEASE.toNanos()));
      }
    }

    private void request(long tableId, RetryBudget budget) {
      ReadPoint point = links.readPoint(new long[] {tableId}, budget);
      Entries entries = links.mirror().atLeast(point, budget.deadline());
      Item table = entries.byId(tableId);
      TableHead head = point.tables().get(tableId);
      // A forced flip frees every lock on its table.
      if (table != null && head != null && epoch >= head.route().trustedSince()) {
        Lockable what =
            new Lockable(entries.asRelation(table), table.entry().definedAt(), relationId, "");
        LockRequest request =
            new LockRequest(links, this, what, table.table(), LockMode.READ, true, true);
        if (request.send(point, new Cancellation(), budget) == null) {
          // The locker must ask again, or the next writer would know nothing of this lock.
          throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the table has no writer");
        }
      }
    }

    @Override
    public Exchange sendLock(
        Member node,
        long position,
        Terms terms,
        IntFunction<Request.LockTable> atStep,
        RetryBudget budget) {
      asked.add(node);
      return Exchange.start(
          links,
          node,
          new Request(
              links.newId(),
              owner,
              links.self(),
              atStep.apply(step),
              terms,
              budget.deadline().remainingNanos()));
    }

    /** A transaction that let go meanwhile did not know whom to tell. */
    private List<CompletableFuture<Method.Nothing>> freeIfLate() {
      EngineProtocol.Finish ended;
      synchronized (KeptLocks.this) {
        writers.addAll(asked);
        if (kept.contains(this)) {
          return List.of();
        }
        ended = finish;
      }
      return ended != null
          ? tell(EngineProtocol.FINISH, ended)
          : tell(EngineProtocol.RELEASE, new EngineProtocol.Release(owner, step, step));
    }

    private <Q> List<CompletableFuture<Method.Nothing>> tell(
        Method<Q, Method.Nothing> method, Q word) {
      return asked.stream()
          .map(node ->
              Releases.deliver(
                  links.transport(), node.address(), method, word, () -> isOwedTo(node)))
          .toList();
    }
  }

  private synchronized boolean isOwedTo(Member node) {
    return finish == null && links.nodes().isInFleet(node);
  }
}
