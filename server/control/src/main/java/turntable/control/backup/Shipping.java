package turntable.control.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.blob.BlobException;
import turntable.control.backup.Archive.Head;
import turntable.controlapi.ContinuousBackup.Gap;
import turntable.controlapi.ContinuousBackup.Progress;
import turntable.controlapi.ContinuousBackup.Reach;
import turntable.net.Deadline;
import turntable.net.RpcException;

/** Follows one order to keep a backup current, run after run, until it is closed. */
final class Shipping implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Shipping.class);

  /** With the time to store a segment, this is how much a lost cluster loses. */
  private static final Duration PAUSE = Duration.ofMillis(200);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

  /** An attempt at a base exports the whole catalog, and a lost file is slow to come back. */
  private static final Duration BASE_PAUSE = Duration.ofSeconds(20);

  /** These bound what a restore replays: about a minute's work. */
  private static final Duration BASE_EVERY = Duration.ofHours(1);

  private static final long BASE_POSITIONS = 5_000_000;

  /** A new run soon stops depending on the last, but not while the cluster gets over a fault. */
  private static final Duration BASE_AFTER_HAND_OVER = Duration.ofMinutes(1);

  private static final Duration LOOK_EVERY = Duration.ofMillis(20);

  /** Longer than a busy disk takes to sync one file. */
  private static final Duration MAX_SILENCE = Duration.ofSeconds(15);

  /** The past of the present run. */
  private record Earlier(long firstMillis, List<Gap> gaps) {}

  private final Shipper.Cluster cluster;
  private final long orderedAt;
  private final Duration retention;
  private final long beganMillis = System.currentTimeMillis();
  private final Thread thread;
  private volatile boolean closed;
  private volatile @Nullable Folder destination;
  private volatile @Nullable Shipper shipper;
  private volatile @Nullable Earlier earlier;
  private volatile @Nullable String problem;
  private volatile @Nullable String baseProblem;
  private volatile long storedAtNanos = System.nanoTime();

  Shipping(Shipper.Cluster cluster, Supplier<Folder> folder, long orderedAt, Duration retention) {
    this.cluster = cluster;
    this.orderedAt = orderedAt;
    this.retention = retention;
    thread = Thread.ofPlatform().daemon().name("backup").unstarted(() -> follow(folder));
    thread.start();
  }

  private interface Work {
    void run() throws InterruptedException;
  }

  private static void untilClosed(Work work) {
    try {
      work.run();
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void follow(Supplier<Folder> folder) {
    untilClosed(() -> {
      boolean whole = true;
      while (!closed) {
        try (Archive archive = new Archive(folder.get())) {
          destination = archive.folder();
          Shipper next = new Shipper(cluster, archive, whole, this::noteStored);
          whole = true;
          shipper = next;
          Ages ages = new Ages(archive, retention, System::nanoTime);
          survey(archive);
          keepCurrent(next, archive, ages);
        } catch (Shipper.Ended e) {
          whole = e.reason != Shipper.Ended.Reason.GAP;
          if (e.reason == Shipper.Ended.Reason.LOSS) {
            earlier = null;
          }
          problem = explain(e, problem);
          Thread.sleep(PAUSE);
        } catch (FileCopier.Gone e) {
          problem = explain(e, problem);
          Thread.sleep(BASE_PAUSE);
        } catch (RuntimeException e) {
          problem = explain(e, problem);
          Thread.sleep(e instanceof RpcException ? PAUSE : RETRY_PAUSE);
        }
      }
    });
  }

  private void keepCurrent(Shipper run, Archive archive, Ages ages) throws InterruptedException {
    Thread early =
        Thread.ofPlatform()
            .daemon()
            .name("backup files")
            .start(() -> untilClosed(() -> copyEarly(run)));
    Thread bases =
        Thread.ofPlatform()
            .daemon()
            .name("backup bases")
            .start(() -> untilClosed(() -> addBases(run, archive, ages)));
    try {
      while (!closed) {
        Deadline next = Deadline.after(PAUSE);
        try {
          boolean all = run.ship();
          noteStored();
          if (problem != null) {
            LOG.info("The continuous backup goes on");
            problem = null;
          }
          Thread.sleep(Duration.ofNanos(all ? next.remainingNanos() : 0));
        } catch (BlobException | RpcException e) {
          problem = explain(e, problem);
          Thread.sleep(PAUSE);
        }
      }
    } finally {
      bases.interrupt();
      early.interrupt();
    }
  }

  private void copyEarly(Shipper run) throws InterruptedException {
    EarlyCopier copier = run.earlyCopier();
    while (isPresent(run)) {
      copier.awaitNextRound();
      try {
        if (problem == null) {
          copier.round();
        }
      } catch (BlobException | RpcException e) {
        LOG.debug("The log will wait for these files: {}", e.getMessage());
      }
    }
  }

  private void addBases(Shipper run, Archive archive, Ages ages) throws InterruptedException {
    Duration every = retention.compareTo(BASE_EVERY) < 0 ? retention.dividedBy(2) : BASE_EVERY;
    Deadline due =
        Deadline.after(every).atMost(run.head().continues() ? BASE_AFTER_HAND_OVER : every);
    long last = run.head().position();
    baseProblem = null;
    while (isPresent(run)) {
      Thread.sleep(RETRY_PAUSE);
      if (problem != null || (!due.passed() && run.head().position() - last < BASE_POSITIONS)) {
        continue;
      }
      try {
        BaseCopy base = new BaseCopy(cluster.catalog());
        last = base.position();
        while (run.head().position() < last) {
          if (!isPresent(run)) {
            return;
          }
          Thread.sleep(LOOK_EVERY);
        }
        var _ = run.add(base);
        run.requireNewest();
        new Expiry(archive).keepFrom(ages.firstKeptMillis(run.head().millis()));
        survey(archive);
        baseProblem = null;
        due = Deadline.after(every);
      } catch (RuntimeException e) {
        baseProblem = explain(e, baseProblem);
        due = Deadline.after(every).atMost(BASE_AFTER_HAND_OVER);
      }
    }
  }

  private boolean isPresent(Shipper run) {
    return !closed && run.equals(shipper);
  }

  private void survey(Archive archive) {
    Timeline timeline = new Timeline(archive);
    Earlier known = earlier;
    for (Gap gap : timeline.gaps()) {
      if (known == null || !known.gaps().contains(gap)) {
        LOG.warn(
            "The continuous backup cannot restore the times between {} and {}",
            Instant.ofEpochMilli(gap.afterMillis()),
            Instant.ofEpochMilli(gap.beforeMillis()));
      }
    }
    if (timeline.bases().isEmpty()) {
      throw new Shipper.Ended(Shipper.Ended.Reason.LOSS, archive + " has lost every base");
    }
    earlier = new Earlier(timeline.bases().getFirst().millis(), timeline.gaps());
  }

  /** Logs a failure, unless it is the last one again. */
  private String explain(RuntimeException failure, @Nullable String last) {
    boolean expected =
        failure instanceof BlobException
            || failure instanceof RpcException
            || failure instanceof Shipper.Ended
            || failure instanceof FileCopier.Gone
            || failure instanceof IllegalStateException
            || failure instanceof IllegalArgumentException;
    String why = expected ? String.valueOf(failure.getMessage()) : failure.toString();
    if (!closed && !withoutNumbers(why).equals(withoutNumbers(String.valueOf(last)))) {
      LOG.atWarn()
          .setCause(expected ? null : failure)
          .log("The continuous backup is held up: {}", why);
    }
    return why;
  }

  private static String withoutNumbers(String message) {
    return message.replaceAll("\\p{XDigit}{8,}", "");
  }

  private void noteStored() {
    storedAtNanos = System.nanoTime();
  }

  long orderedAt() {
    return orderedAt;
  }

  /** How long it has been since the destination took anything. */
  Duration stalledFor() {
    return Duration.ofNanos(System.nanoTime() - storedAtNanos);
  }

  boolean hasReached(long position) {
    Shipper run = shipper;
    return run != null && run.head().position() >= position;
  }

  Progress progress() {
    Earlier before = earlier;
    Shipper run = shipper;
    Head head = run == null ? null : run.head();
    Folder folder = destination;
    Duration silence = folder == null ? Duration.ZERO : folder.silence();
    String why =
        silence.compareTo(MAX_SILENCE) > 0
            ? "%s has not answered for %d s".formatted(folder, silence.toSeconds())
            : problem;
    return new Progress(
        orderedAt,
        head == null || before == null
            ? null
            : new Reach(head.position(), before.firstMillis(), head.millis(), before.gaps()),
        Math.max(0, run == null ? System.currentTimeMillis() - beganMillis : run.lagMillis()),
        why == null ? baseProblem : why);
  }

  /** It does not wait, since a destination may hang. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
