package turntable.proxy.batch;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import turntable.catalog.api.Member;
import turntable.engineapi.ReadBatch;
import turntable.net.Strand;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.session.Services;

/** What all the batches of one proxy share. Safe for several threads. */
public final class Batches {
  /** Statements since the proxy started. */
  public record Counts(long served, Map<Miss, Long> missed) {}

  /** Those of one network thread. Others may wait for the sessions in the urgent one. */
  record Rounds(Round paced, Round urgent) {}

  final Services services;
  final BatchLinks links;
  final Decisions decisions;
  final Reception reception;

  private final LongConsumer timings;
  private final Map<Strand, Rounds> rounds = new ConcurrentHashMap<>();
  private final LongAdder served = new LongAdder();
  private final Map<Miss, LongAdder> missed = new EnumMap<>(Miss.class);

  /** {@code timings} is told the nanoseconds of each statement. */
  public Batches(Services services, Reception reception, LongConsumer timings) {
    this.services = services;
    this.links = services.dispatcher().batches();
    this.decisions = new Decisions(services, links, Runtime.getRuntime().maxMemory() / 16);
    this.reception = reception;
    this.timings = timings;
    Stream.of(Miss.values()).forEach(reason -> missed.put(reason, new LongAdder()));
  }

  Rounds roundsOn(Strand strand) {
    return rounds.computeIfAbsent(
        strand, own -> new Rounds(new Round(this, own, false), new Round(this, own, true)));
  }

  /** For an answer whose rows go to no client. */
  void discard(ReadBatch.Answer answer, Member node) {
    if (answer.outcome() == ReadBatch.Outcome.ANSWERED) {
      links.discarded(node);
    }
  }

  void countServed(long nanos) {
    served.increment();
    timings.accept(nanos);
  }

  void count(Miss reason) {
    requireNonNull(missed.get(reason)).increment();
  }

  public Counts counts() {
    Map<Miss, Long> sums = new EnumMap<>(Miss.class);
    missed.forEach((reason, count) -> sums.put(reason, count.sum()));
    return new Counts(served.sum(), sums);
  }
}
