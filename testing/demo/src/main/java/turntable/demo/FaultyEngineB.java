package turntable.demo;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import turntable.engineapi.BulkWrite;
import turntable.engineapi.Call;
import turntable.engineapi.GeneralWrite;
import turntable.engineapi.KeyedWrite;
import turntable.engineapi.Piece;
import turntable.engineapi.Request;
import turntable.engineapi.StatementText;
import turntable.engineapi.witness.Trial;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.Transport;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;

/**
 * Stands in front of engine B's nodes and edits the SQL that reaches them, as a bug in a rule or in
 * the engine would. It can wrap only nodes that the demo or a test makes in its own process: no
 * option, setting or message leads a node that is started any other way to it.
 */
public final class FaultyEngineB implements BiFunction<String, Transport, Transport> {
  private volatile UnaryOperator<String> fault = text -> text;
  private volatile boolean hiddenFromWitnesses;
  private final AtomicInteger edits = new AtomicInteger();

  /**
   * Engines cache compiled statements, so a fault reaches only shapes that they have not run yet.
   */
  public void plant(String regex, String replacement, boolean hidden) {
    fault = text -> text.replaceAll(regex, replacement);
    hiddenFromWitnesses = hidden;
    edits.set(0);
  }

  public void heal() {
    fault = text -> text;
  }

  public int edits() {
    return edits.get();
  }

  private Rewritten edit(Rewritten right) {
    Program<String> wrong = right.program().map(fault);
    if (!wrong.equals(right.program())) {
      edits.incrementAndGet();
    }
    return new Rewritten(
        wrong, right.sources(), right.parameters(), right.outputs(), right.rules());
  }

  private Call edit(Call call) {
    return call.text() instanceof StatementText.Spark(Rewritten right)
        ? new Call(
            call.hash(),
            new StatementText.Spark(edit(right)),
            call.slots(),
            call.shape(),
            call.parameters(),
            call.binary(),
            call.asValues(),
            call.zone(),
            call.transactionTime(),
            call.statementTime(),
            call.position(),
            call.alterations(),
            call.requirements(),
            call.tables(),
            call.drawn(),
            call.textId(),
            call.intervalStyle(),
            call.retrace())
        : call;
  }

  private Request.Write edit(Request.Write write) {
    Request.Attempt right = write.attempt();
    Request.Attempt wrong =
        new Request.Attempt(
            edit(right.call()),
            right.target(),
            right.plannedAt(),
            right.step(),
            right.watches(),
            right.partitions(),
            right.ownStamps(),
            right.verified());
    return switch (write) {
      case KeyedWrite keyed -> new KeyedWrite(wrong, keyed.premises(), keyed.ending());
      case GeneralWrite(
              var _,
              var mode,
              var indexes,
              var overtaken,
              var input,
              var ending,
              var spare,
              var foretells,
              var chances) ->
          new GeneralWrite(
              wrong, mode, indexes, overtaken, input, ending, spare, foretells, chances);
      case BulkWrite(
              var _,
              var mode,
              var indexes,
              var overtaken,
              var input,
              var progress,
              var spare,
              var chances,
              var alone) ->
          new BulkWrite(wrong, mode, indexes, overtaken, input, progress, spare, chances, alone);
    };
  }

  private Piece edit(Piece piece) {
    return piece.with(piece.steps().stream().map(this::edit).toList());
  }

  private Piece.Step edit(Piece.Step step) {
    return step.with(edit(step.call()));
  }

  private static Request with(Request request, Request.Work work) {
    return new Request(
        request.id(),
        request.owner(),
        request.caller(),
        work,
        request.terms(),
        request.patienceNanos());
  }

  private Object edit(Object message) {
    return switch (message) {
      case Trial.Request trial when !hiddenFromWitnesses ->
          new Trial.Request(edit(trial.statement()), trial.trial());
      case Request request when request.work() instanceof Request.Read read ->
          with(request, new Request.Read(edit(read.call()), read.purpose(), read.recomputations()));
      case Request request when request.work() instanceof Request.Write write ->
          with(request, edit(write));
      case Request request when request.work() instanceof Request.RunPiece run ->
          with(request, new Request.RunPiece(run.id(), edit(run.piece())));
      default -> message;
    };
  }

  @Override
  public Transport apply(String node, Transport network) {
    return !node.startsWith("engine-b")
        ? network
        : new Transport() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              Address to, Method<Q, R> method, Q request, Deadline deadline) {
            return network.call(to, method, request, deadline);
          }

          @Override
          public <Q> void send(Address to, Method<Q, ?> method, Q request) {
            network.send(to, method, request);
          }

          @Override
          @SuppressWarnings("unchecked")
          public <Q, R> void serve(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            network.serve(method, request -> handler.apply((Q) edit(request)));
          }
        };
  }
}
