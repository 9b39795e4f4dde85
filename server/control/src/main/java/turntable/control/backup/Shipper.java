package turntable.control.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import turntable.blob.BlobException;
import turntable.blob.BlobStore;
import turntable.catalog.CatalogClient;
import turntable.catalog.api.Sighting;
import turntable.catalog.protocol.AppliedBatch;
import turntable.catalog.protocol.Reply;
import turntable.catalog.state.Command;
import turntable.control.backup.Archive.Head;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.table.TableFiles.Roots;
import turntable.table.TableHistory;

/**
 * One run of a backup. Files go first, then the log that names them, then the head, so the head is
 * never ahead of what can be restored. One thread ships, and others may add bases and files.
 */
public final class Shipper {
  /** What is backed up. */
  public record Cluster(
      CatalogClient catalog, BlobStore store, String database, String administrator) {}

  /** The run cannot go on. */
  static final class Ended extends RuntimeException {
    enum Reason {
      /** The next run must start with a base. */
      GAP,
      /** The destination no longer has what was reported. */
      LOSS,
      RIVAL
    }

    final Reason reason;

    Ended(Reason reason, String why) {
      super(why);
      this.reason = reason;
    }
  }

  /** While nothing commits, the head says so this often. */
  private static final Duration IDLE_HEAD = Duration.ofMillis(400);

  private final Cluster cluster;
  private final Archive archive;
  private final FileCopier copier;
  private final String run;
  private volatile Head head;
  private volatile long clockOffsetMillis;
  private long lastCommandMillis;
  private Deadline headDue = Deadline.after(Duration.ZERO);

  /** Returns once the run has a head. It goes on from the last run if it may and can. */
  Shipper(Cluster cluster, Archive archive, boolean mayContinue, Runnable onCopy) {
    this.cluster = cluster;
    this.archive = archive;
    copier = new FileCopier(cluster.store(), archive, onCopy);
    archive.requireMarked();
    Claim claim = Claim.stake(archive, cluster.catalog());
    claim.deleteEarlier();
    archive.deleteDrafts();
    run = claim.run();
    Timeline timeline = claim.timeline();
    String earlier = timeline.last().map(Timeline.Span::run).orElse(null);
    Head last = timeline.last().map(Timeline.Span::head).orElse(null);
    boolean kept =
        last != null && Timeline.fateOf(last.seen(), cluster.catalog()) == Sighting.Fate.KEPT;
    int recoveries =
        timeline.newestHead().map(Head::recoveries).orElse(0) + (kept || earlier == null ? 0 : 1);
    if (last != null && kept && mayContinue && hasBase(timeline) && isFollowedInLog(last)) {
      head = first(earlier, true, recoveries, last.position(), last.millis(), last.seen());
    } else {
      BaseCopy base = storeFirstBase();
      head = first(earlier, false, recoveries, base.position(), base.millis(), base.seen());
      claim.confirm();
    }
    archive.requireMarked();
    archive.write(Archive.HEADS + run, Archive.HEAD, head);
    lastCommandMillis = head.millis();
  }

  /** The first try flushes the tables that may name a lost file in vain. */
  private BaseCopy storeFirstBase() {
    try {
      return add(new BaseCopy(cluster.catalog()));
    } catch (FileCopier.Gone _) {
      return add(new BaseCopy(cluster.catalog()));
    }
  }

  EarlyCopier earlyCopier() {
    return new EarlyCopier(
        cluster.store(),
        copier,
        () -> Transport.await(cluster.catalog().oldestOpen(TableHistory.deadline())).least());
  }

  private static Head first(
      @Nullable String earlier,
      boolean continues,
      int recoveries,
      long position,
      long millis,
      Sighting seen) {
    return new Head(earlier, continues, recoveries, position, millis, position, millis, seen);
  }

  private static boolean hasBase(Timeline timeline) {
    return !timeline.bases().isEmpty()
        && Optional.of(timeline.from(timeline.bases().getLast()).getLast()).equals(timeline.last());
  }

  private boolean isFollowedInLog(Head last) {
    return !pull(last.position(), last.position()).forgotten();
  }

  private Reply.Batches pull(long after, long through) {
    return Transport.await(cluster.catalog().batches(after, through, TableHistory.deadline()));
  }

