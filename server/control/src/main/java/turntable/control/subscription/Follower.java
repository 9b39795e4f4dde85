package turntable.control.subscription;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import turntable.client.Endpoint;
import turntable.controlapi.Subscription;
import turntable.net.Deadline;
import turntable.sql.SqlState;

/** Brings this cluster up to a position of the source. Each attempt starts from stored progress. */
final class Follower {
  /** Of changes that are gathered in memory. A larger transaction is written in several steps. */
  private static final int GATHERED_BYTES = 2 << 20;

  private static final Duration POLL = Duration.ofMillis(5);

  /** How long the source must keep log that has nothing for us. */
  private static final Duration IDLE_ADVANCE = Duration.ofSeconds(2);

  /** How often a silent source is asked whether it is still there. */
  private static final Duration PING = Duration.ofMillis(500);

  private final Subscription subscription;
  private final AtomicInteger copied = new AtomicInteger();
  private volatile int tables;
  private volatile long applied;
  private volatile boolean ofOneMoment;
  private volatile @Nullable Instant currentAsOf;
  private volatile @Nullable SQLException failure;
  private long oneByOneUntil;
  private boolean firesTriggers;

  Follower(Subscription subscription) {
    this.subscription = subscription;
  }

  Subscription.Status status() {
    SQLException error = failure;
    Instant asOf = currentAsOf;
    String state =
        error != null
            ? (isPassing(error) ? "retrying" : "stopped")
            : asOf == null || !ofOneMoment ? "copying" : "following";
    return new Subscription.Status(
        subscription.id(),
        state,
        copied.get(),
        tables,
        LogSequenceNumber.valueOf(applied).asString(),
        asOf == null ? null : Math.max(0, Duration.between(asOf, Instant.now()).toMillis() / 1e3),
        error == null ? null : error.getMessage());
  }

  /** Whether it comes from a fault, which needs no person. 55006 is a slot that is still in use. */
  static boolean isPassing(SQLException error) {
    return Endpoint.isRefusal(error)
        || Endpoint.isDoubt(error)
        || "55006".equals(error.getSQLState());
  }

  /** Returns once exactly the transactions whose commits lie before {@code until} are applied. */
  void attempt(Servers servers, long until) throws SQLException {
    try (Sql target = servers.target();
        Sql asked = servers.source()) {
      Source source = new Source(asked, subscription);
      Progress progress = new Progress(target, subscription);
      applied = progress.position();
      long listedAt = copyNewTables(servers, source, target, progress);
      try (Sql replication = servers.replication()) {
        Applier applier =
            new Applier(source, target, progress, listedAt, oneByOneUntil, firesTriggers);
        PGReplicationStream stream = open(replication);
        requireNoGap(source);
        followOrSlowDown(source, stream, applier, until);
      }
    } catch (SQLException e) {
      throw noted(e);
    } catch (RuntimeException e) {
      throw noted(new SQLException(e.toString(), SqlState.INTERNAL_ERROR.code(), e));
    }
  }

  private SQLException noted(SQLException error) {
    failure = error;
    return error;
  }

  private long copyNewTables(Servers servers, Source source, Sql target, Progress progress)
      throws SQLException {
    long listedAt =
        LogSequenceNumber.valueOf(source.sql().texts("SELECT pg_current_wal_lsn()").getFirst())
            .asLong();
    Map<String, List<String>> uncopied = source.uncopiedTables(progress);
    List<Table> published = source.tablesFitting(target, uncopied.keySet());
    ofOneMoment = published.isEmpty() && progress.isOfOneMoment();
    tables = source.publishedTables().size();
    copied.set(tables - published.size());
    // As in PostgreSQL, copy_data speaks only of the tables that the subscription starts with.
    if (!subscription.copiesData() && progress.hasNoTables() && applied == subscription.start()) {
      target.connection().setAutoCommit(false);
      for (Map.Entry<String, List<String>> table : uncopied.entrySet()) {
        progress.noteCopy(target, table.getKey(), 0, table.getValue());
      }
      target.connection().commit();
      copied.set(tables);
    } else if (!published.isEmpty()) {
      for (Table table : published) {
        requireEmpty(target, table);
      }
      failure = null;
      try (Snapshot snapshot = Snapshot.take(servers)) {
        servers.forEach(
            published,
            snapshot,
            (reader, table) ->
                copy(
                    reader,
                    table,
                    requireNonNull(uncopied.get(table.name())),
                    servers,
                    progress,
                    snapshot));
      }
    }
    return listedAt;
  }

