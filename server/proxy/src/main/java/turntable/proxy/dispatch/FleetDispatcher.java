package turntable.proxy.dispatch;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.catalog.api.TableLog;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.RanPlans;
import turntable.engineapi.RecentRun;
import turntable.engineapi.Recomputation;
import turntable.engineapi.Request;
import turntable.engineapi.witness.Sample;
import turntable.metadata.Mirror;
import turntable.metadata.Premises;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.Transport;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.fleet.Nodes;
import turntable.proxy.dispatch.fleet.OpenWork;
import turntable.proxy.dispatch.fleet.Positions;
import turntable.proxy.dispatch.fleet.RecentTargets;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.lock.Lockable;
import turntable.proxy.dispatch.lock.Readers;
import turntable.proxy.dispatch.lock.TableGrantedException;
import turntable.proxy.dispatch.piece.Courier;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.dispatch.read.Reading;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.retry.Effect;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.sequence.SequenceAccess;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Shipments;
import turntable.proxy.dispatch.statement.Statement;
import turntable.proxy.dispatch.write.Writing;
import turntable.sql.SqlException;
import turntable.sql.bind.Division;
import turntable.sql.memory.Futures;
import turntable.sql.memory.Overdue;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.schema.Relation;

/**
 * The dispatcher over a real fleet. One serves a whole node, whose transport must be listening at
 * {@code self}.
 */
public final class FleetDispatcher implements Dispatcher {
  private static final Duration QUESTION_WAIT = Duration.ofSeconds(2);

  /** Warming only saves time, so a slow node must not hold a flip up. The loading goes on. */
  private static final Duration WARM_WAIT = Duration.ofMillis(500);

  /** A node that does not answer a probe in this time is not waited for at all. */
  private static final Duration WARM_SILENCE = Duration.ofMillis(100);

  /** A frozen proxy must not hold up a look at the locks that it is in the way of. */
  private static final Duration PROXY_WAIT = Duration.ofMillis(200);

  private final Links links;
  private final SequenceAccess sequences;
  private final Readers readers;
  private final Courier courier;

  public FleetDispatcher(
      Transport transport, Catalog catalog, Mirror mirror, IdSource ids, Address self) {
    this.links =
        new Links(
            transport,
            catalog,
            mirror,
            ids,
            self,
            new Nodes(transport, catalog, self),
            new OpenWork(transport),
            new Shipments(),
            new Positions(catalog),
            new RecentTargets());
    this.sequences = new SequenceAccess(links);
    this.readers = new Readers(links);
    this.courier = new Courier(links);
  }

  @Override
  public Division division() {
    return links.catalog().version() >= Division.THIRD_SINCE ? Division.THIRD : Division.SECOND;
  }

  @Override
  public ReadPoint readPoint(long[] tableIds) {
    try (RetryBudget budget = RetryBudget.resume()) {
      return links.readPoint(tableIds, budget);
    }
  }

  @Override
  public BatchLinks batches() {
    return new BatchLinks(links);
  }

  @Override
  public Result run(Statement statement, Invocation invocation, ReadPoint point) {
    Relation target = statement.target();
    return target == null
        ? new Reading(links, statement, invocation, CallBasis.of(point)).run()
        : write(statement, invocation, point, writing -> writing.run(Request.Mode.READ_COMMITTED));
  }

  @Override
  public @Nullable EarlyWrite early(Statement statement, Premises premises) {
    // A lone lock has no commit that would check it.
    return statement.bound().program() instanceof Program.Write<Plan> write
            && !write.command().locksOnly()
            && statement.isKeyedWrite()
        ? EarlyWrite.of(
            links,
            statement,
            premises,
            (same, invocation, early) ->
                write(same, invocation, early.assumed(), writing -> writing.runKeyed(early)))
        : null;
  }

  private Result write(
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      Function<Writing, Writing.Done> how) {
    Result result = Effect.committing(() -> writeAlone(statement, invocation, point, how));
    Effect.noteMade();
    return result;
  }

