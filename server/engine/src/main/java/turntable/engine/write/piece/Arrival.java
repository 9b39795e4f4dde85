package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.CommitId;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.Services;
import turntable.engine.write.lock.Places;
import turntable.engine.write.lock.Waiting;
import turntable.engine.write.table.TableWriter;
import turntable.engineapi.Flow;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.SequenceProtocol.Claimant;
import turntable.sql.plan.Program;

/** A piece, from its arrival to its reply. One thread has it at a time. */
final class Arrival {
  /** Each wait is for a lock further on, so only a piece that keeps losing its turn gets here. */
  private static final int MAX_WAITS = 16;

  private final Job job;
  private final Request request;
  private final Request.RunPiece work;
  private final boolean atPartner;
  private final Map<Long, TableWriter> writers = new HashMap<>(8);
  private final List<@Nullable Execution> steps = new ArrayList<>();
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();

  /** When it first met each lock that it has waited for. */
  private final Map<Need, Long> waitedFor = new HashMap<>(0);

  /** Its place in its lane, which it keeps while it waits. */
  long number;

  private final @Nullable StepMemo[] memos;
  private int waits;
  private boolean foretold;

  /** Does all that needs no lock. {@code atPartner} says which of its two writers this node is. */
  Arrival(Job job, Request request, PieceContext context, boolean atPartner) {
    this(
        job,
        request,
        context.services(),
        atPartner,
        context.opening(((Request.RunPiece) request.work()).piece(), atPartner));
  }

  Arrival(
      Job job,
      Request request,
      Services services,
      boolean atPartner,
      Function<Piece.Table, TableWriter> writerOf) {
    this.job = job;
    this.request = request;
    this.work = (Request.RunPiece) request.work();
    this.atPartner = atPartner;
    this.memos = new StepMemo[piece().steps().size()];

    for (Piece.Step step : piece().steps()) {
      steps.add(isHere(step.atPartner()) ? new Execution(services, job, step.call()) : null);
    }
    for (Piece.Table table : piece().tables()) {
      if (isHere(table.atPartner())) {
        writers.put(table.id(), writerOf.apply(table));
      }
    }
  }

  Job job() {
    return job;
  }

  Request request() {
    return request;
  }

  CommitId id() {
    return work.id();
  }

  boolean hasLostItsTurn() {
    return work.lostItsTurn();
  }

  /** Whether it has a claim to an earlier place in a queue than the other. */
  boolean mayPass(Arrival other) {
    return hasLostItsTurn()
        && Waiting.isSurelyOlder(job.patienceNanos(), other.job.patienceNanos());
  }

  Piece piece() {
    return work.piece();
  }

  boolean isHere(boolean ofPartner) {
    return ofPartner == atPartner;
  }

  /** The places that it may have had in the queues of its tables' last writers. */
  void forEachPlaces(ObjIntConsumer<Places> action) {
    writers
        .values()
        .forEach(writer -> action.accept(writer.locks().places(), job.terms().session()));
  }

  boolean has(long tableId) {
    return writers.containsKey(tableId);
  }

  TableWriter writer(long tableId) {
    return requireNonNull(writers.get(tableId));
  }

  /** The lowest id among the tables that its steps here write or lock. */
  long lowestTarget() {
    long lowest = Long.MAX_VALUE;
    for (Execution step : steps) {
      if (step != null && step.statement().program() instanceof Program.Write<PlannedQuery> write) {
        lowest = Math.min(lowest, step.relation(write.target()).id());
      }
    }
    return lowest;
  }

  /** The lowest id among the other writer's tables, or zero. */
  long lowestAtPartner() {
    for (Piece.Table table : piece().tables()) {
      if (table.atPartner()) {
        return table.id();
      }
    }
    return 0;
  }

  /** Whether it has several tables here, of which its proxy has not lately written all. */
  boolean mayFetchUnderLock() {
    return writers.size() > 1 && piece().tables().getFirst().definition() != null;
  }

  /** The table for which a step draws from a sequence. */
  Claimant claimantAt(int index) {
    Execution step = step(index);
    Piece.Table table =
        step.statement().program() instanceof Program.Write<?> write
            ? piece().table(step.relation(write.target()).id())
            : piece().tables().getFirst();
    return Claimant.of(table.target());
  }

  Execution step(int index) {
    return requireNonNull(steps.get(index));
  }

  /** Of the last time that the step was computed. */
  @Nullable StepMemo memo(int index) {
    return memos[index];
  }

  void keep(int index, StepMemo memo) {
    memos[index] = memo;
  }

  boolean isAtPartner() {
    return atPartner;
  }

  /** Whether a step at the partner may read a variable that this one sets. */
  boolean isReadAtPartner(int variable, Flow setter) {
    for (Piece.Step step : piece().steps()) {
      Flow flow = step.flow();
      // A stage reads the rows that its triggers have set, and none of another write's stages.
      if (step.atPartner()
          && flow != null
          && (CallState.reads(flow, variable)
              || (flow.stage() != null
                  && (setter.stage() == null || CallState.assigns(setter, variable))))) {
        return true;
      }
    }
    return false;
  }

  CompletableFuture<Reply> reply() {
    return reply;
  }

  void sendBack(Reply.Why why) {
    reply.complete(new Reply.Again(why));
  }

  /** Whether its proxy must hear of these answers before they commit. It then counts as told. */
  boolean mustForetell(Reply.Ran answers) {
    foretold |= !answers.areUsual();
    return foretold;
  }

  /** How often it has had to wait, this time included. */
  int waits() {
    return waits;
  }

  /**
   * The locks to queue for, so that the next run gets past the last of these. They are in the
   * client's order, so holding one while waiting for the next makes no deadlock that PostgreSQL
   * lacks. Empty if it has waited too often.
   */
  List<Need> pathPast(List<Need> needs) {
    if (waits == MAX_WAITS) {
      return List.of();
    }
    waits++;
    waitedFor.putIfAbsent(needs.getLast(), System.nanoTime());
    return needs.stream().filter(waitedFor::containsKey).distinct().toList();
  }

  /** For a lock of its path. */
  long waitingSince(Need need) {
    return requireNonNull(waitedFor.get(need));
  }
}
