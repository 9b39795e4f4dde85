package turntable.proxy.drift;

import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Caller;
import turntable.controlapi.KnownShape;
import turntable.net.Deadline;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.plan.Program;

/**
 * What this proxy knows of one shape. Its lock is held through a witness check, so that callers
 * share one.
 */
final class Watch {
  /** One run of a statement of this shape. */
  record Example(Statement statement, @Nullable List<@Nullable Object> parameters, ZoneId zone) {}

  /** Who sent a statement of this shape. */
  record Sent(Statement statement, Caller caller) {}

  final long key;
  final ReentrantLock checking = new ReentrantLock();

  final ReentrantLock checkingOnCluster = new ReentrantLock();

  /** Guarded by that lock. */
  ClusterCheck.@Nullable Outcome onCluster;

  /** Until when it stays on engine nodes, after a fault cut short its check on the cluster. */
  volatile @Nullable Deadline offClusterUntil;

  /** How long this proxy has worked on its checks, and nodes of engine B have been heard to. */
  final AtomicLong trialNanos = new AtomicLong();

  /** How often nodes of engine B have been heard to work on them. */
  final AtomicLong signsOfB = new AtomicLong();

  final Example example;
  volatile KnownShape known;
  volatile List<String> rules = List.of();
  volatile boolean beyondEngine;

  /** The drift reports that cover it by its {@link Likeness}. */
  final Set<Long> likeReports = new CopyOnWriteArraySet<>();

  /** Why it is quarantined, or null. Unlike a verdict, that ends with its report's release. */
  volatile @Nullable String banned;

  /** A recent run, of those that were not counted since the shape had passed. */
  volatile @Nullable Sent lastSent;

  /** The time at the proxy of the last run that was offered as a sample and needed an engine. */
  volatile long lastRunMicros;

  /** What a dry run samples if no run is on offer. */
  volatile Sampler.@Nullable Offer firstRun;

  final LongAdder runs = new LongAdder();
  private final long firstSeenAt = System.nanoTime();

  /** When a run was last offered as a sample. */
  volatile long offeredAt = System.nanoTime() - TimeUnit.HOURS.toNanos(1);

  // The engines' processor time on its samples. Guarded by the sampler.
  long sampledMicros;
  long lastSampleMicros;

  Watch(long key, Example example) {
    this.key = key;
    this.example = example;
    Statement statement = example.statement();
    known =
        new KnownShape(
            key,
            Shapes.kept(statement.text()),
            statement.searchPath(),
            statement.bound().parameters(),
            example.zone().getId(),
            statement.bound().program() instanceof Program.Write,
            false,
            KnownShape.Verdict.UNCHECKED,
            0,
            "",
            null);
  }

  /** What the controller is to know. */
  KnownShape told() {
    KnownShape shape = known;
    String ban = banned;
    return ban == null || shape.verdict() == KnownShape.Verdict.BLOCKED
        ? shape
        : shape.judged(KnownShape.Verdict.DRIFTED, shape.checkedUnder(), ban);
  }

  boolean isOffCluster() {
    Deadline until = offClusterUntil;
    return until != null && !until.passed();
  }

  /** Why engine B itself, rather than the rewriter, cannot run the shape under these builds. */
  Optional<String> engineLimit(long builds) {
    KnownShape shape = known;
    return beyondEngine
            && shape.verdict() == KnownShape.Verdict.BLOCKED
            && shape.checkedUnder() == builds
        ? Optional.of(shape.reason())
        : Optional.empty();
  }

  /** How many of its runs are more than a minute old, if they came evenly. */
  long runsBeforeLately() {
    double minutes = (System.nanoTime() - firstSeenAt) / 60e9;
    return (long) (runs.sum() * (1 - 1 / Math.max(1, minutes)));
  }

  boolean judgedUnder(long builds) {
    KnownShape shape = known;
    return shape.verdict() != KnownShape.Verdict.UNCHECKED && shape.checkedUnder() == builds;
  }

  /**
   * Adds the time since that reading of the clock to {@link #trialNanos}, and returns a new one.
   */
  long noteTrialSince(long nanoTime) {
    long now = System.nanoTime();
    trialNanos.addAndGet(now - nanoTime);
    return now;
  }

  /** As {@link #noteTrialSince}, for time that engine B has vouched for. */
  long noteWorkOfBSince(long nanoTime) {
    signsOfB.incrementAndGet();
    return noteTrialSince(nanoTime);
  }
}