  private Result writeAlone(
      Statement statement,
      Invocation invocation,
      ReadPoint point,
      Function<Writing, Writing.Done> how) {
    LockOwner owner = new LockOwner(links);
    StagedTransaction holder = null;
    try (RetryBudget budget = RetryBudget.resume()) {
      return how.apply(
              new Writing(links, statement, invocation, CallBasis.of(point), owner, budget))
          .result();
    } catch (TableGrantedException late) {
      holder = new StagedTransaction(links, readers, Transaction.Isolation.READ_COMMITTED, owner);
      holder.keepOnly(late.granted, 0);
      throw new RerunException.TableWasLocked(holder);
    } finally {
      if (holder == null) {
        owner.abort();
      }
    }
  }

  @Override
  public Transaction begin(Transaction.Isolation isolation) {
    return new StagedTransaction(links, readers, isolation);
  }

  @Override
  public NamedLocks namedLocks(Runnable onLoss) {
    return new NamedLocks(links, onLoss);
  }

  @Override
  public void requireVersion(int version, String feature) {
    // A read point brings the newest, in case it has only just been raised.
    if (links.catalog().version() < version) {
      readPoint(new long[0]);
    }
    if (links.catalog().version() < version) {
      throw SqlException.unsupported(feature + " before the upgrade is finalized")
          .with('H', "Run turntable upgrade finalize.");
    }
  }

  @Override
  public SequenceAccess sequences() {
    return sequences;
  }

  @Override
  public Courier courier() {
    return courier;
  }

  @Override
  public void flip(long[] tableIds, Engine to, boolean force) {
    try (RetryBudget budget = RetryBudget.resume()) {
      links.flip(tableIds, to, force, budget);
    }
  }

  @Override
  public void warmAndFlip(Relation table, Engine to) {
    try (RetryBudget budget = RetryBudget.resume()) {
      warm(table, to, budget);
      links.flip(new long[] {table.id()}, to, false, budget);
    }
  }

  private void warm(Relation table, Engine to, RetryBudget budget) {
    long position = links.readPoint(new long[0], budget).position();
    Member writer = links.nodes().writer(to, table.id());
    if (writer == null) {
      return;
    }
    Transport transport = links.transport();
    CompletableFuture<?> warmed =
        transport.call(
            writer.address(),
            EngineProtocol.WARM,
            new EngineProtocol.Warm(position, List.of(table)),
            budget.deadline());
    CompletableFuture<?> heard =
        transport.call(
            writer.address(),
            EngineProtocol.PROBE,
            new EngineProtocol.Probe(0, 0, false),
            budget.deadline());
    if (Futures.awaitFor(heard, WARM_SILENCE.toNanos())) {
      Futures.awaitFor(warmed, WARM_WAIT.toNanos());
    }
  }

  @Override
  public Routing explain(Statement statement, Invocation invocation, ReadPoint point) {
    Relation target = statement.target();
    TableHead written = target == null ? null : point.tables().get(target.id());
    boolean committed = Arrays.stream(statement.tableIds()).allMatch(point.tables()::containsKey);
    Engine engine =
        written != null
            ? written.route().engine()
            : committed
                ? new Reading(links, statement, invocation, CallBasis.of(point)).preferredEngine()
                : requireNonNullElse(invocation.forced(), Engine.A);
    Shipments.ForB forB =
        engine == Engine.B
            ? links.shipments().forB(statement, invocation.zone())
            : new Shipments.ForB(null, null);
    if (forB.blocker() != null) {
      return new Routing(
          invocation.forced() == Engine.B ? Engine.B : Engine.A, null, forB.blocker().getMessage());
    }
    return new Routing(engine, forB.shipment() == null ? null : forB.shipment().rewritten(), null);
  }

  @Override
  public Result dryRun(Statement write, Invocation invocation, ReadPoint point) {
    return new Reading(links, write, invocation, CallBasis.of(point))
        .asA(Request.Purpose.REHEARSAL)
        .run();
  }

  @Override
  public Sample sample(Statement statement, Invocation invocation, ReadPoint point) {
    return new Reading(links, statement, invocation, CallBasis.of(point)).sample();
  }

