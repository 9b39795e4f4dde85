package turntable.engine.write.piece;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceState;
import turntable.engine.run.AgainException;
import turntable.engineapi.Reply;
import turntable.net.Transport;
import turntable.sql.type.SequenceRef;

/**
 * The sequence values of one batch. Its pieces run on guessed values. It then draws exactly as many
 * as they used, while it still has their locks, and runs again if the guess was wrong. So values
 * follow the order of every locked row, and a piece that fails before its draw leaves no gap.
 *
 * <p>While nobody else uses its sequences, it draws nothing ahead. Each commit draws its own
 * values, and is rejected if the guess was wrong. That saves a commit of the log, and leaves no gap
 * at a flip.
 */
final class Serials {
  /** More values than other nodes draw between two batches. */
  private static final long FAR = 1 << 20;

  private static final class Supply {
    final SequenceRef sequence;
    final KnownSequences.Lead lead;
    final List<SequenceRef.Drawn> drawn = new ArrayList<>(1);
    int drawnCount;
    int used;
    int usedAtMark;
    int reserved;
    long alterations;

    /** Where the guesses go on from. Null if another transaction has the sequence. */
    @Nullable SequenceState state;

    /** What this batch last learnt of it, or told the other batches. */
    KnownSequences.@Nullable Standing known;

    Supply(SequenceRef sequence, KnownSequences.Lead lead) {
      this.lead = lead;
      this.sequence = sequence;
    }
  }

  private final PieceContext context;
  private final Map<Long, Supply> supplies = new ConcurrentHashMap<>(2);

  private boolean guessesFar;
  private boolean knownWrong;

  private boolean mayLeaveToCommits = true;
  private boolean drawsAhead;
  private boolean hasAskedAgain;

  Serials(PieceContext context) {
    this.context = context;
  }

  SequenceRef.Drawn take(SequenceRef sequence, int count, KnownSequences.Lead lead) {
    if (sequence.cache() != 1) {
      // The values that a session has in hand are at its proxy.
      throw AgainException.stepByStep();
    }
    Supply supply = supplies.computeIfAbsent(sequence.id(), _ -> open(sequence, lead));
    SequenceRef.Drawn values = next(supply, count);
    supply.used += values.count();
    return values;
  }

