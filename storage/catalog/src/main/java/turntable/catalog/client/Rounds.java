package turntable.catalog.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Reply;
import turntable.net.Address;
import turntable.net.Deadline;
import turntable.net.Loop;
import turntable.net.Method;

/**
 * Has other members witness that the leader's term is the newest. A round asks only as many as make
 * a majority, if something will soon make up for one that pauses. On a network thread that is a
 * timer. In a large cluster it is the next round, whose answers also serve every round that began
 * before they were asked for. Its lock guards every field, and no future completes under it.
 */
final class Rounds {
  private static final Duration MAX_TERM_WAIT = Duration.ofMillis(500);

  /**
   * How long a member that failed to answer is left out, so that each round does not dial it again.
   */
  private static final Duration REST = Duration.ofMillis(250);

  /** After a longer gap the next round may be far off too, so all members are asked. */
  private static final long CLOSE_NANOS = 2_000_000;

  /** Without pacing, how long the first witnesses get before the others are asked too. */
  private static final Duration HEAD_START = Duration.ofMillis(1);

  /** A busy loop may take this long to look at an answer that has come. */
  private static final Duration BUSY_HEAD_START = Duration.ofMillis(5);

  /** How long all are asked at once after that has happened, as it always does between zones. */
  private static final Duration WARY = Duration.ofMillis(500);

  /** A loop whose rounds follow this closely is busy, and then late answers are its own doing. */
  private static final long BUSY_NANOS = 1_000_000;

  /** How often rounds that no other has followed are looked after. */
  private static final Duration SWEEP = Duration.ofMillis(5);

  private static final int SLOW_TICKS = 2;

  private static final class Witness {
    final Address address;
    int unanswered;
    @Nullable Deadline restsUntil;

    Witness(Address address) {
      this.address = address;
    }
  }

  private static final class Confirmation {
    final CompletableFuture<Reply> result = new CompletableFuture<>();
    final LeaderLink.View view;
    final long number;
    final List<Witness> unasked;
    final List<Witness> agreeing = new ArrayList<>(2);
    int unanswered;
    int ticksOpen;
    @Nullable Reply heads;

    Confirmation(LeaderLink.View view, long number, List<Witness> unasked) {
      this.view = view;
      this.number = number;
      this.unasked = unasked;
    }

    int missing() {
      return Protocol.majorityOf(view.members().size())
          - agreeing.size()
          - (view.members().contains(view.leader()) ? 1 : 0);
    }

    @Nullable Reply verdict() {
      if (heads instanceof Reply.Unavailable || missing() <= 0) {
        return heads;
      }
      return unanswered + unasked.size() < missing() ? new Reply.Unavailable() : null;
    }
  }

  private final LeaderLink link;
  private final Map<Address, Witness> witnesses = new HashMap<>();
  private final List<Confirmation> open = new ArrayList<>();
  private long begun;
  private long lastBegan;
  private boolean sweeping;
  private @Nullable Deadline waryUntil;
  private int firstWitness;
  private long usualGapNanos = CLOSE_NANOS;

  Rounds(LeaderLink link) {
    this.link = link;
  }

  /** Gives the leader's answer once a majority has confirmed it, and otherwise Unavailable. */
  CompletableFuture<Reply> confirm(LeaderLink.View view, CompletableFuture<Reply> heads) {
    Confirmation round;
    int count;
    Loop loop = link.slotNanos() == 0 ? Loop.current() : null;
    synchronized (this) {
      round =
          new Confirmation(
              view, ++begun, available(view, loop == null ? (int) begun : firstWitness));
      open.add(round);
      long now = link.scheduler().nanoTime();
      long slot = link.slotNanos();
      usualGapNanos += (Math.clamp(now - lastBegan, 0, 4 * BUSY_NANOS) - usualGapNanos) / 16;
      boolean few =
          loop != null
              ? loop.isBusy()
                  || usualGapNanos < BUSY_NANOS
                  || waryUntil == null
                  || link.scheduler().passed(waryUntil)
              : slot > 0 && now - lastBegan < CLOSE_NANOS + slot;
      count = few ? round.missing() : round.unasked.size();
      lastBegan = now;
      if (count < round.unasked.size() && loop != null) {
        loop.unlessDoneWithin(
            loop.isBusy() ? BUSY_HEAD_START : HEAD_START, round.result, () -> askTheRest(round));
      } else if (count < round.unasked.size() && !sweeping) {
        sweeping = true;
        link.scheduler().schedule(this::sweep, SWEEP);
      }
    }
    ask(round, count);
    var _ = heads.thenAccept(reply -> answered(round, reply));
    return round.result;
  }