  @Override
  public Sample sample(
      Statement statement,
      Invocation invocation,
      CallBasis basis,
      List<Recomputation> recomputations) {
    return new Reading(links, statement, invocation, basis).sample(recomputations);
  }

  @Override
  public @Nullable RecentRun takeRecentRun(Member node, Statement statement, ZoneId zone) {
    Shipment shipment =
        node.role() == Member.Role.ENGINE_A
            ? links.shipments().forA(statement)
            : links.shipments().forB(statement, zone).shipment();
    return shipment == null
        ? null
        : Transport.await(
                links
                    .transport()
                    .call(
                        node.address(),
                        RecentRun.TAKE,
                        new RecentRun.Wanted(shipment.hash(), statement.slots(), zone.getId()),
                        Deadline.after(QUESTION_WAIT)))
            .run();
  }

  @Override
  public boolean reachesEngineB() {
    return askAll(Engine.B, EngineProtocol.STATEMENTS).findAny().isPresent();
  }

  @Override
  public boolean hasEngineA() {
    return links.nodes().hasEngineA();
  }

  @Override
  public Map<Engine, Long> statementCounts() {
    Map<Engine, Long> counts = new EnumMap<>(Engine.class);
    for (Engine engine : Engine.values()) {
      counts.put(
          engine, askAll(engine, EngineProtocol.STATEMENTS).mapToLong(Long::longValue).sum());
    }
    return counts;
  }

  @Override
  public List<EngineProtocol.LockWait> lockWaits() {
    List<EngineProtocol.LockWait> waits =
        Stream.of(Engine.values())
            .flatMap(engine -> askAll(engine, EngineProtocol.LOCK_WAITS))
            .flatMap(node -> node.waits().stream())
            .toList();
    // A statement begins with its snapshot. Until then it may yet see its holder's commit.
    Set<Long> notBegun =
        withoutSnapshot(waits.stream().mapToLong(EngineProtocol.LockWait::waiter).toArray());
    return waits.stream()
        .filter(wait -> !notBegun.contains(wait.waiter()))
        .map(wait ->
            new EngineProtocol.LockWait(
                Lockable.relationOf(wait.tableId()),
                wait.waiter(),
                wait.holder(),
                wait.waitedMillis(),
                wait.session(),
                wait.whole()))
        .toList();
  }

  @Override
  public List<String> ranPlans(long profile) {
    List<Member> nodes =
        Stream.of(Engine.values()).flatMap(engine -> links.nodes().all(engine).stream()).toList();
    // The statement has had its effect, so a silent node must not fail it.
    return askAll(nodes, RanPlans.TAKE, profile, Deadline.after(QUESTION_WAIT)).stream()
        .flatMap(plans -> plans.lines().stream())
        .toList();
  }

  @Override
  public long[] lockedTables() {
    LongStream atWriters =
        Stream.of(Engine.values())
            .flatMap(engine -> askAll(engine, EngineProtocol.LOCKED_TABLES))
            .flatMapToLong(Arrays::stream);
    return LongStream.concat(atWriters, readers.relations()).distinct().sorted().toArray();
  }

  private Set<Long> withoutSnapshot(long[] owners) {
    Deadline deadline = Deadline.after(PROXY_WAIT);
    List<CompletableFuture<long[]>> replies =
        links.catalog().fleet().withRole(Member.Role.PROXY).stream()
            .filter(_ -> owners.length > 0)
            .map(proxy ->
                links
                    .transport()
                    .call(proxy.address(), OpenWork.WITHOUT_SNAPSHOT, owners, deadline)
                    .exceptionally(_ -> new long[0]))
            .toList();
    return replies.stream()
        .flatMap(reply -> Arrays.stream(reply.join()).boxed())
        .collect(Collectors.toSet());
  }

  @Override
  public List<EngineProtocol.IndexUse> indexUses(
      Statement statement, Invocation invocation, ReadPoint point) {
    try (Result result =
        new Reading(links, statement, invocation, CallBasis.of(point))
            .asA(Request.Purpose.EXPLAIN)
            .run()) {
      return EngineProtocol.IndexUses.CODEC
          .fromBytes(requireNonNull(result.next()).dataRows())
          .uses();
    }
  }

