package turntable.engine;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.IdSource;
import turntable.catalog.api.Member;
import turntable.catalog.api.Notice;
import turntable.engine.batch.BatchRouting;
import turntable.engine.run.AgainException;
import turntable.engine.run.Execution;
import turntable.engine.run.IndexTrial;
import turntable.engine.run.Job;
import turntable.engine.run.PlanCache;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.QueryEngine;
import turntable.engine.run.Services;
import turntable.engine.run.StagedViews;
import turntable.engine.write.RetracedStep;
import turntable.engine.write.Writer;
import turntable.engine.write.apply.Preview;
import turntable.engine.write.piece.GuestBatches;
import turntable.engine.write.seal.ReadValidation;
import turntable.engine.write.table.Transactions;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.Call;
import turntable.engineapi.Draft;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.Input;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Partnership;
import turntable.engineapi.PendingFinish;
import turntable.engineapi.Piece;
import turntable.engineapi.RanPlans;
import turntable.engineapi.RecentRun;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.Retrace;
import turntable.engineapi.SequenceProtocol;
import turntable.engineapi.SnapshotWrite;
import turntable.engineapi.StagedPart;
import turntable.engineapi.witness.Sample;
import turntable.kernel.Resources;
import turntable.net.EagerThreads;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.bind.Division;
import turntable.sql.plan.Program;
import turntable.sql.schema.Definition;
import turntable.table.Tables;

/** A node of engine A or B. It serves from the moment that it is made, and joins the fleet. */
public final class EngineNode implements AutoCloseable {
  /**
   * Who the node is and what it may use.
   *
   * @param self its role says which engine this is
   * @param cacheBytes for compiled statements and staged parts; the tables have a cache of their
   *     own
   * @param batchAnswers as in {@link Services}
   */
  public record Settings(Member self, long cacheBytes, @Nullable Resources batchAnswers) {
    public Settings(Member self, long cacheBytes) {
      this(self, cacheBytes, null);
    }

    public Settings withBatchAnswers(@Nullable Resources room) {
      return new Settings(self, cacheBytes, room);
    }

    public Settings {
      if (self.role() != Member.Role.ENGINE_A && self.role() != Member.Role.ENGINE_B) {
        throw new IllegalArgumentException(self.role() + " is not an engine");
      }
    }

    public static Settings defaults(Member self) {
      return new Settings(self, Runtime.getRuntime().maxMemory() / 8);
    }
  }

  private static final int LIGHT_BYTES = 8 << 10;

  private final Services services;
  private final QueryEngine queries;
  private final Writer writer;
  private final Jobs jobs = new Jobs();
  private final Sweeper sweeper;
  private final Costs costs;
  private final Departure departure;

  /** The node closes {@code queries} when it is closed. */
  public EngineNode(
      Transport transport, Catalog catalog, Tables tables, QueryEngine queries, Settings settings) {
    Engine engine = settings.self().role() == Member.Role.ENGINE_A ? Engine.A : Engine.B;
    this.queries = queries;
    costs = new Costs(queries.computesElsewhere());
    services =
        new Services(
            engine,
            transport,
            catalog,
            tables,
            new IdSource(catalog),
            new PlanCache(queries, settings.cacheBytes() / 2),
            new StagedViews(tables, settings.cacheBytes() / 2),
            settings.batchAnswers());
    writer = new Writer(services, settings.self().address());
    sweeper =
        new Sweeper(
            transport,
            catalog,
            writer.transactions(),
            jobs,
            writer.pieces().guests(),
            writer.leases());
    departure =
        new Departure(
            services, settings.self(), writer.transactions().writers(), jobs, writer.leases());
    serve(transport, tables);
    new ReadBatches(services, costs).serve(transport, queries.computesElsewhere());
    new WriteBatches(services, jobs, writer, costs).serve(transport);
    if (engine == Engine.B) {
      WitnessService.serve(transport, queries, costs);
      services.batchStart().listen(transport);
    }
    // Proxies report the positions of all that an engine reads.
    catalog.join(settings.self(), () -> Long.MAX_VALUE);
  }

