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
import turntable.engineapi.Values;
import turntable.sql.plan.Program;

/** A piece, from its arrival to its reply. One thread has it at a time. */
final class Arrival {
  /** Each wait is for a lock further on, so only a piece that keeps losing its turn gets here. */
  private static final int MAX_WAITS = 16;

  private final Job job;
  private final Request request;
  private final Request.RunPiece work;
  private final boolean atPartner;
  private final @Nullable Request forPartner;
  private final Map<Long, TableWriter> writers = new HashMap<>(8);
  private final List<@Nullable Execution> steps = new ArrayList<>();
  private final List<@Nullable List<@Nullable Object>> starts = new ArrayList<>();
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();

  /** When it first met each lock that it has waited for. */
  private final Map<Need, Long> waitedFor = new HashMap<>(0);

  /** Its place in its lane, which it keeps while it waits. */
  long number;

  /** Whether it has met a lock before its partner ran it, which may yet find an earlier error. */
  boolean unheard;

  /** Whether its partner must run it before it waits again. */
  boolean mustBeHeard;

  /** Whether its row came too late once it had asked its partner ahead. It does not try again. */
  boolean askedInVain;

  /** The last that ran to its end, which may still hold when its batch runs again. */
  @Nullable PieceRun lastRun;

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
      byte[] start = step.flow() == null ? null : step.flow().start();
      starts.add(start == null ? null : Values.decode(start));
    }
    for (Piece.Table table : piece().tables()) {
      if (isHere(table.atPartner())) {
        writers.put(table.id(), writerOf.apply(table));
      }
    }
    this.forPartner = atPartner || piece().partner() == null ? null : withoutOwnCalls();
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

  /** Of the variables that a step sets, those that a later one of its call may read there. */
  List<Integer> readAtPartner(int index, List<Integer> set) {
    Flow setter = requireNonNull(piece().steps().get(index).flow());
    List<Flow> readers = new ArrayList<>(2);
    for (Piece.Step step : piece().steps().subList(index + 1, steps.size())) {
      Flow flow = step.flow();
      if (flow != null && flow.start() != null) {
        break;
      }
      if (flow != null && step.atPartner()) {
        readers.add(flow);
      }
    }
    List<Integer> read = new ArrayList<>(0);
    for (Integer variable : set) {
      for (Flow flow : readers) {
        // A stage reads the rows that its triggers have set, and none of another write's stages.
        if (CallState.reads(flow, variable)
            || (flow.stage() != null
                && (setter.stage() == null || CallState.assigns(setter, variable)))) {
          read.add(variable);
          break;
        }
      }
    }
    return read;
  }

  /** The values with which a step starts a call, or null. Every run gets the same objects. */
  @Nullable List<@Nullable Object> startOf(int index) {
    return starts.get(index);
  }

  Request requestForPartner() {
    return requireNonNull(forPartner);
  }

  /** The partner has no use for the calls of the leader's steps, which are most of the bytes. */
  private Request withoutOwnCalls() {
    Piece whole = piece();
    List<Piece.Step> theirs =
        whole.steps().stream()
            .map(step -> step.atPartner() ? step : step.with(step.call().withoutValues()))
            .toList();
    return new Request(
        request.id(),
        request.owner(),
        request.caller(),
        new Request.RunPiece(work.id(), whole.with(theirs), work.lostItsTurn()),
        request.terms(),
        request.patienceNanos());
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