  @Override
  public BatchProtocol.@Nullable Choice batchChoice(
      Statement statement, Invocation invocation, ReadPoint point) {
    if (links.catalog().fleet().withRole(Member.Role.BATCH).isEmpty()) {
      return null;
    }
    try (Result result =
        new Reading(
                links,
                statement,
                invocation.guardedBy(invocation.guard(), Engine.B),
                CallBasis.of(point))
            .asA(Request.Purpose.EXPLAIN_BATCH)
            .run()) {
      return BatchProtocol.Choice.CODEC.fromBytes(requireNonNull(result.next()).dataRows());
    }
  }

  @Override
  public List<BatchProtocol.Progress> batchJobs() {
    List<Member> nodes = links.catalog().fleet().withRole(Member.Role.BATCH);
    return RetryBudget.waitFor(
            deadline -> askAll(nodes, BatchProtocol.JOBS, deadline.atMost(QUESTION_WAIT)).stream())
        .flatMap(node -> node.running().stream())
        .toList();
  }

  @Override
  public IndexBuilding indexesOf(long tableId, Cancellation cancellation) {
    return new IndexBuilding(links, tableId, cancellation);
  }

  @Override
  public List<EngineProtocol.IndexBuild> indexBuilds() {
    return Stream.of(Engine.values())
        .flatMap(engine -> askAll(engine, EngineProtocol.INDEX_BUILDS))
        .flatMap(node -> node.builds().stream())
        .toList();
  }

  /** The answers of those nodes that give one in time. */
  private <R> Stream<R> askAll(Engine engine, Method<Method.Nothing, R> question) {
    return RetryBudget.waitFor(
        deadline -> askAll(engine, question, deadline.atMost(QUESTION_WAIT)).stream());
  }

  private <R> List<R> askAll(Engine engine, Method<Method.Nothing, R> question, Deadline deadline) {
    return askAll(links.nodes().all(engine), question, deadline);
  }

  private <R> List<R> askAll(
      List<Member> nodes, Method<Method.Nothing, R> question, Deadline deadline) {
    return askAll(nodes, question, Method.NOTHING, deadline);
  }

  private <Q, R> List<R> askAll(
      List<Member> nodes, Method<Q, R> question, Q request, Deadline deadline) {
    List<CompletableFuture<Stream<R>>> replies =
        nodes.stream()
            .map(node ->
                links
                    .transport()
                    .call(node.address(), question, request, deadline)
                    .thenApply(reply -> Stream.of(reply))
                    .exceptionally(_ -> Stream.empty()))
            .toList();
    return replies.stream().flatMap(Overdue::await).toList();
  }

  @Override
  public List<TableLog.Version> history(long tableId) {
    try (RetryBudget budget = RetryBudget.resume()) {
      return history(tableId, budget);
    }
  }

  private List<TableLog.Version> history(long tableId, RetryBudget budget) {
    while (true) {
      ReadPoint point = links.readPoint(new long[] {tableId}, budget);
      TableHead head = point.tables().get(tableId);
      if (head == null) {
        return List.of();
      }
      Member node = links.nodes().writerOnEitherEngine(head);
      try {
        if (node != null) {
          CompletableFuture<EngineProtocol.History> answer =
              links
                  .transport()
                  .call(
                      node.address(),
                      EngineProtocol.HISTORY,
                      new EngineProtocol.HistoryOf(tableId, point.position()),
                      budget.deadline());
          links.nodes().failIfSilent(node, answer);
          return Overdue.await(answer).versions();
        }
      } catch (RpcException _) {
        links.nodes().suspect(requireNonNull(node));
      }
      budget.backOff("no engine could read the table's history in time");
    }
  }

  @Override
  public OpenWork openWork() {
    return links.open();
  }

  @Override
  public boolean isForwarding() {
    return links.open().isForwarding();
  }

  @Override
  public void followFlips(boolean follow) {
    links.nodes().followFlips(follow);
  }
}
