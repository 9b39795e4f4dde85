package turntable.proxy.dispatch;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.CandidateCheck;
import turntable.engineapi.CandidateCheck.Reached;
import turntable.engineapi.EngineProtocol;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;
import turntable.proxy.dispatch.fleet.Errand;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.sql.schema.Definition;

/**
 * Has an engine node work on a table's indexes, a step at a time. If that node fails, another goes
 * on. Each call throws if it is cancelled, or at the statement's deadline.
 */
public final class IndexBuilding {
  /** A smaller table is read quickly anyway, and is left to the controller. */
  private static final long MIN_ROWS = 2048;

  /** Only to free the call. An {@link Errand} ends the wait far sooner. */
  private static final Duration LONGEST_STEP = Duration.ofHours(1);

  private record Newest(TableHead head, long position) {}

  private record Build(Member node, long tableId) {}

  private final Map<Build, Long> furthest = new ConcurrentHashMap<>();
  private final Links links;
  private final long tableId;
  private final Cancellation cancellation;

  /** It stays with one node through flips, as any can do the work. */
  private @Nullable Member node;

  private @Nullable Errand errand;

  IndexBuilding(Links links, long tableId, Cancellation cancellation) {
    this.links = links;
    this.tableId = tableId;
    this.cancellation = cancellation;
  }

  /** Returns once the committed indexes are built. */
  public void await() {
    boolean built = false;
    while (!built) {
      built =
          step(
              true,
              table ->
                  table.head.rows() <= MIN_ROWS
                      || ask(
                          table,
                          EngineProtocol.BUILD_INDEXES,
                          new EngineProtocol.TableAt(tableId, table.position),
                          done -> done));
    }
  }

  /**
   * Checks the rows written since {@code from}, as far as the table's version at the call, and
   * returns how far that is. It throws StalePlanException unless the definition is still that of
   * {@code definedAt}.
   */
  public Reached check(
      Definition.Table definition,
      long definedAt,
      Definition.Index index,
      boolean unique,
      Reached from) {
    long goal = step(0L, table -> table.head.version());
    Reached reached = from;
    while (!reached.equals(Reached.NOWHERE) && reached.version() < goal) {
      Reached last = reached;
      reached =
          step(
              Reached.NOWHERE,
              table -> {
                if (table.head.definedAt() > definedAt) {
                  throw new StalePlanException();
                }
                return ask(
                    table,
                    CandidateCheck.METHOD,
                    new CandidateCheck(
                        tableId,
                        table.head.version(),
                        table.position,
                        definition,
                        index,
                        unique,
                        last),
                    _ -> true);
              });
    }
    return reached;
  }

  private <R> R step(R ifDropped, Function<Newest, R> work) {
    try (RetryBudget budget = RetryBudget.resume()) {
      while (true) {
        cancellation.throwIfCancelled();
        ReadPoint point = links.readPoint(new long[] {tableId}, budget);
        TableHead head = point.tables().get(tableId);
        try {
          return head == null ? ifDropped : work.apply(new Newest(head, point.position()));
        } catch (RpcException e) {
          if (node != null && e.reason() == RpcException.Reason.HANDLER_FAILED) {
            requireNoBadFile(node);
          }
          node = null;
          budget.backOff("no engine node could work on the index in time: " + e.getMessage());
        }
      }
    }
  }

  private <Q, R> R ask(Newest table, Method<Q, R> method, Q request, Predicate<R> isProgress) {
    if (node == null || errand == null) {
      Member chosen = links.nodes().writer(table.head.route().engine(), tableId);
      if (chosen == null) {
        throw new RpcException(
            RpcException.Reason.NOT_SENT, "no node of the table's engine is running");
      }
      node = chosen;
      errand =
          new Errand(
              () -> links.nodes().isInFleet(chosen) && !links.nodes().isSuspect(chosen),
              () -> stepsDoneOn(chosen));
    }
    R answer =
        errand.await(
            links.transport().call(node.address(), method, request, Deadline.after(LONGEST_STEP)));
    if (isProgress.test(answer)) {
      errand.noteProgress(RetryBudget.current());
    }
    return answer;
  }

  /** No retry cures that, so the client is told. */
  private void requireNoBadFile(Member builder) {
    for (EngineProtocol.IndexBuild build :
        Transport.await(buildsOn(builder).exceptionally(_ -> List.of()))) {
      if (build.tableId() == tableId && build.badFile() != null) {
        throw build.badFile().toException();
      }
    }
  }

  /** Grows when this table's build gets on, or those that it is queued behind. */
  private CompletableFuture<Long> stepsDoneOn(Member builder) {
    return buildsOn(builder).thenApply(builds -> noteSteps(builder, builds));
  }

  private CompletableFuture<List<EngineProtocol.IndexBuild>> buildsOn(Member builder) {
    return links
        .transport()
        .call(
            builder.address(),
            EngineProtocol.INDEX_BUILDS,
            Method.NOTHING,
            Deadline.after(TimeLimits.SILENCE))
        .thenApply(EngineProtocol.IndexBuilds::builds);
  }

  /** A build that fails and starts again gets on only once it is past where it had been. */
  private long noteSteps(Member builder, List<EngineProtocol.IndexBuild> builds) {
    boolean queued =
        builds.stream().anyMatch(build -> build.tableId() == tableId && build.total() == 0);
    for (EngineProtocol.IndexBuild build : builds) {
      if (queued || build.tableId() == tableId) {
        furthest.merge(new Build(builder, build.tableId()), build.done(), Math::max);
      }
    }
    return furthest.values().stream().mapToLong(Long::longValue).sum();
  }
}
