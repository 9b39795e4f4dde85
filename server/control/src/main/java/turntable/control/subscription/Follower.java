package turntable.control.subscription;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import turntable.client.Endpoint;
import turntable.controlapi.Subscription;
import turntable.net.Deadline;
import turntable.sql.SqlState;

/** Brings this cluster up to a position of the source. Each attempt starts from stored progress. */
final class Follower {
  static final long FOR_EVER = Long.MAX_VALUE;

  /** Of changes that are gathered in memory. A larger transaction is written in several steps. */
  private static final int GATHERED_BYTES = 2 << 20;

  /** Of the source's log. A transaction that could not be gathered often has more like it after. */
  private static final int ONE_BY_ONE_BYTES = 64 << 10;

  private static final Duration POLL = Duration.ofMillis(5);

  /** How long the source must keep log that has nothing for us. */
  private static final Duration IDLE_ADVANCE = Duration.ofSeconds(2);

  /** How often the source is asked for commands that may have changed rows without a word. */
  private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

  /** How long a command bears faults that let no change through. */
  private static final Duration LONGEST_FAULT = Duration.ofSeconds(30);

  private final Subscription subscription;
  private final AtomicInteger copied = new AtomicInteger();
  private final Pulse pulse = new Pulse();
  private final CopyFailures copyFailures = new CopyFailures();
  private volatile int tables;
  private volatile long applied;
  private volatile boolean ofOneMoment;
  private volatile boolean compares;
  private volatile @Nullable Instant currentAsOf;
  private volatile @Nullable SQLException failure;

  /** The position of the newest transaction that could not be applied. */
  private long failedAt;

  private long oneByOneUntil;

  /** The ids of the tables that the source has truncated since the last comparison. */
  private final Set<Long> truncated = new HashSet<>();

  /** The ids of the tables whose publications leave out a kind of change. */
  private Set<Long> partlySent = Set.of();

  private final SentWrites sent = new SentWrites();

  Follower(Subscription subscription) {
    this.subscription = subscription;
  }

  Subscription.Status status() {
    SQLException last = failure;
    SQLException error = last != null ? last : copyFailures.worst().orElse(null);
    Instant asOf = currentAsOf;
    String state =
        error != null
            ? (isPassing(error) ? "retrying" : "stopped")
            : compares ? "waiting" : asOf == null || !ofOneMoment ? "copying" : "following";
    return new Subscription.Status(
        subscription.id(),
        state,
        copied.get(),
        tables,
        LogSequenceNumber.valueOf(applied).asString(),
        asOf == null ? null : Math.max(0, Duration.between(asOf, Instant.now()).toMillis() / 1e3),
        error == null ? copyFailures.delay() : error.getMessage());
  }

  /** Whether it comes from a fault, or a slot or lock in use. Those need no person. */
  static boolean isPassing(SQLException error) {
    return Endpoint.isRefusal(error)
        || Endpoint.isDoubt(error)
        || Sql.is(error, SqlState.OBJECT_IN_USE, SqlState.LOCK_NOT_AVAILABLE);
  }

  /** Brings this cluster to exactly the state that the source has now. */
  static Snapshot catchUp(Servers servers) throws SQLException {
    Snapshot snapshot = Snapshot.take(servers);
    Follower follower = new Follower(servers.subscription);
    long reached = -1;
    for (Deadline end = Deadline.after(LONGEST_FAULT); ; ) {
      try {
        follower.attempt(servers, snapshot.position());
        return snapshot;
      } catch (SQLException e) {
        end = follower.applied > reached ? Deadline.after(LONGEST_FAULT) : end;
        reached = follower.applied;
        if (!isPassing(e) || end.passed()) {
          throw e;
        }
        LockSupport.parkNanos(Worker.AFTER_FAULT.toNanos());
      }
    }
  }

  /** Returns once exactly the transactions whose commits lie before {@code until} are applied. */
  void attempt(Servers servers, long until) throws SQLException {
    try (Sql target = servers.target();
        Sql asked = servers.source()) {
      asked.limitSilence(Pulse.LONGEST_SILENCE);
      Source source = new Source(asked, subscription);
      Progress progress = new Progress(target, subscription);
      applied = progress.position();
      source.requireSameServer(progress);
      long horizon = source.horizon();
      List<Published> published = source.published();
      partlySent =
          published.stream().filter(table -> !table.complete()).map(Published::id).collect(toSet());
      String started = source.started();
      reviewNewColumns(asked, target, progress, published);
      reviewProgress(target, progress, published, started);
      copyNewTables(new Copier(servers, source, target, progress), published);
      noteFirstHorizons(target, progress, published, horizon);
      List<Published> doubted = published.stream().filter(progress::doubts).toList();
      // A command compares the tables itself.
      compares = until == FOR_EVER && !doubted.isEmpty();
      if (compares) {
        try (Snapshot snapshot = Snapshot.take(servers)) {
          apply(servers, source, target, progress, snapshot.position());
          new Doubts(servers, target, progress, sent, truncated)
              .settle(doubted, snapshot, started, horizon);
          truncated.clear();
        }
        throw new StartOver("tables have been compared");
      }
      apply(servers, source, target, progress, until);
    } catch (StartOver e) {
      throw e;
    } catch (SQLException | RuntimeException | OutOfMemoryError e) {
      throw noted(Sql.failureOf(e));
    }
  }

  private SQLException noted(SQLException error) {
    failure = error;
    return error;
  }

  private static void reviewNewColumns(
      Sql source, Sql target, Progress progress, List<Published> published) throws SQLException {
    for (Published table : published) {
      if (progress.follows(table) && progress.hasNewColumns(table)) {
        boolean agree =
            ColumnChanges.of(source, target, progress, table)
                .newColumnsAgree(source, target, progress.horizonOf(table));
        target.atomically(() -> progress.noteNewColumns(target, table, agree));
      }
    }
  }