  private void askTheRest(Confirmation round) {
    synchronized (this) {
      if (round.missing() <= 0) {
        return;
      }
      waryUntil = link.scheduler().after(WARY);
      firstWitness++;
    }
    ask(round, Integer.MAX_VALUE);
  }

  /** Those with the fewest open questions come first, and equals by {@code turn}. */
  private List<Witness> available(LeaderLink.View view, int turn) {
    List<Witness> found = new ArrayList<>(view.members().size());
    for (Address member : view.members()) {
      Witness witness = witnesses.computeIfAbsent(member, Witness::new);
      if (view.term() > 0
          && !member.equals(view.leader())
          && (witness.restsUntil == null || link.scheduler().passed(witness.restsUntil))) {
        found.add(witness);
      }
    }
    Collections.rotate(found, turn);
    found.sort(Comparator.comparingInt(witness -> witness.unanswered));
    return found;
  }

  private void ask(Confirmation round, int count) {
    for (int i = 0; i < count; i++) {
      Witness witness;
      synchronized (this) {
        if (round.unasked.isEmpty()) {
          return;
        }
        witness = round.unasked.removeFirst();
        witness.unanswered++;
        round.unanswered++;
      }
      var _ =
          link.transport()
              .call(
                  witness.address,
                  Protocol.TERM,
                  Method.NOTHING,
                  link.scheduler().after(MAX_TERM_WAIT))
              .whenComplete((term, _) -> witnessed(round, witness, term));
    }
  }

  private void witnessed(Confirmation asking, Witness witness, Protocol.@Nullable Term term) {
    synchronized (this) {
      witness.unanswered--;
      asking.unanswered--;
      if (term == null) {
        witness.restsUntil = link.scheduler().after(REST);
      }
      for (Confirmation round : open) {
        if (round.number <= asking.number
            && confirms(witness, term, round.view)
            && !round.agreeing.contains(witness)) {
          round.agreeing.add(witness);
        }
      }
    }
    if (!confirms(witness, term, asking.view) && !asking.result.isDone()) {
      askTheRest(asking);
    }
    settle();
  }

  private static boolean confirms(
      Witness witness, Protocol.@Nullable Term term, LeaderLink.View view) {
    return term != null
        && term.trusted()
        && term.term() <= view.term()
        && !witness.address.equals(view.leader())
        && view.members().contains(witness.address);
  }

  private void answered(Confirmation round, Reply reply) {
    boolean usable =
        reply instanceof Reply.Confirmable answer
            && answer.term() == round.view.term()
            && answer.members().equals(round.view.members());
    if (!usable && reply instanceof Reply.Confirmable answer) {
      link.membersAre(answer.members());
    }
    synchronized (this) {
      round.heads = usable ? reply : new Reply.Unavailable();
    }
    settle();
  }

  private void settle() {
    while (true) {
      Confirmation ended = null;
      Reply verdict = null;
      synchronized (this) {
        for (int i = 0; i < open.size() && ended == null; i++) {
          verdict = open.get(i).verdict();
          ended = verdict == null ? null : open.remove(i);
        }
        if (verdict instanceof Reply.Unavailable) {
          witnesses.values().forEach(witness -> witness.restsUntil = null);
        }
      }
      if (ended == null) {
        return;
      }
      ended.result.complete(verdict);
    }
  }

  /**
   * Asks the remaining members for each round that the leader has answered and its witnesses have
   * not.
   */
  private void sweep() {
    List<Confirmation> late;
    synchronized (this) {
      late = open.stream().filter(round -> round.heads != null).toList();
      sweeping = open.stream().anyMatch(round -> !round.unasked.isEmpty());
      if (sweeping) {
        link.scheduler().schedule(this::sweep, SWEEP);
      }
    }
    late.forEach(round -> ask(round, Integer.MAX_VALUE));
  }

  /** The leader may answer while the witnesses do not, which the link cannot see. */
  void tick() {
    boolean slow;
    synchronized (this) {
      slow = !open.isEmpty() && ++open.getLast().ticksOpen > SLOW_TICKS;
    }
    if (slow) {
      link.troubled();
    }
  }
}
