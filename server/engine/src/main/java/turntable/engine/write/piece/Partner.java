package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Outcome;
import turntable.engine.run.AgainException;
import turntable.engineapi.Partnership;
import turntable.engineapi.Partnership.Account;
import turntable.engineapi.Partnership.Influence;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Method;
import turntable.net.RpcException;
import turntable.net.TimeLimits;
import turntable.net.Transport;

/**
 * The other writer of a batch, as its leader sees it. Most batches have none, and this does
 * nothing.
 */
final class Partner {
  private record SentTurn(
      List<Arrival> pieces,
      List<Partnership.Entry> entries,
      CompletableFuture<Partnership.Accounts> answer) {}

  private final Transport transport;
  private final @Nullable Address address;
  private final long batch;

  /** What it was told of each piece in the last turn, and what it answered. */
  private final Map<Arrival, Influence> told = new HashMap<>(0);

  private final Map<Arrival, Account> accounts = new HashMap<>(0);
  private final AtomicBoolean open = new AtomicBoolean();

  private Line line = new Line(0, null);
  private boolean inTheWay;
  private @Nullable SentTurn underWay;

  Partner(Transport transport, @Nullable Address address, long batch) {
    this.transport = transport;
    this.address = address;
    this.batch = batch;
  }

  @Nullable Address address() {
    return address;
  }

  boolean exists() {
    return address != null;
  }

  void follow(Line earlier) {
    line = earlier;
  }

  Line line() {
    return line;
  }

  /** Whether the next batch must wait until this one's locks are free. */
  boolean mustPause() {
    return exists() && (line.id() == 0 || inTheWay);
  }

  Account accountOf(Arrival piece) {
    return accounts.getOrDefault(piece, Counterpart.UNHEARD);
  }

  Partnership.Seal sealOf(Arrival piece) {
    return exists() ? requireNonNull(accountOf(piece).seal()) : Partnership.Seal.NONE;
  }

  /** True if there is none. */
  boolean hasHeardOf(Arrival piece) {
    return !exists() || told.containsKey(piece);
  }

  boolean hasNewsFrom(PieceRun run) {
    Influence last = told.get(run.arrival());
    return exists() && (last == null || !last.isSameAs(run.influence()));
  }

  /** False for a run that is older than the partner's last account of its piece. */
  @SuppressWarnings("ReferenceEquality")
  boolean isKnownTo(PieceRun run) {
    return run.theirs() == accountOf(run.arrival());
  }

  /** Whether its last turn had pieces that have dropped out since. */
  boolean hasOthersThan(List<PieceRun> runs) {
    return told.size() > runs.size() && !runs.isEmpty();
  }

  /** Returns whether the partner has run the batch again. */
  boolean takeTurn(List<PieceRun> runs, boolean draws, Loan loan) {
    finishTurn();
    return hear(send(runs, draws, loan));
  }

  /**
   * Lets the partner work on the runs so far while the leader makes the rest, unless it is still at
   * its last turn. Call {@link #finishTurn} before anything else is asked about it.
   */
  void startTurnIfIdle(List<PieceRun> runs, Loan loan) {
    if (underWay == null || underWay.answer().isDone()) {
      finishTurn();
      underWay = send(runs, false, loan);
    }
  }

  void finishTurn() {
    SentTurn turn = underWay;
    underWay = null;
    if (turn != null) {
      var _ = hear(turn);
    }
  }

  private SentTurn send(List<PieceRun> runs, boolean draws, Loan loan) {
    List<Partnership.Entry> entries = new ArrayList<>(runs.size());
    for (PieceRun run : runs) {
      Arrival piece = run.arrival();
      Request request = told.containsKey(piece) ? null : piece.requestForPartner();
      entries.add(new Partnership.Entry(piece.request().id(), request, run.influence()));
    }
    Partnership.Turn turn =
        new Partnership.Turn(
            batch, entries, draws, loan.hasDrawn(), loan.lenders(), line.id(), line.lastSent());
    return new SentTurn(
        runs.stream().map(PieceRun::arrival).toList(),
        entries,
        start(Partnership.RUN, turn, TimeLimits.SILENCE));
  }

  private boolean hear(SentTurn turn) {
    Partnership.Accounts answer = answerTo(turn.answer());
    inTheWay = answer.inTheWay();
    if (answer.refusal() != null) {
      line.noteBroken();
      throw new AgainException(answer.refusal());
    }
    told.clear();
    for (int i = 0; i < turn.pieces().size(); i++) {
      Arrival piece = turn.pieces().get(i);
      piece.unheard = false;
      told.put(piece, turn.entries().get(i).leaders());
      accounts.put(piece, answer.list().get(i));
    }
    return answer.ranAgain();
  }

  /** Whether any of its runs rests on guessed values that it must draw first. */
  boolean hasGuessed(List<PieceRun> runs) {
    return exists()
        && runs.stream()
            .anyMatch(run -> run.hasAnswers() && accountOf(run.arrival()).seal() == null);
  }

  void await(Need.AtPartner need, Arrival piece, boolean holdsOthers, long seniorityNanos) {
    Request waiter = piece.request().withPatience(piece.job().patienceNanos());
    Partnership.Lock lock =
        new Partnership.Lock(0, need.tableId(), need.key().array(), need.mode());
    Reply.Why why =
        answerTo(
                start(
                    Partnership.AWAIT,
                    new Partnership.Await(batch, waiter, lock, holdsOthers, seniorityNanos),
                    Partnership.LONGEST_WAIT.plus(TimeLimits.SILENCE)))
            .refusal();
    if (why != null) {
      throw new AgainException(why);
    }
  }

  private <Q, R> CompletableFuture<R> start(Method<Q, R> method, Q message, Duration patience) {
    open.set(true);
    return transport.call(requireNonNull(address), method, message, Deadline.after(patience));
  }

  /** If it fails, the pieces go statement by statement, where their proxies find a stand-in. */
  private <R> R answerTo(CompletableFuture<R> call) {
    try {
      return Transport.await(call);
    } catch (RpcException _) {
      dismiss();
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
  }

  /** Tells it the outcomes. The result is done once its locks are free. */
  CompletableFuture<?> end(Map<Arrival, CompletableFuture<Outcome>> outcomes, boolean inDoubt) {
    List<Partnership.Made> made = new ArrayList<>();
    outcomes.forEach((piece, outcome) -> {
      if (outcome.join() instanceof Outcome.Committed(long position, long[] versions)) {
        int first = versions.length - sealOf(piece).parts().size();
        made.add(
            new Partnership.Made(
                piece.request().id(),
                position,
                Arrays.copyOfRange(versions, first, versions.length)));
      }
    });
    return tellEnd(made, inDoubt, outcomes.isEmpty() && !inDoubt);
  }

  /** For a batch that commits nothing. It does not block, and any thread may call it. */
  void dismiss() {
    var _ = tellEnd(List.of(), false, true);
  }

  /** If the message is lost, the partner soon frees its locks as after a failure. */
  private CompletableFuture<?> tellEnd(
      List<Partnership.Made> made, boolean inDoubt, boolean unsent) {
    return open.getAndSet(false)
        ? transport.call(
            requireNonNull(address),
            Partnership.END,
            new Partnership.End(batch, made, inDoubt, unsent),
            Deadline.after(TimeLimits.SILENCE))
        : CompletableFuture.completedFuture(null);
  }
}
