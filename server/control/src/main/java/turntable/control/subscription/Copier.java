package turntable.control.subscription;

import java.io.ByteArrayOutputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;
import turntable.sql.SqlState;

/** Copies tables of the source to empty ones here. */
record Copier(Servers servers, Source source, Sql target, Progress progress) {
  /** Rows are passed on in pieces of about this size. */
  private static final int PIECE_BYTES = 64 << 10;

  /** What of a table can refuse a row. */
  private static final String DEFINITION =
      """
      SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = CAST(? AS text)::regclass
      UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = CAST(? AS text)::regclass
      UNION ALL SELECT concat_ws(' ', attname, atttypid, atttypmod, attnotnull) FROM pg_attribute WHERE attrelid = CAST(? AS text)::regclass
      ORDER BY 1\
      """;

  void requireEmpty(List<Published> tables) throws SQLException {
    source.tablesFitting(target, tables);
    for (Published table : tables) {
      if (!target.isEmpty(table.name())) {
        throw Sql.refusal(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "%s must be empty to be copied%s",
            table.name(),
            progress.names().contains(table.name())
                ? " again: the source has not sent all that happened to it"
                : "");
      }
    }
  }

  void copy(List<Published> tables, CopyFailures failures, AtomicInteger done) throws SQLException {
    for (Published table : tables) {
      for (long relative : table.relatives()) {
        progress.giveUp(target, relative);
      }
    }
    String started = source.started();
    try (Snapshot snapshot = Snapshot.take(servers)) {
      servers.forEach(
          tables,
          snapshot,
          (reader, table) -> {
            failures.watch(
                table, () -> circumstancesOf(table, started), () -> copy(reader, table, snapshot));
            done.incrementAndGet();
          });
    }
  }

  private @Nullable String circumstancesOf(Published table, String sourceStarted) {
    try (Sql here = servers.target()) {
      return sourceStarted + here.texts(DEFINITION, table.name(), table.name(), table.name());
    } catch (SQLException _) {
      // The copy meets that fault too, and reports it.
      return null;
    }
  }

  private void copy(Sql reader, Published published, Snapshot snapshot) throws SQLException {
    try (Sql writer = servers.target()) {
      Table table = Table.atSnapshot(reader, published.name());
      if (table == null || table.id() != published.id()) {
        throw Table.changedMeanwhile(published.name());
      }
      new Source(reader, servers.subscription).requireFit(table, writer);
      writer.connection().setAutoCommit(false);
      CopyIn rows = writer.copyIn(table.name(), table.storedColumns());
      pass(table.copyOut(reader, table.storedColumns()), rows);
      progress.noteCopy(
          writer,
          published,
          snapshot.position(),
          new Source(reader, servers.subscription).started());
      writer.connection().commit();
    }
  }

  static void pass(CopyOut from, CopyIn to) throws SQLException {
    ByteArrayOutputStream piece = new ByteArrayOutputStream();
    for (byte[] row; (row = from.readFromCopy()) != null; ) {
      piece.writeBytes(row);
      if (piece.size() > PIECE_BYTES) {
        to.writeToCopy(piece.toByteArray(), 0, piece.size());
        piece.reset();
      }
    }
    to.writeToCopy(piece.toByteArray(), 0, piece.size());
    to.endCopy();
  }
}
