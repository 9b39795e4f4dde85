package turntable.control.shapes;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.ControlProtocol.*;
import turntable.controlapi.DriftReport;
import turntable.controlapi.KnownShape;
import turntable.controlapi.KnownShape.Verdict;
import turntable.net.codec.Codec;

/**
 * The shapes seen on each table, with their verdicts. When full it forgets first the shapes that
 * came only once.
 */
final class ShapeRegistry {
  /** Similar tables share a shape, so this is far more than 150,000 statements need. */
  static final int MAX_SHAPES = 50_000;

  static final int MAX_USES = 2_000_000;

  private static final Codec<KnownShape> CODEC = Codec.of(KnownShape.class);

  /** A shape is held decoded, and while it is saved also encoded, in a buffer that doubles. */
  private static final int COPIES_OF_A_SHAPE = 4;

  private static final int SHAPE_BYTES = 200;
  private static final int USE_BYTES = 100;
  private static final int BYTES_PER_USED_TABLE = 32;

  private record Pass(long shape, long checkedUnder) {}

  /** The registry as it is saved. */
  record Contents(List<Known> shapes) {
    /** Up to format 3, only its reason showed that engine B may have given up a client's run. */
    Contents markingRunsGivenUp() {
      return new Contents(
          shapes.stream()
              .map(known ->
                  known.shape().verdict() == Verdict.BLOCKED
                          && Stream.of("Spark ", "engine B cannot hold")
                              .anyMatch(known.shape().reason()::startsWith)
                      ? new Known(known.shape().givenUpAt(0L), known.uses())
                      : known)
              .toList());
    }

    Set<Long> keys() {
      return shapes.stream()
          .map(known -> known.shape().key())
          .collect(Collectors.toCollection(HashSet::new));
    }

    Set<Long> tables() {
      return shapes.stream()
          .flatMap(known -> known.uses().stream())
          .flatMapToLong(Arrays::stream)
          .boxed()
          .collect(Collectors.toSet());
    }
  }

  /** {@code uses} holds each set of tables that the shape was sent for. */
  record Known(KnownShape shape, List<long[]> uses) {}

  private final Map<Long, KnownShape> shapes = new LinkedHashMap<>();
  private final Map<Long, Set<List<Long>>> uses = new HashMap<>();
  private final NavigableMap<Long, Pass> recentPasses = new TreeMap<>();
  // Starts from the clock so that a proxy's cursor from before a restart is behind it.
  private long passCount = System.currentTimeMillis() * 1_000;
  private int useCount;
  private long builds;
  private long changes;
  private long needsNoted;
  private final long maxWeight;
  private long weight;

  ShapeRegistry() {
    this(Runtime.getRuntime().maxMemory() / 4);
  }

  ShapeRegistry(long maxWeight) {
    this.maxWeight = maxWeight;
  }

  synchronized long weight() {
    return weight;
  }

  private static long weightOf(@Nullable KnownShape shape) {
    return shape == null
        ? 0
        : SHAPE_BYTES + (long) COPIES_OF_A_SHAPE * CODEC.toBytes(shape.givenUpAt(null)).length;
  }

  private static long weightOf(List<Long> use) {
    return USE_BYTES + (long) BYTES_PER_USED_TABLE * use.size();
  }

  synchronized Verdicts observe(Observations seen, boolean rehearse) {
    builds = seen.builds();
    seen.shapes().forEach(this::put);
    seen.uses().forEach(use -> addUse(use.shape(), use.tableIds()));
    trim();
    return new Verdicts(
        passCount,
        recentPasses.tailMap(seen.verdictsSeen(), false).values().stream()
            .filter(pass -> pass.checkedUnder() == builds)
            .mapToLong(Pass::shape)
            .toArray(),
        rehearse);
  }

  /** Returns the shape with the verdict that stands. */
  synchronized KnownShape put(KnownShape reported) {
    KnownShape old = shapes.remove(reported.key());
    KnownShape shape = old != null && outweighs(old, reported) ? old : reported;
    shapes.put(
        shape.key(),
        old != null && (old.repeated() || reported.repeated()) ? shape.seenAgain() : shape);
    weight += weightOf(shape) - weightOf(old);
    if (old == null || !old.needsEngineA()) {
      noteMoreUse(shape.key());
    }
    if (reported.verdict() == Verdict.PASSED) {
      recentPasses.put(++passCount, new Pass(reported.key(), reported.checkedUnder()));
    }
    changes++;
    return shape;
  }

  /** A report lacks the search path and the parameters' types, so a known shape keeps its own. */
  synchronized void putReported(DriftReport report, String reason) {
    KnownShape known = shapes.get(report.shape());
    put(
        known != null
            ? known.judged(Verdict.DRIFTED, 0, reason)
            : new KnownShape(
                report.shape(),
                report.textA(),
                List.of(),
                List.of(),
                report.zone(),
                report.writes(),
                false,
                Verdict.DRIFTED,
                0,
                reason,
                null));
  }

