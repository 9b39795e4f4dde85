package turntable.control.subscription;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import turntable.controlapi.Subscription;
import turntable.sql.SqlState;

/**
 * The slot's messages. A slot that is behind the stored position, as after a restart of the source,
 * sends the newest applied commit again. That shows whether the source's log is still the same.
 */
final class ChangeStream implements AutoCloseable {
  /** The source ends a stream that is silent, as it would be while a large change is written. */
  private static final Duration HEARTBEAT = Duration.ofMillis(500);

  private final Sql replication;
  private final long start;

  /** Guarded by this. */
  private final PGReplicationStream stream;

  private History history;
  private boolean repeats;
  private boolean awaitsLastCommit;
  private long bytes;

  private ChangeStream(Sql replication, Subscription subscription, long start, History history)
      throws SQLException {
    this.replication = replication;
    this.start = start;
    this.history = history;
    stream =
        replication
            .driver()
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(Sql.quote(requireNonNull(subscription.slot())))
            .withStartPosition(LogSequenceNumber.valueOf(history.lastCommit()))
            .withSlotOption("proto_version", 1)
            .withSlotOption(
                "publication_names", Sql.list(subscription.publications()).replace("'", "''"))
            .withStatusInterval(1, TimeUnit.SECONDS)
            .withAutomaticFlush(false)
            .start();
  }

  static ChangeStream open(Servers servers, Source source, Progress progress) throws SQLException {
    source.awaitFreeSlot();
    History history = progress.history().of(source);
    ChangeStream changes =
        new ChangeStream(servers.replication(), servers.subscription, progress.position(), history);
    // Asked while we hold the slot. The source would skip ahead without a word.
    long slot = source.slotPosition();
    if (slot > changes.start) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another reader has taken changes from the slot, or it was made anew; empty the tables and subscribe again");
    }
    changes.repeats = slot < changes.start;
    changes.awaitsLastCommit = history.committedAt() != 0 && slot <= history.lastCommit();
    Thread.ofPlatform().daemon().name("subscription heartbeat").start(changes::beat);
    return changes;
  }

  private void beat() {
    try {
      while (true) {
        Thread.sleep(HEARTBEAT);
        synchronized (this) {
          stream.forceUpdateStatus();
        }
      }
    } catch (SQLException | InterruptedException _) {
      // The stream is closed, or its reader meets the same failure.
    }
  }

  /** Null if none has arrived. */
  synchronized @Nullable Output next() throws SQLException {
    ByteBuffer read = stream.readPending();
    Output message = null;
    if (read != null) {
      bytes += read.remaining();
      message = Output.read(read);
    }
    if (repeats) {
      requireSameHistory(message);
    }
    return message;
  }

  private void requireSameHistory(@Nullable Output message) throws SQLException {
    if (message instanceof Output.Begin begin && begin.commitPosition() < start) {
      if (!history.endingWith(begin).equals(history)) {
        throw Source.goneBack();
      }
      awaitsLastCommit = false;
    } else if (message instanceof Output.Begin || (message == null && seen() >= start)) {
      if (awaitsLastCommit) {
        throw Source.goneBack();
      }
      repeats = false;
    }
  }

  /** Whether it has yet to reach the stored position. */
  boolean repeats() {
    return repeats;
  }

  /** Of all messages so far. */
  long bytes() {
    return bytes;
  }

  /** Between transactions, every commit before this has been read. */
  synchronized long seen() {
    return stream.getLastReceiveLSN().asLong();
  }

  void noteTaken(Output.Begin transaction) {
    history = history.endingWith(transaction);
  }

  History history() {
    return history;
  }

  /** Only for a position that is stored here, since the source forgets all before it. */
  synchronized void confirm(long position) throws SQLException {
    stream.setFlushedLSN(LogSequenceNumber.valueOf(position));
    stream.setAppliedLSN(LogSequenceNumber.valueOf(position));
    stream.forceUpdateStatus();
  }

  @Override
  public synchronized void close() throws SQLException {
    replication.close();
  }
}
