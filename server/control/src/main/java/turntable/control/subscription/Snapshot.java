package turntable.control.subscription;

import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.UUID;
import org.postgresql.replication.LogSequenceNumber;
import turntable.sql.SqlState;

/** The source with exactly the transactions whose commits lie before {@code position}. */
record Snapshot(Sql holder, String name, long position) implements AutoCloseable {
  /** Only a new slot says which position a snapshot has. It goes with its connection. */
  static Snapshot take(Servers servers) throws SQLException {
    Sql holder = servers.holding(servers.replication());
    // The lock time-out starts anew for each transaction.
    holder.limitSilence(servers.snapshotPatience.multipliedBy(9).dividedBy(8));
    holder.run("SET lock_timeout = " + servers.snapshotPatience.toMillis());
    try {
      return exportedBy(holder);
    } catch (SQLException e) {
      throw Sql.is(e, SqlState.LOCK_NOT_AVAILABLE)
              || (servers.snapshotPatience.isPositive()
                  && e.getCause() instanceof SocketTimeoutException)
          ? Sql.refusal(
              SqlState.LOCK_NOT_AVAILABLE,
              "a writing transaction in another database of the source's server is still open; try again when it has ended")
          : e;
    }
  }

  private static Snapshot exportedBy(Sql holder) throws SQLException {
    return holder
        .query(
            row ->
                new Snapshot(
                    holder,
                    row.getString("snapshot_name"),
                    LogSequenceNumber.valueOf(row.getString("consistent_point")).asLong()),
            "CREATE_REPLICATION_SLOT "
                + newSlotName()
                + " TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT")
        .getFirst();
  }

  static String newSlotName() {
    return "turntable_" + UUID.randomUUID().toString().replace("-", "");
  }

  @Override
  public void close() throws SQLException {
    holder.close();
  }
}
