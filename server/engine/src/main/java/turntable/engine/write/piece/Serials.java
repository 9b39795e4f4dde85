package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.api.SequenceState;
import turntable.engine.run.AgainException;
import turntable.engine.run.Services;
import turntable.engine.sequence.SequenceLeases;
import turntable.engine.sequence.Taken;
import turntable.engineapi.Piece;
import turntable.engineapi.Reply;
import turntable.engineapi.SequenceClient;
import turntable.engineapi.SequenceProtocol.Claimant;
import turntable.net.Transport;
import turntable.sql.type.SequenceRef;

/**
 * The sequence values of one batch. Its pieces run on guessed values. It then draws exactly as many
 * as they used, while it still has their locks, and runs again if the guess was wrong. So values
 * follow the order of every locked row, and a piece that fails before its draw leaves no gap.
 *
 * <p>Under the sequence's lease a draw takes no trip, and the values of a piece whose commit is
 * rejected go to the next.
 */
final class Serials {
  /** More values than other nodes draw between two batches. */
  private static final long FAR = 1 << 20;

  private static final class Supply {
    final SequenceRef sequence;
    final Claimant claimant;
    final List<SequenceRef.Drawn> drawn = new ArrayList<>(1);
    final List<Taken> draws = new ArrayList<>(1);
    int drawnCount;
    int used;
    int usedAtMark;

    /** How many of the drawn values a client may have been shown. */
    final AtomicInteger kept = new AtomicInteger();

    /** What commits require, as of the first draw. */
    volatile List<EntryChange> requirements = List.of();

    /** Where the guesses go on from. Null if another transaction has the sequence. */
    @Nullable SequenceState state;

    Supply(SequenceRef sequence, Claimant claimant) {
      this.sequence = sequence;
      this.claimant = claimant;
    }

    int undrawn() {
      return state == null ? 0 : used - drawnCount;
    }

    boolean isAsGuessed(Taken taken) {
      return taken.reply() instanceof SequenceReply.Done done
          && done.drawn() == undrawn()
          && done.state().equals(requireNonNull(state).after(undrawn()));
    }
  }

  /** How many of a sequence's values the batch has used by the end of one piece. */
  record Mark(long sequenceId, int used) {}

  private final SequenceLeases leases;
  private final Map<Long, Supply> supplies = new ConcurrentHashMap<>(2);

  /** Of the tables of the pieces that have used values. */
  private final Set<Claimant> routes = new HashSet<>(4);

  private boolean guessesFar;
  private boolean knownWrong;
  private CompletableFuture<?> underWay = CompletableFuture.completedFuture(null);

  /** Until it is done, statements leave the sequences to this batch. */
  private CompletableFuture<Void> precedence = CompletableFuture.completedFuture(null);

  Serials(PieceContext context) {
    this.leases = context.leases();
  }

  /** For a batch that draws only after all its runs, if these are many. */
  void claimPrecedence(int pieces) {
    if (pieces > SlicedBatch.SLICE && supplies.isEmpty() && precedence.isDone()) {
      precedence = new CompletableFuture<>();
    }
  }

  SequenceRef.Drawn take(SequenceRef sequence, int count, Supplier<Claimant> claimant) {
    if (sequence.cache() != 1) {
      // The values that a session has in hand are at its proxy.
      throw AgainException.stepByStep();
    }
    Supply supply = supplies.computeIfAbsent(sequence.id(), _ -> open(sequence, claimant.get()));
    SequenceRef.Drawn values = next(supply, count);
    supply.used += values.count();
    return values;
  }

  private Supply open(SequenceRef sequence, Claimant claimant) {
    Supply supply = new Supply(sequence, claimant);
    if (!precedence.isDone()) {
      leases.putFirst(sequence.id(), precedence);
    }
    SequenceReply.Done guess = leases.guess(sequence.id());
    if (guess == null) {
      takeIn(supply, draw(supply, 0, List.of()));
    } else {
      supply.state = guess.state();
    }
    return supply;
  }

  private SequenceRef.Drawn next(Supply supply, int count) {
    int skipped = supply.used;
    for (SequenceRef.Drawn values : supply.drawn) {
      if (skipped < values.count()) {
        return values.after(skipped).upTo(count);
      }
      skipped -= values.count();
    }
    SequenceState state = supply.state;
    if (state == null || state.available((long) skipped + count) < (long) skipped + count) {
      leases.forgetGuess(supply.sequence.id());
      throw new AgainException(Reply.Why.WOULD_WAIT);
    }
    SequenceState after = state.after((long) skipped + count);
    return endingAt(
        guessesFar
            ? after.after(Math.min(after.available(FAR), state.available(2 * FAR) / 2))
            : after,
        count);
  }

