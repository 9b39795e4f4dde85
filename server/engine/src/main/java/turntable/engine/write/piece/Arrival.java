package turntable.engine.write.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import turntable.engine.run.Execution;
import turntable.engine.run.Job;
import turntable.engine.run.PlannedQuery;
import turntable.engine.write.table.TableWriter;
import turntable.engine.write.table.TableWriters;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.sql.plan.Program;

/** A piece, from its arrival to its reply. One thread has it at a time. */
final class Arrival {
  /** Each wait is for a lock further on, so only a piece that keeps losing its turn gets here. */
  private static final int MAX_WAITS = 16;

  private final Job job;
  private final Request.RunPiece request;
  private final List<TableWriter> writers = new ArrayList<>();
  private final List<Execution> steps = new ArrayList<>();
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();
  private final List<Need> waitedFor = new ArrayList<>(0);
  private boolean foretold;

  /** Does on the request's own thread all that needs no lock. */
  Arrival(Job job, Request.RunPiece request, Workshop shop) {
    this.job = job;
    this.request = request;
    for (Piece.Step step : piece().steps()) {
      steps.add(new Execution(shop.services(), job, step.call()));
    }
    TableWriters open = shop.transactions().writers();
    for (Piece.Table table : piece().tables()) {
      writers.add(
          table.definition() == null
              ? open.ifOpen(table.target())
              : open.of(table.target(), table.definition()));
    }
  }

  Job job() {
    return job;
  }

  Request.RunPiece request() {
    return request;
  }

  Piece piece() {
    return request.piece();
  }

  /** One for each of the piece's tables. */
  List<TableWriter> writers() {
    return writers;
  }

  /** The lowest id among the tables that its steps write or lock. */
  long lowestTarget() {
    long lowest = Long.MAX_VALUE;
    for (Execution step : steps) {
      if (step.statement().program() instanceof Program.Write<PlannedQuery> write) {
        lowest = Math.min(lowest, step.relation(write.target()).id());
      }
    }
    return lowest;
  }

  Execution step(int index) {
    return steps.get(index);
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

  /**
   * The locks to queue for, so that the next run gets further than the last. They are in the
   * client's order, so holding one while waiting for the next makes no deadlock that PostgreSQL
   * lacks. Empty if it has waited too often.
   */
  List<Need> pathPast(Verdict.Blocked blocked) {
    if (waitedFor.size() == MAX_WAITS) {
      return List.of();
    }
    waitedFor.add(blocked.needs().getLast());
    return blocked.needs().stream().filter(waitedFor::contains).distinct().toList();
  }
}
