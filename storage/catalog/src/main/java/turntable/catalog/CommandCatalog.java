package turntable.catalog;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Function;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Commit;
import turntable.catalog.api.CommitId;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Hold;
import turntable.catalog.api.Horizons;
import turntable.catalog.api.LockTrace;
import turntable.catalog.api.Outcome;
import turntable.catalog.api.Room;
import turntable.catalog.api.SequenceReply;
import turntable.catalog.api.SequenceRequest;
import turntable.catalog.state.Command;
import turntable.catalog.state.Command.Result;
import turntable.net.Deadline;

/** The catalog's writes, as commands for its state machine. Every command is safe to send twice. */
abstract class CommandCatalog implements Catalog {
  private final Queue<Long> held = new PriorityBlockingQueue<>();

  abstract CompletableFuture<Result> submit(Command command, Deadline deadline);

  @Override
  public CompletableFuture<Outcome> commit(
      Commit commit, List<LockTrace> locks, Deadline deadline) {
    return write(commit, locks, command -> submit(command, deadline));
  }

  static CompletableFuture<Outcome> write(
      Commit commit, List<LockTrace> locks, Function<Command, CompletableFuture<Result>> submit) {
    if (commit.entryBytes() > Room.COMMIT_BYTES) {
      return CompletableFuture.completedFuture(new Outcome.Rejected(Outcome.Reason.NO_ROOM, 0));
    }
    return outcomeOf(
        submit.apply(
            locks.isEmpty()
                ? new Command.Write(commit)
                : new Command.WriteUnderLocks(commit, locks)));
  }

  @Override
  public CompletableFuture<Outcome> resolve(CommitId id, Deadline deadline) {
    return outcomeOf(new Command.Resolve(id), deadline);
  }

  @Override
  public CompletableFuture<Outcome> flip(
      CommitId id, long[] tableIds, Engine to, boolean distrust, Deadline deadline) {
    return outcomeOf(
        distrust
            ? new Command.ForceFlip(id, tableIds, to)
            : new Command.Flip(id, tableIds, to, false),
        deadline);
  }

  @Override
  public CompletableFuture<Outcome> commitAndFlip(
      Commit commit, long[] tableIds, Engine to, boolean distrust, Deadline deadline) {
    return outcomeOf(new Command.WriteAndFlip(commit, tableIds, to, distrust), deadline);
  }

  @Override
  public CompletableFuture<Boolean> swapCheckpoint(
      long tableId,
      byte[] expected,
      long version,
      byte[] checkpoint,
      long oldestFilePosition,
      Deadline deadline) {
    return submit(
            new Command.SwapCheckpoint(tableId, expected, version, checkpoint, oldestFilePosition),
            deadline)
        .thenApply(result -> ((Result.Swapped) result).done());
  }

  @Override
  public CompletableFuture<Long> reserve(long counter, long count, Deadline deadline) {
    return valueOf(new Command.Reserve(counter, count), deadline);
  }

  @Override
  public CompletableFuture<SequenceReply> useSequence(
      SequenceRequest request, List<EntryChange> conditions, Deadline deadline) {
    return submit(
            conditions.isEmpty()
                ? new Command.UseCountedSequence(request)
                : new Command.UseSequenceIf(request, conditions),
            deadline)
        .thenApply(result -> ((Result.OfSequence) result).reply());
  }

  @Override
  public Hold holdHorizons(long position) {
    held.add(position);
    return () -> held.remove(position);
  }

  Horizons withHolds(Horizons open) {
    Long oldest = held.peek();
    return oldest == null ? open : open.atMost(Horizons.allAt(oldest));
  }

  CompletableFuture<Horizons> advanceTo(Horizons allowed, Deadline deadline) {
    Horizons wanted = withHolds(allowed);
    return version() < Horizons.SINCE_VERSION
        ? valueOf(new Command.AdvanceHorizon(wanted.least()), deadline).thenApply(Horizons::allAt)
        : submit(new Command.AdvanceHorizons(wanted), deadline)
            .thenApply(result -> ((Result.Reached) result).horizons());
  }

  /** Returns the position from which it holds. */
  public CompletableFuture<Long> setRoom(Room room, Deadline deadline) {
    return valueOf(new Command.SetRoom(room), deadline);
  }

  /** Shuts out for good every build that does not know the version. Returns the one in force. */
  public CompletableFuture<Long> raiseVersion(int version, Deadline deadline) {
    return valueOf(new Command.RaiseVersion(version), deadline);
  }

  /** Replaces the rules that were set at {@code expectedAt}, and leaves any others. */
  public CompletableFuture<Long> setZoneRules(long expectedAt, byte[] rules, Deadline deadline) {
    return valueOf(new Command.SetZoneRules(expectedAt, rules), deadline);
  }

  private CompletableFuture<Outcome> outcomeOf(Command command, Deadline deadline) {
    return outcomeOf(submit(command, deadline));
  }

  private static CompletableFuture<Outcome> outcomeOf(CompletableFuture<Result> submitted) {
    return submitted.handle((result, _) ->
        result instanceof Result.Ended(Outcome outcome) ? outcome : new Outcome.Unknown());
  }

  private CompletableFuture<Long> valueOf(Command command, Deadline deadline) {
    return submit(command, deadline)
        .thenApply(result -> {
          if (result instanceof Result.Invalid(String why)) {
            throw new IllegalArgumentException(why);
          }
          return ((Result.Value) result).value();
        });
  }
}