  private Supply open(SequenceRef sequence, KnownSequences.Lead lead) {
    Supply supply = new Supply(sequence, lead);
    supply.known = context.sequences().find(sequence.id(), lead);
    if (supply.known == null) {
      takeIn(supply, Transport.await(context.sequences().ask(sequence, lead)));
    } else {
      supply.state = supply.known.state();
      supply.alterations = supply.known.alterations();
    }
    mayLeaveToCommits &= !context.sequences().isShared(sequence.id());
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
      context.sequences().forget(supply.sequence.id());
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
            .anyMatch(
                supply -> {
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

  private boolean leavesToCommits() {
    return mayLeaveToCommits && !knownWrong && !guessesFar;
  }

  /**
   * Once, in place of drawing ahead from sequences that are not known to be shared, it forgets
   * where they stand. The batch must then run again.
   */
  boolean guessesAnew() {
    if (hasAskedAgain
        || drawsAhead
        || !hasGuessed()
        || supplies.keySet().stream().anyMatch(context.sequences()::isShared)) {
      return false;
    }
    supplies.keySet().forEach(context.sequences()::forget);
    supplies.clear();
    hasAskedAgain = true;
    mayLeaveToCommits = true;
    return true;
  }

  void leaveNoneToCommits() {
    mayLeaveToCommits = false;
  }

  /** Whether it has values to draw before it commits. */
  boolean hasGuessed() {
    return !leavesToCommits()
        && supplies.values().stream().anyMatch(supply -> supply.used > supply.drawnCount);
  }

  boolean hasGuessedSinceMark() {
    return supplies.values().stream()
        .anyMatch(supply -> supply.used > Math.max(supply.usedAtMark, supply.drawnCount));
  }

  /** The guessed values of the last piece. */
  List<EntryChange.Draw> sinceMark() {
    List<EntryChange.Draw> draws = new ArrayList<>(supplies.size());
    supplies.forEach(
        (id, supply) -> {
          if (mayLeaveToCommits && supply.used > supply.usedAtMark) {
            draws.add(
                new EntryChange.Draw(
                    id,
                    requireNonNull(supply.state).after(supply.usedAtMark),
                    supply.used - supply.usedAtMark));
          }
        });
    return draws;
  }

  /**
   * Call it last before the commits are sent. False if another batch has guessed the same values.
   * This one must then draw ahead.
   */
  boolean reserve() {
    for (Supply supply : supplies.values()) {
      if (mayLeaveToCommits && supply.used > supply.reserved) {
        supply.known =
            context
                .sequences()
                .advance(
                    supply.sequence.id(),
                    requireNonNull(supply.known),
                    supply.used - supply.reserved);
        supply.reserved = supply.used;
        mayLeaveToCommits = supply.known != null;
      }
    }
    return !hasGuessed();
  }

  /** What a run's commit must draw. */
  List<EntryChange.Draw> leftTo(PieceRun run) {
    return drawsAhead ? List.of() : run.guesses();
  }

  /** For a commit that has not applied, or may not have. Any thread may call it. */
  void noteLost(Outcome outcome) {
    for (long id : supplies.keySet()) {
      context.sequences().forget(id);
      if (outcome instanceof Outcome.Rejected(var _, long blamed) && blamed == id) {
        context.sequences().noteShared(id);
      }
    }
  }

  /** For a guess whose commit has not applied. It does not block. */
  void noteIfWrong(EntryChange.Draw guess, List<EntryChange> premises) {
    Supply supply = requireNonNull(supplies.get(guess.sequenceId()));
    var _ =
        ask(supply, 0, premises)
            .thenAccept(
                reply -> {
                  if (reply instanceof SequenceReply.Done done
                      && !done.state().equals(guess.from())) {
                    context.sequences().noteShared(guess.sequenceId());
                  }
                });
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
    supplies.values().forEach(supply -> takeIn(supply, Transport.await(ask(supply, 0, List.of()))));
  }

  /** Starts to draw the values that were guessed. The result waits, and tells if all were right. */
  BooleanSupplier drawGuessed(List<EntryChange> premises) {
    mayLeaveToCommits = leavesToCommits();
    if (mayLeaveToCommits) {
      return () -> true;
    }
    drawsAhead = true;
    Map<Supply, CompletableFuture<SequenceReply>> asked = new HashMap<>(2);
    for (Supply supply : supplies.values()) {
      if (supply.used > supply.drawnCount && supply.state != null) {
        asked.put(supply, ask(supply, supply.used - supply.drawnCount, premises));
      }
    }
    return () -> {
      boolean right = !knownWrong && !guessesFar;
      for (Map.Entry<Supply, CompletableFuture<SequenceReply>> each : asked.entrySet()) {
        Supply supply = each.getKey();
        SequenceState guessed = requireNonNull(supply.state).after(supply.used - supply.drawnCount);
        takeIn(supply, Transport.await(each.getValue()));
        if (!guessed.equals(supply.state)) {
          context.sequences().noteShared(supply.sequence.id());
        }
        right &= guessed.equals(supply.state) && supply.used == supply.drawnCount;
      }
      return right;
    };
  }

  private CompletableFuture<SequenceReply> ask(
      Supply supply, int count, List<EntryChange> premises) {
    return context.sequences().draw(supply.sequence, count, premises);
  }

  private void takeIn(Supply supply, SequenceReply reply) {
    if (reply instanceof SequenceReply.Moved) {
      throw AgainException.overtaken();
    }
    supply.state = null;
    if (reply instanceof SequenceReply.Done done) {
      if (supply.drawnCount == 0 && supply.reserved == 0) {
        supply.alterations = done.alterations();
      }
      supply.state = done.state();
      supply.drawn.add(endingAt(done.state(), done.drawn()));
      supply.drawnCount += done.drawn();
      supply.known = new KnownSequences.Standing(done.state(), done.alterations(), supply.lead);
      context.sequences().put(supply.sequence.id(), supply.known);
    }
  }

  /** An alteration does not wait for a piece. If it comes first, this has the piece run again. */
  EntryChange requirementOf(long sequenceId) {
    return new EntryChange.RequireUnaltered(
        sequenceId, requireNonNull(supplies.get(sequenceId)).alterations);
  }
}