  private static void requireEmpty(Sql target, Table table) throws SQLException {
    if (!target.texts("SELECT 1 FROM " + table.name() + " LIMIT 1").isEmpty()) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "%s must be empty to be copied", table.name());
    }
  }

  private void copy(
      Sql source,
      Table table,
      List<String> memberships,
      Servers servers,
      Progress progress,
      Snapshot snapshot)
      throws SQLException, IOException {
    String columns = Sql.list(table.storedColumns());
    try (Sql target = servers.target()) {
      target.connection().setAutoCommit(false);
      PGCopyOutputStream rows =
          new PGCopyOutputStream(
              target.driver(), "COPY %s (%s) FROM STDIN".formatted(table.name(), columns));
      source
          .copy()
          .copyOut("COPY (SELECT %s FROM %s) TO STDOUT".formatted(columns, table.ownRows()), rows);
      rows.endCopy();
      progress.noteCopy(target, table.name(), snapshot.position(), memberships);
      target.connection().commit();
    }
    copied.incrementAndGet();
  }

  private PGReplicationStream open(Sql replication) throws SQLException {
    return replication
        .driver()
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName("\"" + requireNonNull(subscription.slot()).replace("\"", "\"\"") + "\"")
        .withStartPosition(LogSequenceNumber.valueOf(applied))
        .withSlotOption("proto_version", 1)
        .withSlotOption(
            "publication_names", Sql.list(subscription.publications()).replace("'", "''"))
        .withStatusInterval(1, TimeUnit.SECONDS)
        .withAutomaticFlush(false)
        .start();
  }

  /** The source would skip ahead without a word. Asked while we hold the slot. */
  private void requireNoGap(Source source) throws SQLException {
    if (source.slotPosition() > applied) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another reader has taken changes from the slot, or it was made anew; empty the tables and subscribe again");
    }
  }

  /**
   * Gathered changes can break a unique key where the source's order does not. Nor do triggers take
   * them.
   */
  private void followOrSlowDown(
      Source source, PGReplicationStream stream, Applier applier, long until) throws SQLException {
    try {
      follow(source, stream, applier, until);
    } catch (SQLException e) {
      if (isPassing(e) || applier.goesOneByOne()) {
        throw e;
      }
      oneByOneUntil = applier.transaction();
      firesTriggers = SqlState.TRIGGER_PROTOCOL_VIOLATED.code().equals(e.getSQLState());
      throw new SQLException(e.getMessage(), SqlState.SERIALIZATION_FAILURE.code(), e);
    }
  }

  private void follow(Source source, PGReplicationStream stream, Applier applier, long until)
      throws SQLException {
    long taken = applied;
    int gathered = 0;
    Output.Begin open = null;
    Instant newest = null;
    Deadline idleAdvance = Deadline.after(Duration.ZERO);
    Deadline ping = Deadline.after(PING);
    while (applied < until) {
      ByteBuffer bytes = stream.readPending();
      if (bytes != null) {
        gathered += bytes.remaining();
        Output message = Output.read(bytes);
        if (message instanceof Output.Begin begin && begin.commitPosition() >= until) {
          commit(stream, applier, Math.max(taken, until));
          return;
        }
        applier.take(message);
        if (message instanceof Output.Begin begin) {
          open = begin;
        } else if (message instanceof Output.Commit commit) {
          taken = Math.max(taken, commit.endPosition());
          newest = requireNonNull(open).committedAt();
          open = null;
        }
      } else if (open == null) {
        long seen = Math.min(stream.getLastReceiveLSN().asLong(), until);
        taken = seen == until || idleAdvance.passed() ? Math.max(taken, seen) : taken;
      }
      if (open == null && (bytes == null || gathered > GATHERED_BYTES || applier.goesOneByOne())) {
        if (taken > applied) {
          commit(stream, applier, taken);
          idleAdvance = Deadline.after(IDLE_ADVANCE);
        }
        if (newest == null && ping.passed()) {
          // Silence means that nothing has changed only as long as the source answers.
          source.sql().run("SELECT");
          ping = Deadline.after(PING);
        }
        if (applied > oneByOneUntil) {
          ofOneMoment = ofOneMoment || applier.isOfOneMoment();
          failure = null;
          currentAsOf = requireNonNullElse(newest, Instant.now());
        }
        newest = null;
        gathered = 0;
      } else if (gathered > 2 * GATHERED_BYTES) {
        applier.flush();
        gathered = GATHERED_BYTES;
      }
      if (bytes == null) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  /** The source hears only of positions that are stored here, so it never forgets a later one. */
  private void commit(PGReplicationStream stream, Applier applier, long position)
      throws SQLException {
    applier.commit(position);
    applied = position;
    stream.setFlushedLSN(LogSequenceNumber.valueOf(position));
    stream.setAppliedLSN(LogSequenceNumber.valueOf(position));
    stream.forceUpdateStatus();
  }
}