  /**
   * As {@link #put}, for the answer to a check. That finds any ban which is still open, even where
   * the shape's tables are gone.
   */
  synchronized KnownShape putChecked(KnownShape asked, KnownShape answer) {
    KnownShape old = shapes.get(asked.key());
    if (asked.verdict() == Verdict.DRIFTED
        && answer.verdict() == Verdict.UNCHECKED
        && asked.equals(old)) {
      weight += weightOf(answer) - weightOf(shapes.put(answer.key(), answer));
    }
    return put(answer);
  }

  synchronized boolean needsEngineA(long key) {
    KnownShape shape = shapes.get(key);
    return shape != null && shape.needsEngineA();
  }

  /** Each proxy knows only its own runs, so its pass says nothing against another's refusal. */
  private static boolean outweighs(KnownShape old, KnownShape reported) {
    if (old.gaveUpAtMillis() != null) {
      return reported.gaveUpAtMillis() == null;
    }
    return reported.verdict() == Verdict.UNCHECKED
        || (reported.verdict() == Verdict.PASSED
            && old.verdict() == Verdict.BLOCKED
            && old.checkedUnder() == reported.checkedUnder());
  }

  /** Lets a later build pass these shapes, although engine B once gave up a run of them. */
  synchronized void forgetGivingUp(Set<Long> keys) {
    keys.forEach(key -> shapes.computeIfPresent(key, (_, shape) -> shape.givenUpAt(null)));
    changes++;
  }

  synchronized void addUse(long shape, long[] tableIds) {
    List<Long> use = Arrays.stream(tableIds).boxed().toList();
    if (shapes.containsKey(shape) && uses.computeIfAbsent(shape, _ -> new HashSet<>()).add(use)) {
      weight += weightOf(use);
      useCount++;
      noteMoreUse(shape);
      changes++;
    }
  }

  private void trim() {
    while (recentPasses.size() > MAX_SHAPES) {
      recentPasses.pollFirstEntry();
    }
    if (shapes.size() <= MAX_SHAPES && useCount <= MAX_USES && weight <= maxWeight) {
      return;
    }
    for (KnownShape shape :
        shapes.values().stream()
            .sorted(
                Comparator.comparing(each -> each.repeated() || each.verdict() == Verdict.BLOCKED))
            .toList()) {
      if (shapes.size() < MAX_SHAPES * 0.9
          && useCount < MAX_USES * 0.9
          && weight < maxWeight * 0.9) {
        return;
      }
      shapes.remove(shape.key());
      Set<List<Long>> dropped = Objects.requireNonNullElse(uses.remove(shape.key()), Set.of());
      useCount -= dropped.size();
      weight -= weightOf(shape) + dropped.stream().mapToLong(ShapeRegistry::weightOf).sum();
    }
  }

  /**
   * Whether the shape lacks a verdict under today's builds. One that came only once is left until
   * it comes again.
   */
  synchronized boolean needsCheck(KnownShape shape) {
    return shape.verdict() == Verdict.UNCHECKED
        ? shape.repeated()
        : shape.verdict() == Verdict.DRIFTED || shape.checkedUnder() != builds;
  }

  synchronized boolean knows(long shape) {
    return shapes.containsKey(shape);
  }

  synchronized boolean isUsedOnAnyOf(long shape, Set<Long> tables) {
    return uses.getOrDefault(shape, Set.of()).stream()
        .flatMap(List::stream)
        .anyMatch(tables::contains);
  }

  synchronized long changes() {
    return changes;
  }

  /** Notes that a shape has new tables or senders, which matters if it needs engine A. */
  synchronized void noteMoreUse(long key) {
    KnownShape shape = shapes.get(key);
    if (shape != null && shape.needsEngineA()) {
      needsNoted++;
    }
  }

  /** Grows whenever more is found to need engine A. */
  synchronized long needsNoted() {
    return needsNoted;
  }

  Contents contents() {
    return contents(_ -> true);
  }

  synchronized Contents contents(Predicate<KnownShape> wanted) {
    return new Contents(
        shapes.values().stream()
            .filter(wanted)
            .map(shape ->
                new Known(
                    shape,
                    uses.getOrDefault(shape.key(), Set.of()).stream()
                        .map(tables -> tables.stream().mapToLong(id -> id).toArray())
                        .toList()))
            .toList());
  }

  /**
   * Adds saved contents beneath whatever has been reported since. Of two verdicts it keeps the one
   * that needs engine A, which a survey checks again if it may be out of date.
   */
  synchronized void restore(Contents saved) {
    for (Known known : saved.shapes()) {
      KnownShape reported = shapes.get(known.shape().key());
      if (reported == null || (known.shape().needsEngineA() && !reported.needsEngineA())) {
        put(known.shape());
      }
      known.uses().forEach(tables -> addUse(known.shape().key(), tables));
    }
    trim();
  }
}