  private void serve(Transport transport, Tables tables) {
    transport.serve(
        EngineProtocol.RUN,
        request -> jobs.start(request, costs.timerFor(request), job -> run(job, request)));
    transport.serve(
        EngineProtocol.DIVISION, _ -> CompletableFuture.completedFuture(Division.SECOND));
    transport.serveBlocking(RanPlans.TAKE, services.profiles()::take);
    transport.serveBlocking(RecentRun.TAKE, wanted -> services.recentRuns().take(wanted, services));
    transport.serve(EngineProtocol.LASTING_WORK, _ -> jobs.countLasting());
    transport.serve(EngineProtocol.FETCH, id -> jobs.fetch(id.request()));
    transport.serve(
        EngineProtocol.PROBE, probe -> CompletableFuture.completedFuture(jobs.progress(probe)));
    transport.serve(
        SequenceProtocol.DRAWING,
        question -> CompletableFuture.completedFuture(jobs.drawing(question)));
    transport.serve(
        EngineProtocol.STATEMENTS,
        _ -> CompletableFuture.completedFuture(costs.statements() - costs.discarded()));
    transport.serve(
        EngineProtocol.DISCARDED,
        _ -> {
          costs.countDiscarded();
          return CompletableFuture.completedFuture(Method.NOTHING);
        });
    transport.serve(
        EngineProtocol.LOCK_WAITS, _ -> CompletableFuture.completedFuture(writer.lockWaits()));
    transport.serveBlocking(EngineProtocol.CANCEL, silently(id -> jobs.cancel(id.request())));
    transport.serve(
        EngineProtocol.STILL_OPEN,
        owners -> CompletableFuture.completedFuture(writer.pieces().stillOpen(owners)));
    transport.serveBlocking(
        Piece.REHEARSE, piece -> !queries.computesElsewhere() && writer.pieces().rehearse(piece));
    GuestBatches guests = writer.pieces().guests();
    transport.serveBlocking(Partnership.RUN, guests::run);
    transport.serveBlocking(Partnership.AWAIT, guests::await);
    transport.serveBlocking(Partnership.END, silently(end -> count(guests.end(end))));
    Transactions transactions = writer.transactions();
    transport.serveBlocking(EngineProtocol.LOCKED_TABLES, _ -> transactions.lockedTables());
    transport.serveBlocking(EngineProtocol.RENEW, transactions::renew);
    transport.serveBriefly(
        EngineProtocol.HAND_OVER,
        to -> {
          writer.leases().returnThoseOf(new SequenceProtocol.Claimant(to.tableId(), to.epoch()));
          return transactions.handOver(to);
        });
    transport.serveBlocking(SequenceProtocol.TO_HOLDER, writer.leases()::serve);
    transport.serveBlocking(
        EngineProtocol.TAKE_OVER,
        silently(table -> transactions.writers().of(table.target(), table.definition())));
    transport.serveBlocking(EngineProtocol.FORWARD, silently(transactions::forwarded));
    transport.serveBriefly(EngineProtocol.RELEASE, silently(transactions::release));
    transport.serve(EngineProtocol.FINISH, this::finish);
    transport.serve(
        Notice.COMMITTED,
        sent -> finish(PendingFinish.CODEC.fromBytes(sent.note()).after(sent.outcome())));
    transport.serveBlocking(
        EngineProtocol.WARM,
        silently(warm -> {
          warm.tables()
              .forEach(table ->
                  tables.warm(table.id(), warm.position(), (Definition.Table) table.definition()));
          transactions.writers().expectTables();
        }));
    IndexService.serve(transport, tables);
    transport.serveBlocking(
        EngineProtocol.HISTORY,
        of -> new EngineProtocol.History(tables.history(of.tableId(), of.position())));
  }

  private CompletableFuture<Method.Nothing> finish(EngineProtocol.Finish finish) {
    Transactions transactions = writer.transactions();
    transactions.expectFinish(finish.transaction());
    return CompletableFuture.supplyAsync(
        () -> silently(transactions::finish).apply(finish), EagerThreads::start);
  }

  private static <Q> Function<Q, Method.Nothing> silently(Consumer<Q> handler) {
    return request -> {
      handler.accept(request);
      return Method.NOTHING;
    };
  }

  /**
   * Whether it starts with work that has no pause in it, such as compiling. On a network thread,
   * that would make the node seem dead.
   */
  private static boolean startsHeavily(Request.Work work) {
    return switch (work) {
      case Request.Read read -> startsHeavily(read.call());
      case Request.Write write ->
          !(write.input() instanceof Input.Computed) || startsHeavily(write.call());
      case Request.RunPiece run ->
          run.piece().steps().stream().anyMatch(step -> startsHeavily(step.call()));
      case Request.Seal seal -> isLarge(seal.parts());
      case Request.Recall _,
          Request.LockTable _,
          Request.Reclaim _,
          Request.Fold _,
          Request.CheckReads _,
          Request.TakeGate _ ->
          true;
    };
  }

  private static boolean startsHeavily(Call call) {
    for (Call.Table table : call.tables()) {
      if (table.cachedPart() != 0 || isLarge(table.parts())) {
        return true;
      }
    }
    return call.text() != null || call.parameters().length > LIGHT_BYTES;
  }