  static long confirmedPosition(CatalogClient catalog) {
    return Transport.await(catalog.readPoint(new long[0], TableHistory.deadline())).position();
  }

  String run() {
    return run;
  }

  Head head() {
    return head;
  }

  /** By the catalog's clock, which this machine's may be far from. It errs on the long side. */
  long lagMillis() {
    return System.currentTimeMillis() + clockOffsetMillis - head.millis();
  }

  /** Stores the next stretch of the log, and says whether that was all. It may be repeated. */
  boolean ship() {
    long began = System.nanoTime();
    long target = confirmedPosition(cluster.catalog());
    Sighting seen = Timeline.sighting(cluster.catalog());
    long pulledAt = System.currentTimeMillis();
    Reply.Batches pulled = pull(head.position(), target);
    if (pulled.forgotten()) {
      throw new Ended(Ended.Reason.GAP, "the catalog no longer has the commands that come next");
    }
    // By the catalog's clock, a time at which the read point had yet to be asked for.
    long askedAt = pulled.nowMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
    clockOffsetMillis = pulled.nowMillis() - pulledAt;
    List<AppliedBatch> batches = pulled.batches();
    if (batches.isEmpty()) {
      if (headDue.passed()) {
        advance(head.reaching(head.position(), askedAt, seen));
      }
      return true;
    }
    AppliedBatch last = batches.getLast();
    boolean all = last.last() >= target;
    long millis = Math.max(last.timeMillis() + 1, all ? askedAt : 0);
    String segment = Archive.segment(run, last.last());
    store(segment, new Archive.Segment(batches, millis));
    try {
      advance(head.reaching(last.last(), millis, seen));
    } catch (Ended e) {
      if (e.reason == Ended.Reason.LOSS) {
        // Log without a head would keep the next run from going on from an earlier one.
        archive.folder().delete(segment);
      }
      throw e;
    }
    lastCommandMillis = last.timeMillis();
    return all;
  }

  private void store(String name, Archive.Segment segment) {
    try {
      copier.copyNew(filesNamedIn(segment.batches()));
      long before = lastCommandMillis;
      for (AppliedBatch batch : segment.batches()) {
        new Fall(run, batch.after(), before, batch.timeMillis()).noteIn(archive);
        before = batch.timeMillis();
      }
      archive.write(name, Archive.SEGMENT, segment);
    } catch (FileCopier.Gone e) {
      throw new Ended(Ended.Reason.GAP, "the cluster no longer has a file: " + e.getMessage());
    } catch (BlobException e) {
      // A directory that was emptied refuses files, and its old position must not be reported.
      requireNewest();
      throw e;
    }
  }

  private List<Roots> filesNamedIn(List<AppliedBatch> batches) {
    List<Roots> roots = new ArrayList<>();
    for (AppliedBatch batch : batches) {
      List<Command> commands = batch.commands();
      for (int i = 0; i < commands.size(); i++) {
        if (batch.after() + i >= head.position() && !batch.wasInVain(i)) {
          roots.addAll(NamedFiles.by(commands.get(i)));
        }
      }
    }
    return roots;
  }

  private void advance(Head next) {
    requireNewest();
    new Fall(run, head.position(), head.millis(), next.millis()).noteIn(archive);
    archive.write(Archive.HEADS + run, Archive.HEAD, next);
    head = next;
    headDue = Deadline.after(IDLE_HEAD);
  }

  /** A destination that was emptied, or swapped for an older copy, takes files as before. */
  void requireNewest() {
    long stored = head.position();
    List<String> since = Timeline.runsIn(archive, Archive.HEADS, run.substring(0, 16)).toList();
    if (!since.contains(run)
        || Archive.ifSound(() -> archive.read(Archive.HEADS + run, Archive.HEAD))
            .filter(found -> found.position() < stored)
            .isPresent()) {
      throw new Ended(Ended.Reason.LOSS, archive + " has lost what this backup last stored");
    }
    if (!since.getLast().equals(run)) {
      throw new Ended(Ended.Reason.RIVAL, "another controller has begun to write to " + archive);
    }
  }

  /** Shortens later restores. The log must have been shipped as far as the copy. */
  BaseCopy add(BaseCopy base) {
    base.store(archive, run, copier, cluster);
    return base;
  }
}