  private static SequenceRef.Drawn endingAt(SequenceState state, int count) {
    return new SequenceRef.Drawn(
        state.last() - (count - 1) * state.increment(), state.increment(), count);
  }

  /** Before each run of the whole batch. */
  void rewind() {
    guessesFar = false;
    knownWrong = false;
    routes.clear();
    supplies.values().forEach(supply -> supply.used = 0);
  }

  /** Before each piece. */
  void mark() {
    knownWrong |= guessesFar;
    guessesFar = false;
    supplies.values().forEach(supply -> supply.usedAtMark = supply.used);
  }

  boolean isGuess(Object value) {
    return value instanceof Long number
        && supplies.values().stream()
            .anyMatch(supply -> {
              SequenceState state = supply.state;
              if (state == null || supply.used <= supply.drawnCount) {
                return false;
              }
              long first = state.after(1).last();
              long last = state.after(supply.used - supply.drawnCount).last();
              return number >= Math.min(first, last) && number <= Math.max(first, last);
            });
  }

  boolean uses(long sequenceId) {
    return supplies.containsKey(sequenceId);
  }

  /** Whether it has values to draw before it commits. */
  boolean hasGuessed() {
    return supplies.values().stream().anyMatch(supply -> supply.used > supply.drawnCount);
  }

  boolean hasGuessedSinceMark() {
    return supplies.values().stream()
        .anyMatch(supply -> supply.used > Math.max(supply.usedAtMark, supply.drawnCount));
  }

  /** For the sequences that this piece, the last to run, has used. */
  List<Mark> marksOf(Piece piece) {
    List<Mark> marks = new ArrayList<>(supplies.size());
    supplies.forEach((id, supply) -> {
      if (supply.used > supply.usedAtMark) {
        marks.add(new Mark(id, supply.used));
      }
    });
    if (!marks.isEmpty()) {
      for (Piece.Table table : piece.tables()) {
        routes.add(new Claimant(table.id(), table.target().head().route().epoch()));
      }
    }
    return marks;
  }

  private boolean isAdmitted() {
    return supplies.values().stream()
        .allMatch(supply -> supply.undrawn() <= 0 || leases.admits(supply.sequence.id(), routes));
  }

  /** For a run whose answers may reach its client. Any thread may call it. */
  void keep(PieceRun run) {
    for (Mark mark : run.marks()) {
      requireNonNull(supplies.get(mark.sequenceId())).kept.accumulateAndGet(mark.used(), Math::max);
    }
  }

  /** Once no further run will be kept, gives back the values after the last that was. */
  void end() {
    precedence.complete(null);
    var _ = underWay.whenComplete((_, _) -> giveBackUnkept());
  }

  private void giveBackUnkept() {
    for (Supply supply : supplies.values()) {
      int before = supply.drawnCount;
      for (Taken taken : supply.draws.reversed()) {
        int count = ((SequenceReply.Done) taken.reply()).drawn();
        before -= count;
        taken.keeper().accept(Math.clamp(supply.kept.get() - before, 0, count));
      }
    }
  }

  /** The result takes back all that has been taken since. */
  Runnable checkpoint() {
    Map<Supply, Integer> used = new HashMap<>(2);
    supplies.values().forEach(supply -> used.put(supply, supply.used));
    return () -> supplies.values().forEach(supply -> supply.used = used.getOrDefault(supply, 0));
  }

  /** Leaves the last piece's values to the next. */
  void backToMark() {
    guessesFar = false;
    supplies.values().forEach(supply -> supply.used = supply.usedAtMark);
  }

  /** For another run of the last piece, on values that are surely wrong but that no row has. */
  void guessFar() {
    backToMark();
    guessesFar = true;
  }

  /** Learns where the sequences stand, and draws nothing. */
  void catchUp() {
    knownWrong = true;
    supplies.values().forEach(supply -> takeIn(supply, draw(supply, 0, List.of())));
  }