  /** Earlier releases stored no stamps, and left copy_data = false to the first attempt. */
  private void reviewProgress(
      Sql target, Progress progress, List<Published> published, String started)
      throws SQLException {
    boolean skipsCopies =
        !subscription.copiesData()
            && progress.history().system() == 0
            && progress.names().isEmpty()
            && applied == subscription.start();
    target.atomically(() -> {
      for (Published table : published) {
        if (skipsCopies) {
          progress.noteUncopied(target, table);
        } else if (progress.isUnproven(table, started)
            && !Table.firesTriggers(target, table.name())) {
          progress.doubt(target, table);
        } else if (progress.hasOnlyGrown(table)) {
          progress.noteAgreement(target, table, started);
        }
      }
    });
  }

  private void copyNewTables(Copier copier, List<Published> published) throws SQLException {
    List<Published> uncopied =
        published.stream().filter(table -> !copier.progress().follows(table)).toList();
    ofOneMoment = uncopied.isEmpty() && copier.progress().isOfOneMoment();
    tables = published.size();
    copied.set(tables - uncopied.size());
    copyFailures.keepOnly(uncopied);
    if (!uncopied.isEmpty()) {
      copier.requireEmpty(uncopied);
      compares = false;
      failure = null;
      copyFailures.watchAll(() -> copier.copy(uncopied, copyFailures, copied));
    }
  }

  private static void noteFirstHorizons(
      Sql target, Progress progress, List<Published> published, long horizon) throws SQLException {
    target.atomically(() -> {
      for (Published table : published) {
        if (progress.horizonOf(table) == 0 && !progress.doubts(table)) {
          progress.noteHorizon(target, table, horizon);
        }
      }
    });
  }

  /** Only a table that is sent in part, or that has triggers here, can be meant to differ. */
  private void noteSent(long table, int transaction, boolean leavesRow) {
    if (oneByOneUntil == FOR_EVER || partlySent.contains(table)) {
      sent.note(table, transaction, leavesRow);
    }
  }

  private void apply(Servers servers, Source source, Sql target, Progress progress, long until)
      throws SQLException {
    try (ChangeStream stream = ChangeStream.open(servers, source, progress)) {
      Applier applier =
          new Applier(source, target, progress, oneByOneUntil, until == FOR_EVER, this::noteSent);
      try {
        target.atomically(() -> follow(source, stream, applier, until));
      } catch (SQLException failed) {
        SQLException e = BoundedMessages.explain(failed);
        if (isPassing(e)) {
          throw e;
        }
        failedAt = Math.max(failedAt, applier.transaction());
        if (applier.goesOneByOne()) {
          applier.giveUpIfOnlyACopyCures(e);
          throw e;
        }
        // Gathered changes can break a unique key where the source's order does not.
        oneByOneUntil =
            SqlState.TRIGGER_PROTOCOL_VIOLATED.code().equals(e.getSQLState())
                ? FOR_EVER
                : applier.transaction() + ONE_BY_ONE_BYTES;
        throw new StartOver(String.valueOf(e.getMessage()));
      } finally {
        truncated.addAll(applier.truncated);
      }
    }
  }

  private void follow(Source source, ChangeStream stream, Applier applier, long until)
      throws SQLException {
    long taken = applied;
    long written = 0;
    Output.Begin open = null;
    Instant newest = null;
    Deadline idleAdvance = Deadline.after(Duration.ZERO);
    Deadline look = Deadline.after(Duration.ZERO);
    boolean idle = false;
    pulse.noteNewStream();
    while (applied < until) {
      boolean between = open == null && taken == applied;
      if (between && until == FOR_EVER && sent.anyLately() && (idle || look.passed())) {
        applier.advanceHorizons(sent);
      }
      if (between && look.passed()) {
        tables = applier.requireAllFollowed();
        copied.set(tables);
        look = Deadline.after(LOOK_EVERY);
      }
      Output message = stream.next();
      idle = message == null;
      if (message instanceof Output.Begin begin && begin.commitPosition() >= until) {
        commit(stream, applier, Math.max(taken, until));
        return;
      } else if (message != null) {
        applier.take(message);
        if (message instanceof Output.Begin begin) {
          open = begin;
          sent.noteBegin();
        } else if (message instanceof Output.Commit commit) {
          if (commit.endPosition() > taken) {
            taken = commit.endPosition();
            stream.noteTaken(requireNonNull(open));
            newest = open.committedAt();
          }
          open = null;
        }
      } else {
        Instant sentBy = pulse.feel(source, stream);
        if (open == null && !stream.repeats()) {
          newest = sentBy == null ? newest : sentBy;
          long seen = Math.min(stream.seen(), until);
          taken = seen == until || idleAdvance.passed() ? Math.max(taken, seen) : taken;
        }
      }
      long gathered = stream.bytes() - written;
      if (open == null
          && (message == null || gathered > GATHERED_BYTES || applier.goesOneByOne())) {
        if (taken > applied) {
          commit(stream, applier, taken);
          idleAdvance = Deadline.after(IDLE_ADVANCE);
        }
        if (newest != null && applied > failedAt) {
          ofOneMoment = ofOneMoment || applier.isOfOneMoment();
          currentAsOf = newest;
          failure = null;
        }
        newest = null;
        written = stream.bytes();
      } else if (gathered > 2 * GATHERED_BYTES) {
        applier.flush();
        written = stream.bytes() - GATHERED_BYTES;
      }
      if (message == null) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private void commit(ChangeStream stream, Applier applier, long position) throws SQLException {
    applier.commit(position, stream.history());
    applied = position;
    stream.confirm(position);
  }
}
