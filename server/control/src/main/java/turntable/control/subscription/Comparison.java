package turntable.control.subscription;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.postgresql.copy.CopyOut;

/** Compares every row of both servers, each at a snapshot of the same position. */
final class Comparison {
  /** The sum of the rows' hashes, which needs no order. */
  private record Contents(long rows, long hashes) {}

  private Comparison() {}

  /** For each table: its name, the rows on the source and here, and whether all are the same. */
  static List<List<String>> of(Servers servers, List<Table> tables, Snapshot snapshot, Sql target)
      throws SQLException {
    Map<String, List<String>> verdicts = new TreeMap<>();
    servers.forEach(
        tables,
        snapshot,
        (source, table) -> {
          Contents theirs = read(source, table, table.ownRows());
          synchronized (verdicts) {
            Contents ours = read(target, table, table.name());
            verdicts.put(
                table.name(),
                List.of(
                    table.name(),
                    String.valueOf(theirs.rows()),
                    String.valueOf(ours.rows()),
                    String.valueOf(theirs.equals(ours))));
          }
        });
    return List.copyOf(verdicts.values());
  }

  private static Contents read(Sql server, Table table, String from) throws SQLException {
    CopyOut copy =
        server
            .copy()
            .copyOut(
                "COPY (SELECT %s FROM %s) TO STDOUT"
                    .formatted(Sql.list(table.columns().keySet()), from));
    long rows = 0;
    long hashes = 0;
    for (byte[] row; (row = copy.readFromCopy()) != null; rows++) {
      hashes += UUID.nameUUIDFromBytes(row).getLeastSignificantBits();
    }
    return new Contents(rows, hashes);
  }
}
