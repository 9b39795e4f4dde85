package turntable.catalog.raft;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import turntable.catalog.protocol.Lag;
import turntable.catalog.protocol.Protocol;
import turntable.catalog.protocol.Standing;
import turntable.net.Address;
import turntable.net.Method;
import turntable.net.Transport;

/**
 * What the other members last said of themselves. It guides elections and recovery, and proves
 * nothing.
 */
final class Peers {
  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  private final Transport transport;
  private final RaftThread thread;
  private final Consumer<Address> gone;
  private final ObjLongConsumer<Standing> answered;
  private final Map<Address, Standing> standings = new HashMap<>();
  private final Map<Address, Lag.Meter> lags = new HashMap<>();
  private final Set<Address> asked = new HashSet<>();

  /** For each member that does not answer, whether it has been refusing ever since it last did. */
  private final Map<Address, Boolean> refusing = new HashMap<>();

  /**
   * {@code gone} hears of each member at whose address nothing listens, and {@code answered} of
   * each answer and when it was asked for.
   */
  Peers(
      Transport transport,
      RaftThread thread,
      Consumer<Address> gone,
      ObjLongConsumer<Standing> answered) {
    this.answered = answered;
    this.transport = transport;
    this.thread = thread;
    this.gone = gone;
  }

  @Nullable Standing of(Address member) {
    return standings.get(member);
  }

  /** The standings of those of these members that answer. */
  List<Standing> of(List<Address> members) {
    return members.stream().map(standings::get).filter(Objects::nonNull).toList();
  }

  /** Whether its process seems to be over, as opposed to frozen or cut off. */
  boolean hasEnded(Address member) {
    return refusing.getOrDefault(member, false);
  }

  Lag lagOf(Address member) {
    Lag.Meter meter = lags.get(member);
    return meter == null ? Lag.NONE : meter.read();
  }

  /** The lag of the slowest among the {@code needed} quickest of these members that answer. */
  Lag lagOfQuickest(List<Address> members, int needed) {
    return members.stream()
        .filter(standings::containsKey)
        .map(this::lagOf)
        .sorted(Comparator.comparingInt(Lag::usualMillis))
        .limit(needed)
        .reduce(Lag.NONE, (_, slower) -> slower);
  }

  void ask(List<Address> members) {
    for (Address member : members) {
      if (asked.add(member)) {
        Lag.Meter lag = lags.computeIfAbsent(member, _ -> new Lag.Meter());
        long sentAt = thread.scheduler().nanoTime();
        var _ =
            transport
                .call(member, Protocol.STANDING, Method.NOTHING, thread.scheduler().after(MAX_WAIT))
                .whenComplete((standing, failure) -> {
                  lag.add(thread.scheduler().nanoTime() - sentAt);
                  thread.post(() -> heard(member, sentAt, standing, failure));
                });
      }
    }
  }

  private void heard(Address member, long sentAt, Standing standing, @Nullable Throwable failure) {
    asked.remove(member);
    if (failure == null) {
      standings.put(member, standing);
      refusing.remove(member);
      answered.accept(standing, sentAt);
    } else {
      standings.remove(member);
      boolean prompt = thread.scheduler().nanoTime() - sentAt < MAX_WAIT.toNanos();
      refusing.merge(member, prompt && Protocol.isGone(failure), Boolean::logicalAnd);
      if (Protocol.isGone(failure)) {
        gone.accept(member);
      }
    }
  }
}
