package turntable.proxy.dispatch.lock;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Fleet;
import turntable.catalog.api.Member;
import turntable.metadata.Entries;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.sql.memory.Futures;
import turntable.sql.memory.Overdue;

/**
 * A proxy's readers, who keep their ACCESS SHARE locks here at no cost. The rare transaction that
 * wants ACCESS EXCLUSIVE pays instead: it commits a {@link Marks mark}, and then has every proxy
 * pass those locks on to the relation's writer. Readers who see the mark ask the writer themselves.
 * So all who could be in each other's way meet in one queue. See testing/model/readers.pml.
 */
public final class Readers {
  /** Answers whether all the locks are at their writers by now. */
  public static final Method<Wanted, Passed> PASS_ON =
      Method.of("proxy.passOnReaders", Wanted.class, Passed.class);

  /**
   * Relations that were marked by this position.
   *
   * @param tableByRelation for each, the table whose writer has its lock
   */
  public record Wanted(long position, Map<Long, Long> tableByRelation) {}

  public record Passed(boolean all) {}

  /** Asks a proxy on which relations its readers have locks. */
  public static final Method<Method.Nothing, long[]> RELATIONS =
      Method.of("proxy.relationsRead", Method.Nothing.class, long[].class);

  /** Only proxies of release a4f7e0ac still ask it. */
  private static final Method<Method.Nothing, Boolean> LOCKS_PARTITIONS =
      Method.of("proxy.locksPartitions", Method.Nothing.class, Boolean.class);

  /** The other proxies hear of a new one with their next heartbeats, and only then ask it. */
  private static final Duration BECOMING_KNOWN = Duration.ofMillis(1_500);

  /** A question to a silent proxy stays open, as its answer shows that the proxy is back. */
  private static final Duration QUESTION_LIFE = Duration.ofSeconds(10);

  private record Standing(long fleetVersion, @Nullable Deadline knownFrom) {}

  private record Question(Deadline silentFrom, CompletableFuture<Passed> answer) {}

  private final Links links;
  private final StaleMarks staleMarks;
  private final Set<KeptLocks> open = ConcurrentHashMap.newKeySet(1 << 10);
  private final AtomicLong markedThrough = new AtomicLong();

  /** By proxy, the oldest that has no answer. */
  private final Map<Address, Question> unanswered = new ConcurrentHashMap<>();

  private volatile Standing standing = new Standing(-1, Deadline.after(BECOMING_KNOWN));

  public Readers(Links links) {
    this.links = links;
    this.staleMarks = new StaleMarks(links);
    links.transport().serve(LOCKS_PARTITIONS, _ -> CompletableFuture.completedFuture(true));
    links.transport().serveBlocking(PASS_ON, this::passOn);
    links
        .transport()
        .serveBlocking(
            RELATIONS,
            _ ->
                open.stream()
                    .flatMap(locks -> locks.onlyHere().stream())
                    .mapToLong(id -> id)
                    .distinct()
                    .toArray());
  }

  /** For one transaction. */
  public Marks newMarks() {
    return new Marks(links, this);
  }

  /** The relations whose readers have locks in the proxies that answer. Some may come twice. */
  public LongStream relations() {
    List<CompletableFuture<long[]>> answers =
        proxies().stream()
            .map(proxy ->
                links
                    .transport()
                    .call(proxy, RELATIONS, Method.NOTHING, Deadline.after(TimeLimits.SILENCE))
                    .exceptionally(_ -> new long[0]))
            .toList();
    return answers.stream().map(Overdue::await).flatMapToLong(Arrays::stream);
  }

  private Set<Address> proxies() {
    Set<Address> proxies = new LinkedHashSet<>(List.of(links.self()));
    links
        .catalog()
        .fleet()
        .withRole(Member.Role.PROXY)
        .forEach(each -> proxies.add(each.address()));
    return proxies;
  }

  /** For a reader whom a writer has let in, although the relation may be marked. */
  public void noteLetIn(long relationId) {
    staleMarks.clear(relationId);
  }

  void add(KeptLocks locks) {
    open.add(locks);
  }

  void remove(KeptLocks locks) {
    open.remove(locks);
  }

  /** Whether any who wants the relation to itself has yet to ask this proxy. */
  boolean mayKeep(long relationId) {
    long marked = markedThrough.get();
    Entries entries = links.mirror().current();
    return entries.definitionsAt() >= marked && !entries.isMarked(relationId);
  }

  /** Whether all lockers know of this proxy, and so will ask it. */
  boolean isKnown() {
    Fleet fleet = links.catalog().fleet();
    Standing last = standing;
    Deadline from = last.knownFrom();
    if (fleet.version() != last.fleetVersion()) {
      boolean listed = fleet.members().stream().map(Member::address).anyMatch(links.self()::equals);
      from = !listed ? null : from != null ? from : Deadline.after(BECOMING_KNOWN);
      standing = new Standing(fleet.version(), from);
    }
    return from != null && from.passed();
  }

  private Passed passOn(Wanted wanted) {
    markedThrough.accumulateAndGet(wanted.position(), Math::max);
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            open.stream()
                .flatMap(locks -> locks.passOn(wanted.tableByRelation()).stream())
                .toArray(CompletableFuture<?>[]::new));
    // A slow writer must not make this proxy seem silent.
    return new Passed(
        Futures.awaitFor(all, TimeLimits.RELEASE.toNanos()) && !all.isCompletedExceptionally());
  }

  /** Returns once every proxy has passed its readers' locks on, or has failed. */
  void callIn(Wanted wanted, Cancellation cancellation, RetryBudget budget) {
    Set<Address> proxies = proxies();
    while (true) {
      Map<Address, Question> asked = new HashMap<>();
      proxies.forEach(proxy -> asked.put(proxy, ask(proxy, wanted)));
      proxies.removeIf(proxy -> isSettled(requireNonNull(asked.get(proxy)), cancellation));
      if (proxies.isEmpty()) {
        return;
      }
      cancellation.throwIfCancelled();
      budget.backOff("the locks of the table's readers did not reach its writer in time");
    }
  }

  /** A statement that locks many tables waits through a proxy's silence only once. */
  private Question ask(Address proxy, Wanted wanted) {
    Question question =
        new Question(
            Deadline.after(TimeLimits.SILENCE),
            links
                .transport()
                .call(
                    proxy, PASS_ON, wanted, Deadline.after(QUESTION_LIFE.plus(TimeLimits.PAUSE))));
    Question oldest = requireNonNullElse(unanswered.putIfAbsent(proxy, question), question);
    return new Question(
        oldest.silentFrom(),
        question.answer().whenComplete((_, _) -> unanswered.remove(proxy, question)));
  }

  /** A proxy that is gone or silent loses its readers' locks, as it does all others. */
  private static boolean isSettled(Question question, Cancellation cancellation) {
    while (!question.answer().isDone()) {
      if (question.silentFrom().passed()) {
        return true;
      }
      cancellation.throwIfCancelled();
      Futures.awaitFor(question.answer(), RetryBudget.SLICE_NANOS);
    }
    try {
      return Transport.await(question.answer()).all();
    } catch (RpcException failure) {
      return failure.reason() == RpcException.Reason.NOT_SENT
          || failure.reason() == RpcException.Reason.TIMED_OUT;
    }
  }
}
