package turntable.catalog.raft;

import io.microraft.Ordered;
import io.microraft.RaftNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.Reply;
import turntable.catalog.state.Command;
import turntable.catalog.store.Operation;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.Trace;

/** Gathers the batches that arrive during one of the {@link Turns}, and makes them one entry. */
final class Proposals {
  /** More entries would only be smaller, since each waits for a sync. */
  private static final int MAX_OPEN_ENTRIES = 4;

  private static final long MAX_ENTRY_BYTES = 1 << 20;

  /** About a second of work. Beyond it clients are told to try again. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  private record Proposal(
      int term,
      byte[] batch,
      int commands,
      CompletableFuture<Reply> reply,
      @Nullable Trace trace) {}

  private final RaftNode node;
  private final RaftThread thread;
  private final RaftThread.Task appended;
  private final Supplier<@Nullable Sighting> sighting;
  private final LongSupplier clock;

  // Guarded by this, since network threads add.
  private final Queue<Proposal> waiting = new ArrayDeque<>();
  private final Turns turns = new Turns();
  private long waitingBytes;
  private int waitingCommands;
  private int unansweredCommands;
  private int openEntries;
  private boolean posted;
  private boolean held;
  private boolean anyHurried;

  /** Incomplete while a timer is set for the end of this turn. */
  private CompletableFuture<Method.Nothing> turnEnded =
      CompletableFuture.completedFuture(Method.NOTHING);

  /** For traces: the last wait for a disk to end, which is the one that made a majority. */
  private List<Trace.Step> lastAwaited = List.of();

  /** {@code appended} runs whenever an entry has been added to the log. */
  Proposals(
      RaftNode node,
      RaftThread thread,
      RaftThread.Task appended,
      Supplier<@Nullable Sighting> sighting,
      LongSupplier clock) {
    this.clock = clock;
    this.sighting = sighting;
    this.appended = appended;
    this.node = node;
    this.thread = thread;
  }

  CompletableFuture<Reply> add(int term, byte[] batch, int commands, boolean hurried) {
    Proposal proposal =
        new Proposal(term, batch, commands, new CompletableFuture<>(), Trace.current());
    synchronized (this) {
      if (waitingBytes >= MAX_WAITING_BYTES) {
        return CompletableFuture.completedFuture(new Reply.Unavailable());
      }
      waiting.add(proposal);
      waitingBytes += batch.length;
      waitingCommands += commands;
      unansweredCommands += commands;
      turns.arrived(unansweredCommands - 1);
      if (hurried && !anyHurried) {
        anyHurried = true;
        turnEnded.complete(Method.NOTHING);
      }
    }
    if (claimTurn()) {
      thread.postOrRun(this::propose);
    }
    return proposal.reply();
  }

  synchronized void machineIs(double load) {
    turns.machineIs(load);
  }

  /** Says that this member's disk is about to count toward the majority. */
  void awaited(Address member, LogSyncs.Wait waited) {
    lastAwaited =
        List.of(
            new Trace.Step(member, "queue for log sync", waited.queuedNanos()),
            new Trace.Step(member, "log sync", waited.syncNanos()));
  }

  /** While they are held, batches only wait, so that a follower can draw level. */
  void hold(boolean wanted) {
    synchronized (this) {
      held = wanted;
    }
    postIfDue();
  }

  private void postIfDue() {
    if (claimTurn()) {
      thread.post(this::propose);
    }
  }

  private synchronized boolean claimTurn() {
    if (held || posted || waiting.isEmpty() || openEntries >= MAX_OPEN_ENTRIES) {
      return false;
    }
    long left = turns.nanosLeft(thread.scheduler().nanoTime(), waitingCommands, anyHurried);
    posted = left == 0;
    if (!posted && turnEnded.isDone()) {
      turnEnded = new CompletableFuture<>();
      thread.scheduler().unlessDoneWithin(Duration.ofNanos(left), turnEnded, this::endTurn);
    }
    return posted;
  }

  private void endTurn() {
    synchronized (this) {
      turns.end();
      turnEnded.complete(Method.NOTHING);
    }
    if (claimTurn()) {
      thread.postOrRun(this::propose);
    }
  }

  private synchronized List<Proposal> take() {
    List<Proposal> taken = new ArrayList<>();
    for (long bytes = 0;
        bytes < MAX_ENTRY_BYTES
            && !waiting.isEmpty()
            && (taken.isEmpty() || waiting.element().term() == taken.getFirst().term()); ) {
      taken.add(waiting.remove());
      bytes += taken.getLast().batch().length;
      waitingBytes -= taken.getLast().batch().length;
      waitingCommands -= taken.getLast().commands();
    }
    turnEnded.complete(Method.NOTHING);
    anyHurried &= !waiting.isEmpty();
    turns.begin(thread.scheduler().nanoTime());
    posted = false;
    openEntries++;
    postIfDue();
    return taken;
  }

  private void propose() throws IOException {
    List<Proposal> taken = take();
    if (taken.getFirst().term() != node.getTerm().getTerm()) {
      answer(taken, null);
      return;
    }
    Operation entry =
        new Operation.Commands(clock.getAsLong(), taken.stream().map(Proposal::batch).toList());
    var _ =
        node.<List<List<Command.Result>>>replicate(entry)
            .whenComplete((results, _) -> answer(taken, results));
    appended.run();
  }

  private void answer(List<Proposal> taken, @Nullable Ordered<List<List<Command.Result>>> results) {
    synchronized (this) {
      openEntries--;
      taken.forEach(proposal -> unansweredCommands -= proposal.commands());
    }
    for (int i = 0; i < taken.size(); i++) {
      Trace trace = taken.get(i).trace();
      if (trace != null) {
        trace.add(0, "replication", results == null ? List.of() : lastAwaited);
      }
      taken
          .get(i)
          .reply()
          .complete(
              results == null
                  ? new Reply.Unavailable()
                  : new Reply.Results(results.getResult().get(i), sighting.get()));
    }
    postIfDue();
  }
}
