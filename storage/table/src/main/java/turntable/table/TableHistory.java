package turntable.table;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import turntable.blob.BlobException;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.TableLog;
import turntable.net.Deadline;
import turntable.net.Transport;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.table.cache.FileStore;
import turntable.table.format.Checkpoint;
import turntable.table.format.History;
import turntable.table.layer.Contents;

/** Reads a table's past: the catalog's tail, then the history files behind each checkpoint. */
public record TableHistory(Catalog catalog, FileStore store) {
  /** A statement has ten seconds in all, and needs some of them to try elsewhere. */
  private static final Duration CATALOG_WAIT = Duration.ofSeconds(8);

  public static Deadline deadline() {
    return Deadline.after(CATALOG_WAIT);
  }

  public Optional<TableLog> findLog(long tableId, long afterVersion, long minPosition) {
    return Transport.await(catalog.tableLog(tableId, afterVersion, minPosition, deadline()));
  }

  public TableLog log(long tableId, long afterVersion, long minPosition) {
    return findLog(tableId, afterVersion, minPosition)
        .orElseThrow(() ->
            new SqlException(
                SqlState.TABLE_DROPPED, "the table was dropped while the statement was running"));
  }

  /** Builds a version from the newest checkpoint that is not past it. */
  public Contents contentsAt(long tableId, long version, long position) {
    return contentsAt(requireVersion(log(tableId, 0, position), version), version);
  }

  private Contents contentsAt(TableLog log, long version) {
    Checkpoint checkpoint = Checkpoint.of(log);
    History after = null;
    while (checkpoint.version() > version) {
      after = requireNonNull(checkpoint.history());
      checkpoint = after.link(store).previous();
    }
    if (checkpoint.version() == version) {
      return checkpoint.contents();
    }
    return checkpoint
        .contents()
        .with(slice(after == null ? log.tail() : after.commits(store), 0, version));
  }

  /** Whatever has since become of the table. */
  public Contents contentsAsTheyWere(long tableId, long position) {
    TableLog log = logAsDefinedAt(tableId, position);
    return contentsAt(log, versionAt(log, position));
  }

  /** A log that reaches the position, and whose files have all the columns of then. */
  private TableLog logAsDefinedAt(long tableId, long position) {
    Predicate<TableLog> fits = log -> log.head().definedAt() <= position;
    return findLog(tableId, 0, position())
        .filter(fits)
        .or(() -> formerLog(tableId, position).filter(fits))
        .orElseThrow(() ->
            new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a table has since been dropped or redefined, and its earlier rows are no longer kept")
                .from(SqlException.Origin.TURNTABLE));
  }

  public Optional<TableLog> formerLog(long tableId, long position) {
    return Transport.await(catalog.formerLog(tableId, position, deadline()));
  }

  /** The answer is usually just before {@code near}, so the end of the tail is tried first. */
  long versionAt(long tableId, long position, long near) {
    for (long back = 8; ; back *= 32) {
      long after = Math.max(0, near - back);
      TableLog log = log(tableId, after, position);
      if (after <= log.checkpointVersion()) {
        return versionAt(log, position);
      }
      long reached = log.tail().stream().filter(commit -> commit.position() <= position).count();
      if (reached > 0) {
        return after + reached;
      }
    }
  }

  private long versionAt(TableLog log, long position) {
    Checkpoint checkpoint = Checkpoint.of(log);
    History after = null;
    while (checkpoint.position() > position) {
      after = requireNonNull(checkpoint.history());
      checkpoint = after.link(store).previous();
    }
    return checkpoint.version()
        + (after == null ? log.tail() : after.commits(store))
            .stream().filter(commit -> commit.position() <= position).count();
  }

  List<TableLog.Version> between(
      long tableId, long afterVersion, long throughVersion, long position) {
    TableLog log = requireVersion(log(tableId, afterVersion, position), throughVersion);
    Deque<List<TableLog.Version>> parts =
        new ArrayDeque<>(List.of(slice(log.tail(), afterVersion, throughVersion)));
    for (Checkpoint checkpoint = Checkpoint.of(log); checkpoint.version() > afterVersion; ) {
      History history = requireNonNull(checkpoint.history());
      checkpoint = history.link(store).previous();
      if (checkpoint.version() < throughVersion) {
        parts.addFirst(slice(history.commits(store), afterVersion, throughVersion));
      }
    }
    return parts.stream().flatMap(List::stream).toList();
  }

  /** The versions up to a position, back to those that clean-up has left, without their changes. */
  List<TableLog.Version> retained(long tableId, long position) {
    Optional<TableLog> log = findLog(tableId, 0, position);
    if (log.isEmpty()) {
      return List.of();
    }
    Deque<List<TableLog.Version>> parts =
        new ArrayDeque<>(List.of(withoutChanges(log.get().tail(), position)));
    Checkpoint checkpoint = Checkpoint.of(log.get());
    try {
      for (History history = checkpoint.history();
          history != null;
          history = checkpoint.history()) {
        parts.addFirst(withoutChanges(history.commits(store), position));
        checkpoint = history.link(store).previous();
      }
    } catch (BlobException e) {
      // The chain ends where clean-up cut it. A break that is not behind the horizon is a fault.
      if (checkpoint.position() > horizonOf(tableId)) {
        throw e;
      }
    }
    return parts.stream().flatMap(List::stream).toList();
  }

  /** The log's position now. */
  public long position() {
    return Transport.await(catalog.readPoint(new long[0], deadline())).position();
  }

  private long horizonOf(long tableId) {
    long least = horizon();
    return findLog(tableId, Long.MAX_VALUE, position())
        .map(log -> Math.max(least, log.horizon()))
        .orElse(Long.MAX_VALUE);
  }

  /** The least of the databases'. */
  public long horizon() {
    return Transport.await(catalog.advanceHorizon(0, deadline()));
  }

  private static List<TableLog.Version> withoutChanges(
      List<TableLog.Version> commits, long position) {
    byte[] none = {};
    return commits.stream()
        .filter(commit -> commit.position() <= position)
        .map(commit ->
            new TableLog.Version(
                commit.version(),
                commit.position(),
                commit.timeMillis(),
                commit.operation(),
                commit.engine(),
                commit.epoch(),
                commit.computedEpoch(),
                commit.shape(),
                none))
        .toList();
  }

  private static List<TableLog.Version> slice(
      List<TableLog.Version> commits, long after, long through) {
    return commits.stream()
        .filter(commit -> commit.version() > after && commit.version() <= through)
        .toList();
  }

  static TableLog requireVersion(TableLog log, long version) {
    if (log.head().version() < version) {
      throw new IllegalArgumentException(
          "table "
              + log.head().id()
              + " has no version "
              + version
              + " at position "
              + log.position());
    }
    return log;
  }
}
