package turntable.catalog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import turntable.catalog.store.LogRecord;

/**
 * What a leader sends to one follower. Once their logs are known to agree, entries go out without
 * waiting for answers. A follower refuses whatever follows a lost message, and the search for
 * agreement starts again. It may then hold less than it once acknowledged, since disks can forget.
 */
final class Feed {
  private static final int HEARTBEAT_TICKS = 2;

  /** Each offer of a snapshot starts a run of requests for its chunks, so offers are rare. */
  private static final int OFFER_TICKS = 6;

  /** Keeps a member that is catching up from holding the leader's thread for long. */
  private static final long MAX_APPEND_BYTES = 1 << 20;

  /** These two bound what a frozen follower costs. */
  private static final long MAX_UNANSWERED_BYTES = 4 << 20;

  private static final int MAX_UNANSWERED_APPENDS = 64;

  private record Unanswered(long flow, long bytes) {}

  private final RaftState state;
  private final RaftLog log;
  private final Consumer<Message> send;
  private final Queue<Unanswered> unanswered = new ArrayDeque<>();
  private long unansweredBytes;
  private long heldIndex;
  private long sentIndex;

  private boolean searching = true;
  private long flow;

  /** Answers to messages before this one say nothing about the present search. */
  private long searchFlow = 1;

  private int silentTicks;
  private int unsentTicks;

  Feed(RaftState state, Consumer<Message> send) {
    this.state = state;
    this.send = send;
    log = state.log();
    sentIndex = Math.max(0, log.lastLogOrSnapshotIndex() - 1);
    ask();
  }

  /** How much of the leader's log is on the follower's disk, and counts. */
  long heldIndex() {
    return heldIndex;
  }

  /** Whether the follower answers, and holds the log through this index. */
  boolean hasJustConfirmed(long index) {
    return silentTicks <= 2 * HEARTBEAT_TICKS && heldIndex >= index;
  }

  long silentTicks() {
    return silentTicks;
  }

  void tick() {
    silentTicks++;
    if (++unsentTicks >= (needsSnapshot() ? OFFER_TICKS : HEARTBEAT_TICKS)) {
      ask();
    }
  }

  void heard(Message.Answer answer) {
    silentTicks = 0;
    switch (answer) {
      case Message.Appended appended -> accepted(appended);
      case Message.Refused refused -> {
        if (refused.flow() >= searchFlow) {
          heldIndex = 0;
          searchFrom(Math.max(0, Math.min(refused.retryAfter(), refused.nextIndex() - 2)));
        }
      }
      case Message.Want want -> {
        if (searching && needsSnapshot()) {
          offer(want.snapshotIndex() == log.snapshotIndex() ? want.chunkIndex() : -1);
        }
      }
    }
  }

  private void accepted(Message.Appended appended) {
    if (appended.flow() < searchFlow) {
      return;
    }
    heldIndex = Math.max(heldIndex, appended.lastIndex());
    sentIndex = searching ? appended.lastIndex() : Math.max(sentIndex, appended.lastIndex());
    searching = false;
    while (!unanswered.isEmpty() && unanswered.element().flow() <= appended.flow()) {
      unansweredBytes -= unanswered.remove().bytes();
    }
  }

  private void searchFrom(long index) {
    searching = true;
    searchFlow = flow + 1;
    sentIndex = index;
    unanswered.clear();
    unansweredBytes = 0;
    ask();
  }

  /**
   * Sends new entries, as far as there is room. News of a commit goes with those, or with a
   * heartbeat.
   */
  void sendNews() {
    if (!searching && needsSnapshot()) {
      searchFrom(sentIndex);
    }
    while (hasRoom() && sentIndex < log.lastLogOrSnapshotIndex()) {
      List<LogRecord.Item> items = new ArrayList<>();
      long bytes = 0;
      while (bytes < MAX_APPEND_BYTES && sentIndex + items.size() < log.lastLogOrSnapshotIndex()) {
        items.add(LibraryModel.toItem(log.getLogEntry(sentIndex + items.size() + 1)));
        bytes += items.getLast().operation().weight();
      }
      append(items);
      unanswered.add(new Unanswered(flow, bytes));
      unansweredBytes += bytes;
    }
  }

  private boolean hasRoom() {
    return !searching
        && unansweredBytes < MAX_UNANSWERED_BYTES
        && unanswered.size() < MAX_UNANSWERED_APPENDS;
  }

  /** Asks whether the follower has all that it was sent. */
  private void ask() {
    if (needsSnapshot()) {
      offer(-1);
    } else {
      append(List.of());
    }
  }

  private void append(List<LogRecord.Item> items) {
    send.accept(
        new Message.Append(
            sentIndex,
            sentIndex == 0 ? 0 : LibraryModel.termAt(log, sentIndex),
            items,
            state.commitIndex(),
            log.lastLogOrSnapshotIndex(),
            ++flow));
    sentIndex += items.size();
    unsentTicks = 0;
  }

  private boolean needsSnapshot() {
    return sentIndex < log.snapshotIndex() && !log.containsLogEntry(Math.max(1, sentIndex));
  }

  private void offer(int chunkIndex) {
    send.accept(LibraryModel.offer(log.snapshotEntry(), chunkIndex, ++flow));
    unsentTicks = 0;
  }
}
