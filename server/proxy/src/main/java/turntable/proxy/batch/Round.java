package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.ReadBatch;
import turntable.engineapi.ReadBatch.Answer;
import turntable.net.Strand;
import turntable.proxy.dispatch.fleet.BatchExchange;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.session.Session;

/**
 * Takes the requests that have come to one network thread through each stage together: reading,
 * admission, one read point, and one batch for each engine node. Only its strand uses it.
 */
final class Round {
  /** The general path knows what to do about a catalog or a store that takes longer. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  private record Destination(Member node, boolean heavy, long position) {}

  /** Reads that have begun together. */
  private record Group(List<BatchedRead> reads, long since) {}

  private final Batches batches;
  private final BatchLinks links;
  private final Strand strand;

  private List<Desk> arrived = new ArrayList<>();
  private List<BatchedRead> admitted = new ArrayList<>();
  private boolean isAsked;

  private final Map<Destination, List<BatchedRead>> toSend = new HashMap<>();
  private boolean isSending;

  private final Set<BatchedRead> queued = new LinkedHashSet<>();
  private final List<Group> groups = new ArrayList<>();
  private final List<BatchExchange> exchanges = new ArrayList<>();
  private boolean isTicking;

  Round(Batches batches, Strand strand) {
    this.batches = batches;
    this.links = batches.links;
    this.strand = strand;
  }

  /** From any thread, for a session that has been borrowed. */
  void welcome(Desk desk) {
    strand.execute(() -> add(desk));
  }

  private void add(Desk desk) {
    arrived.add(desk);
    askForRound();
  }

  private void askForRound() {
    if (!isAsked) {
      isAsked = true;
      strand.atNextRound(this::begin);
    }
  }

  private void begin() {
    List<Desk> desks = arrived;
    arrived = new ArrayList<>();
    for (Desk desk : desks) {
      BatchedRead read = desk.read();
      if (read != null) {
        step(read, this::admit);
      }
    }
    isAsked = false;
    List<BatchedRead> reads = admitted;
    admitted = new ArrayList<>();
    reads.removeIf(read -> read.hasEnded);
    if (!reads.isEmpty()) {
      start(reads);
    }
  }

  /** Whatever goes wrong with one read is its own. */
  private void step(BatchedRead read, Consumer<BatchedRead> work) {
    if (read.hasEnded) {
      return;
    }
    try {
      work.accept(read);
    } catch (RuntimeException failure) {
      Miss reason = Desk.reasonFor(failure);
      if (!read.hasEnded) {
        read.giveBack(reason, false);
        return;
      }
    }
    if (read.hasEnded) {
      leavePlace(read);
      if (read.desk.hasMore()) {
        add(read.desk);
      }
    }
  }

  private static void leavePlace(BatchedRead read) {
    if (read.place != null) {
      read.place.leave();
    }
  }

  private void admit(BatchedRead read) {
    Session session = read.desk.session;
    read.desk.arrive(read.request);
    // Others may be waiting for a transaction's locks, so it never queues.
    if (session.transaction().mayHoldLocks()) {
      admitted.add(read);
      return;
    }
    Turn turn = new Turn(read);
    turn.place = batches.reception.arrive(session.share(), () -> strand.execute(turn::decide));
    if (turn.place.isAdmitted()) {
      turn.decide();
    } else {
      queued.add(read);
      keepTicking();
    }
  }

  /** A read's wait for a place. */
  private final class Turn {
    private final BatchedRead read;
    private Reception.@Nullable Place place;

    Turn(BatchedRead read) {
      this.read = read;
    }

    void decide() {
      Reception.Place given = place;
      place = null;
      if (given == null) {
        return;
      }
      if (!queued.isEmpty()) {
        queued.remove(read);
      }
      if (read.hasEnded) {
        given.leave();
      } else if (given.isAdmitted()) {
        read.place = given;
        admitted.add(read);
        askForRound();
      } else {
        read.giveBack(Miss.TROUBLE, true);
      }
    }
  }