  /**
   * Returns whether another has drawn here since the guesses began. They are then all taken back,
   * and the next go on from where the sequences stand now.
   */
  boolean guessAnew() {
    boolean moved = false;
    for (Supply supply : supplies.values()) {
      SequenceReply.Done now = supply.state != null ? leases.guess(supply.sequence.id()) : null;
      if (now != null && !now.state().equals(supply.state)) {
        supply.state = now.state();
        moved = true;
      }
    }
    if (moved) {
      guessesFar = false;
      knownWrong = false;
      supplies.values().forEach(supply -> supply.used = Math.min(supply.used, supply.drawnCount));
    }
    return moved;
  }

  /** Draws the guessed values if they are right and take no trip. Otherwise it draws none. */
  boolean drawIfInHand() {
    if (knownWrong || guessesFar || !isAdmitted()) {
      return false;
    }
    Map<Supply, Taken> all = new LinkedHashMap<>(2);
    for (Supply supply : supplies.values()) {
      if (supply.undrawn() > 0) {
        Taken taken = drawInHand(supply);
        if (taken != null) {
          all.put(supply, taken);
        }
        if (taken == null || !supply.isAsGuessed(taken)) {
          all.values().forEach(each -> each.keeper().accept(0));
          return false;
        }
      }
    }
    all.forEach(this::takeIn);
    return true;
  }

  /** Starts to draw the values that were guessed. The result waits, and tells if all were right. */
  BooleanSupplier drawGuessed(Supplier<List<EntryChange>> premises) {
    if (!isAdmitted()) {
      throw AgainException.overtaken();
    }
    boolean mayBeRight = !knownWrong && !guessesFar;
    List<CompletableFuture<Boolean>> right = new ArrayList<>(2);
    for (Supply supply : supplies.values()) {
      if (supply.undrawn() > 0) {
        Taken taken = drawInHand(supply);
        right.add(
            taken != null
                ? CompletableFuture.completedFuture(takeIn(supply, taken))
                : drawAfar(supply, premises.get()));
      }
    }
    underWay = CompletableFuture.allOf(right.toArray(CompletableFuture[]::new));
    precedence.complete(null);
    return () -> {
      Transport.await(underWay);
      return mayBeRight && right.stream().allMatch(CompletableFuture::join);
    };
  }

  private @Nullable Taken drawInHand(Supply supply) {
    return leases.drawInHand(supply.sequence.id(), supply.undrawn(), supply.claimant);
  }

  private CompletableFuture<Boolean> drawAfar(Supply supply, List<EntryChange> premises) {
    return CompletableFuture.supplyAsync(
        () -> takeIn(supply, draw(supply, supply.undrawn(), premises)), Thread::startVirtualThread);
  }

  private Taken draw(Supply supply, int count, List<EntryChange> premises) {
    return leases.draw(
        SequenceClient.request(supply.sequence, 0, false, new SequenceRequest.Draw(count)),
        premises,
        supply.claimant,
        true,
        Services.catalogDeadline());
  }

  /** Returns whether these are the values that were guessed. */
  private boolean takeIn(Supply supply, Taken taken) {
    if (taken.reply() instanceof SequenceReply.Moved) {
      throw AgainException.overtaken();
    }
    boolean asGuessed = supply.state != null && supply.isAsGuessed(taken);
    supply.state = null;
    if (taken.reply() instanceof SequenceReply.Done done) {
      supply.state = done.state();
      if (done.drawn() > 0) {
        add(supply, done, taken);
      } else {
        taken.keeper().accept(0);
      }
    }
    return asGuessed;
  }

  private static void add(Supply supply, SequenceReply.Done done, Taken taken) {
    long id = supply.sequence.id();
    // An alteration does not wait for a piece. If it comes first, the piece runs again.
    List<EntryChange> required = new ArrayList<>(supply.requirements);
    if (required.isEmpty()) {
      required.add(new EntryChange.RequireUnaltered(id, done.alterations()));
    }
    if (taken.lineage() != 0 && required.size() == 1) {
      required.add(new EntryChange.RequireLineage(id, taken.lineage()));
    }
    supply.requirements = required;
    SequenceRef.Drawn values = endingAt(done.state(), done.drawn());
    boolean follows = !supply.drawn.isEmpty() && supply.drawn.getLast().leadsTo(values);
    supply.drawn.add(follows ? supply.drawn.removeLast().plus(values) : values);
    supply.draws.add(taken);
    supply.drawnCount += done.drawn();
  }

  /** What a commit must require if it has values of the sequence. */
  List<EntryChange> requirementsOf(long sequenceId) {
    return requireNonNull(supplies.get(sequenceId)).requirements;
  }
}
