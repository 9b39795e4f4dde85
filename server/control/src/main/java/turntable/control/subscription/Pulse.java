package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import turntable.net.Deadline;
import turntable.sql.SqlState;

/** Tells a stream that has nothing to send from a dead one, by the end of the source's log. */
final class Pulse {
  private static final Duration ASK_EVERY = Duration.ofMillis(250);

  /** PostgreSQL's default for wal_receiver_timeout. */
  static final Duration LONGEST_SILENCE = Duration.ofSeconds(60);

  /** The log is also flushed by whole pages, which cuts a record that cannot be read yet. */
  private static final int PAGE_BYTES = 8192;

  /** Doubled at each expiry, since a source may also be silent over one huge transaction. */
  private Duration patience = LONGEST_SILENCE;

  private Deadline nextQuestion = Deadline.after(Duration.ZERO);
  private Deadline silence = Deadline.after(LONGEST_SILENCE);
  private @Nullable Instant askedAt;
  private long logEnd;
  private long heard;

  void noteNewStream() {
    heard = -1;
    askedAt = null;
  }

  /** For a stream that has no message now. Returns a new time by which it has sent all, if any. */
  @Nullable Instant feel(Source source, ChangeStream stream) throws SQLException {
    if (nextQuestion.passed()) {
      askedAt = Instant.now();
      logEnd = source.logEnd();
      nextQuestion = Deadline.after(ASK_EVERY);
    }
    long seen = stream.seen();
    boolean current =
        !stream.repeats() && seen >= logEnd - (logEnd % PAGE_BYTES == 0 ? PAGE_BYTES : 0);
    if (current || seen + stream.bytes() != heard) {
      heard = seen + stream.bytes();
      patience = current ? LONGEST_SILENCE : patience;
      silence = Deadline.after(patience);
    } else if (silence.passed()) {
      patience = patience.multipliedBy(2);
      throw Sql.refusal(SqlState.CONNECTION_FAILURE, "the source has stopped sending its changes");
    }
    if (!current) {
      return null;
    }
    Instant at = askedAt;
    askedAt = null;
    return at;
  }
}