  private static boolean isLarge(List<StagedPart> parts) {
    int bytes = 0;
    for (StagedPart part : parts) {
      bytes += part.change().length;
      if (bytes > LIGHT_BYTES
          || (part.kind() != StagedPart.Kind.ROWS && part.kind() != StagedPart.Kind.LOCKS)) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<Reply> run(Job job, Request request) {
    Request.Work work = request.work();
    if (startsHeavily(work)) {
      EagerThreads.giveWay();
    }
    if (queries.computesElsewhere()
        || (work instanceof Request.Read read && read.purpose() == Request.Purpose.SAMPLE)) {
      job.noteUntimedWork();
    }
    return switch (work) {
      case Request.Read(Call call, Request.Purpose purpose, var _)
          when purpose == Request.Purpose.EXPLAIN ->
          CompletableFuture.completedFuture(
              new Reply.Rows(
                  EngineProtocol.IndexUses.CODEC.toBytes(
                      IndexTrial.of(new Execution(services, job, call))),
                  1,
                  false));
      case Request.Read(Call call, Request.Purpose purpose, var _)
          when purpose == Request.Purpose.EXPLAIN_BATCH ->
          CompletableFuture.completedFuture(
              new Reply.Rows(
                  BatchProtocol.Choice.CODEC.toBytes(
                      BatchRouting.explain(new Execution(services, job, call))),
                  1,
                  false));
      case Request.Read(Call call, Request.Purpose purpose, var recomputations)
          when purpose == Request.Purpose.SAMPLE ->
          costs
              .sample(() ->
                  job.memory()
                      .computing(
                          () -> Preview.of(new Execution(services, job, call), recomputations)))
              .thenApply(sample -> new Reply.Rows(Sample.CODEC.toBytes(sample), 1, false));
      case Request.Read(Call call, Request.Purpose _, var _)
          when call.retrace() instanceof Retrace.Now wanted -> {
        Retrace.Tally tally = RetracedStep.of(new Execution(services, job, call), wanted);
        yield CompletableFuture.completedFuture(
            new Reply.Rows(Retrace.Tally.CODEC.toBytes(tally), 1, false));
      }
      case Request.Read(Call call, Request.Purpose _, var _) when call.isEarly() ->
          CompletableFuture.completedFuture(readEarly(new Execution(services, job, call)));
      case Request.Read(Call call, Request.Purpose purpose, var _) -> {
        if (purpose == Request.Purpose.CLIENT) {
          costs.countStatement();
        }
        yield CompletableFuture.completedFuture(read(new Execution(services, job, call)));
      }
      case KeyedWrite write ->
          writer
              .write(job, write, new Execution(services, job, write.call()))
              .thenApply(this::countedIfAnswer);
      case SnapshotWrite write -> {
        Execution execution = new Execution(services, job, write.call());
        if (!(write.input() instanceof Draft)) {
          costs.countStatement();
        }
        yield writer.write(job, write, execution);
      }
      case Request.RunPiece run ->
          writer.pieces().run(job, request).thenApply(reply -> counted(run.piece(), reply));
      case Request.Recall recall ->
          CompletableFuture.completedFuture(
              writer.recall(recall, new Execution(services, job, recall.call())));
      case Request.LockTable lock -> CompletableFuture.completedFuture(writer.lockTable(job, lock));
      case Request.Reclaim reclaim ->
          CompletableFuture.completedFuture(writer.reclaim(job, reclaim));
      case Request.CheckReads check ->
          CompletableFuture.completedFuture(ReadValidation.run(services.tables(), job, check));
      case Request.TakeGate gate -> CompletableFuture.completedFuture(writer.takeGate(job, gate));
      case Request.Fold fold -> CompletableFuture.completedFuture(writer.fold(job, fold));
      case Request.Seal seal -> CompletableFuture.completedFuture(writer.seal(job, seal));
    };
  }

  private Reply counted(Piece piece, Reply reply) {
    count(
        switch (reply) {
          case Reply.Written _ -> piece.steps().stream().filter(step -> !step.atPartner()).count();
          case Reply.Ran ran ->
              piece.steps().stream()
                  .limit(ran.answers().size() + 1L)
                  .filter(step -> !step.atPartner())
                  .count();
          default -> 0;
        });
    return reply;
  }

  private void count(long statements) {
    for (int i = 0; i < statements; i++) {
      costs.countStatement();
    }
  }

  /** Any other early write is sent again, and counted then. */
  private Reply countedIfAnswer(Reply reply) {
    if (reply instanceof Reply.Written) {
      costs.countStatement();
    }
    return reply;
  }

  private Reply readEarly(Execution execution) {
    Reply.Rows rows = read(execution);
    if (rows.more()) {
      throw AgainException.overtaken();
    }
    long[] versions = execution.versionsRead();
    costs.countRead(true);
    return new Reply.Early(versions, rows);
  }

  private Reply.Rows read(Execution execution) {
    execution.loadTables();
    PlannedQuery query =
        switch (execution.statement().program()) {
          case Program.Read<PlannedQuery> read -> read.query();
          case Program.Write<PlannedQuery> write -> write.changes();
        };
    return execution.answer(BatchRouting.open(execution, query), query.types());
  }

  /** Hands its work over, and returns once closing it would fail no statement and lose no lock. */
  public void leave(Consumer<String> waitingFor) {
    departure.run(waitingFor);
  }

  public Costs costs() {
    return costs;
  }

  @Override
  public void close() {
    sweeper.close();
    jobs.abandonAll();
    costs.close();
    queries.close();
  }
}
