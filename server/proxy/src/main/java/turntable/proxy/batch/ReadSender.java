package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import turntable.catalog.api.Member;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.net.RpcException;
import turntable.net.Strand;
import turntable.proxy.dispatch.fleet.BatchExchange;
import turntable.proxy.dispatch.read.BatchLinks;

/** Sends a round's reads, one batch to each node, and takes their answers. */
final class ReadSender {
  private record Destination(Member node, boolean heavy, long position) {}

  private final Round round;
  private final Batches batches;
  private final BatchLinks links;
  private final Strand strand;
  private final Map<Destination, List<BatchedRead>> toSend = new HashMap<>();
  private boolean isSending;

  ReadSender(Round round, Batches batches, Strand strand) {
    this.round = round;
    this.batches = batches;
    this.links = batches.links;
    this.strand = strand;
  }

  /** Adds what the read asks the round's read point, which it always needs. */
  boolean start(BatchedRead read, boolean mayStartEarly, LongSet asked) {
    for (long id : read.tableIds) {
      asked.add(id);
    }
    read.askAboutLocks(asked);
    BatchedRead.Target target = mayStartEarly ? read.earlyTarget() : null;
    if (target != null) {
      long question = read.askAboutKey();
      if (question != 0) {
        asked.add(question);
      }
      read.isEarly = true;
      sendTo(read, target, 0);
    }
    return true;
  }

  /** For a read that has just been given its read point. */
  void goOn(BatchedRead read) {
    if (read.early != null) {
      take(read, read.early);
    } else if (!read.isEarly && !read.answerFromCache()) {
      sendTo(read, read.targetAtPoint(), requireNonNull(read.point).position());
    }
  }

  private void sendTo(BatchedRead read, BatchedRead.Target target, long position) {
    read.target = target;
    toSend
        .computeIfAbsent(
            new Destination(target.node(), read.isHeavy(), position), _ -> new ArrayList<>())
        .add(read);
  }

  void send() {
    isSending = false;
    toSend.forEach((to, reads) -> Strand.runApart(() -> send(to, reads)));
    toSend.clear();
  }

  private void send(Destination to, List<BatchedRead> reads) {
    reads.removeIf(read -> read.hasEnded);
    if (reads.isEmpty()) {
      return;
    }
    List<ReadBatch.Manner> manners = new ArrayList<>(4);
    List<ReadBatch.Read> sent = new ArrayList<>(reads.size());
    for (BatchedRead read : reads) {
      sent.add(read.forEngine(read.placeAmong(manners)));
    }
    ReadBatch batch = new ReadBatch(links.newId(), to.position(), to.heavy(), manners, sent);
    round.watch(links.send(to.node(), batch, strand, new Hearing(reads, to.node())));
  }

  private final class Hearing implements BatchExchange.Listener<Answer> {
    private final List<BatchedRead> reads;
    private final Member node;

    Hearing(List<BatchedRead> reads, Member node) {
      this.reads = reads;
      this.node = node;
    }

    @Override
    public void answered(Answer answer) {
      hear(reads.get(answer.place()), answer, node);
    }

    @Override
    public void failed(int place, RpcException why) {
      if (why.reason() == RpcException.Reason.DISCONNECTED) {
        reads.get(place).lost = node;
      }
      isOverdue(place);
    }

    @Override
    public void isOverdue(int place) {
      answered(Answer.declined(place, ReadBatch.Outcome.FAILED));
    }
  }

  private void hear(BatchedRead read, Answer answer, Member node) {
    if (read.hasEnded) {
      batches.discard(answer, node);
    } else if (read.point == null) {
      read.early = answer;
    } else {
      round.step(read, each -> take(each, answer));
      if (!toSend.isEmpty() && !isSending) {
        isSending = true;
        strand.execute(this::send);
      }
    }
  }

  /** For an answer to a read that has its read point. */
  private void take(BatchedRead read, Answer answer) {
    Member node = requireNonNull(read.target).node();
    ReadBatch.Outcome outcome = answer.outcome();
    boolean resends = outcome == ReadBatch.Outcome.UNKNOWN_TABLE && !read.resendsTables;
    read.early = null;
    if (outcome == ReadBatch.Outcome.TOO_LARGE) {
      throw new MissedException(Miss.SIZE);
    }
    if (outcome == ReadBatch.Outcome.FAILED || outcome == ReadBatch.Outcome.UNKNOWN_PLAN) {
      throw new MissedException(outcome == ReadBatch.Outcome.FAILED ? Miss.TROUBLE : Miss.PLAN);
    }
    if (resends || (read.isEarly && !read.agreesWithPoint(answer))) {
      batches.discard(answer, node);
      read.isEarly = false;
      read.resendsTables |= resends;
      sendTo(read, read.targetAtPoint(), requireNonNull(read.point).position());
      return;
    }
    if (outcome != ReadBatch.Outcome.ANSWERED) {
      throw new MissedException(Miss.TROUBLE);
    }
    try {
      read.answer(answer);
    } catch (MissedException missed) {
      batches.discard(answer, node);
      throw missed;
    }
  }
}