  private void start(List<BatchedRead> reads) {
    boolean mayStartEarly = links.mayStartEarly(strand);
    LongSet asked = new LongLinkedOpenHashSet(reads.size());
    for (BatchedRead read : reads) {
      for (long id : read.tableIds) {
        asked.add(id);
      }
      if (mayStartEarly) {
        step(read, each -> startEarly(each, asked));
      }
    }
    var _ =
        links
            .readPoint(asked.toLongArray())
            .whenCompleteAsync((point, _) -> confirm(reads, point), strand);
    send();
    groups.add(new Group(reads, System.nanoTime()));
    keepTicking();
  }

  private void startEarly(BatchedRead read, LongSet asked) {
    BatchedRead.Target target = read.earlyTarget();
    if (target != null) {
      long question = read.askAboutKey();
      if (question != 0) {
        asked.add(question);
      }
      read.isEarly = true;
      sendTo(read, target, 0);
    }
  }

  private void confirm(List<BatchedRead> reads, @Nullable ReadPoint point) {
    for (BatchedRead each : reads) {
      step(
          each,
          read -> {
            if (point == null || read.isStaleAt(point)) {
              dropEarly(read);
              throw new MissedException(point == null ? Miss.TROUBLE : Miss.DEFINITIONS);
            }
            read.confirm(point);
            if (read.early != null) {
              take(read, read.early);
            } else if (!read.isEarly && !read.answerFromCache()) {
              sendTo(read, read.targetAtPoint(), point.position());
            }
          });
    }
    send();
  }

  private void sendTo(BatchedRead read, BatchedRead.Target target, long position) {
    read.target = target;
    toSend
        .computeIfAbsent(
            new Destination(target.node(), read.isHeavy(), position), _ -> new ArrayList<>())
        .add(read);
  }

  private void send() {
    isSending = false;
    toSend.forEach(this::send);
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
      ReadBatch.Manner manner = read.manner();
      int place = manners.indexOf(manner);
      if (place < 0) {
        place = manners.size();
        manners.add(manner);
      }
      sent.add(read.forEngine(place));
    }
    exchanges.add(
        links.send(
            to.node(),
            new ReadBatch(links.newId(), to.position(), to.heavy(), manners, sent),
            strand,
            answer -> hear(reads.get(answer.place()), answer, to.node()),
            () -> reads.forEach(read -> read.lost = to.node())));
    keepTicking();
  }

  private void hear(BatchedRead read, Answer answer, Member node) {
    if (read.hasEnded) {
      discard(answer, node);
    } else if (read.point == null) {
      read.early = answer;
    } else {
      step(read, each -> take(each, answer));
      if (!toSend.isEmpty() && !isSending) {
        isSending = true;
        strand.execute(this::send);
      }
    }
  }

  private void dropEarly(BatchedRead read) {
    if (read.early != null) {
      discard(read.early, requireNonNull(read.target).node());
    }
  }

  private void discard(Answer answer, Member node) {
    if (answer.outcome() == ReadBatch.Outcome.ANSWERED) {
      links.discarded(node);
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
      discard(answer, node);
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
      discard(answer, node);
      throw missed;
    }
  }

  private void keepTicking() {
    if (!isTicking) {
      isTicking = true;
      strand.afterTick(this::tick);
    }
  }

  /** Gives back the reads that are cancelled or overdue, or whose node is silent. */
  private void tick() {
    long now = System.nanoTime();
    exchanges.removeIf(BatchExchange::tend);
    queued.removeIf(read -> endsFor(read, now, false));
    groups.removeIf(group -> {
      group.reads().removeIf(read -> endsFor(read, now, now - group.since() > LONGEST_NANOS));
      if (now - group.since() > Exchange.SLICE_NANOS) {
        group.reads().forEach(BatchedRead::noteSlow);
      }
      return group.reads().isEmpty();
    });
    isTicking = false;
    if (!(exchanges.isEmpty() && queued.isEmpty() && groups.isEmpty())) {
      keepTicking();
    }
  }

  /** Returns whether it has ended, now or before. */
  private boolean endsFor(BatchedRead read, long now, boolean overdue) {
    if (!read.hasEnded && (read.isCancelled(now) || overdue)) {
      dropEarly(read);
      read.giveBack(Miss.TROUBLE, false);
    }
    return read.hasEnded;
  }
}
