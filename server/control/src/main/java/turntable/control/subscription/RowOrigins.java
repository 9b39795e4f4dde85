package turntable.control.subscription;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shows that the source has sent a table's rows, from the transactions that wrote them there. This
 * serves where a comparison cannot, since the two sides are meant to differ.
 */
final class RowOrigins {
  /** A table with rows of its own, and the command that last wrote its row of pg_class. */
  private record Leaf(long id, boolean attached, long transaction, long command) {}

  private record Writer(long leaf, long transaction, long firstCommand) {}

  private final Source snapshot;
  private final Table table;
  private final IntSet sent;

  /** A condition on {@code xmin}: that its transaction is not before the horizon. */
  private final String recent;

  /**
   * @param horizon as in {@link Progress#horizonOf}
   * @param sent the transactions since then whose writes to the table have arrived
   */
  RowOrigins(Source snapshot, Table table, long horizon, IntSet sent) throws SQLException {
    this.snapshot = snapshot;
    this.table = table;
    this.sent = sent;
    long now =
        Long.parseLong(
            snapshot.sql().texts("SELECT txid_snapshot_xmax(txid_current_snapshot())").getFirst());
    recent =
        "(%d - xmin::text::int8) & 4294967295 <= %d"
            .formatted(now, horizon > now ? now : now - horizon);
  }

  boolean wereAllSent() throws SQLException {
    if (mayHaveBeenUnpublished()) {
      return false;
    }
    Map<Long, Leaf> suspects = new HashMap<>();
    changedLeaves().forEach(leaf -> suspects.put(leaf.id(), leaf));
    // A spell without a log ends in a rewrite, which leaves no old row. VACUUM FULL keeps them.
    withOldRows(
            suspects.values().stream()
                .filter(leaf -> !leaf.attached())
                .map(Leaf::id)
                .toArray(Long[]::new))
        .forEach(suspects::remove);
    for (Writer writer : writersOf(suspects.keySet().toArray(Long[]::new))) {
      Leaf leaf = suspects.get(writer.leaf());
      // ALTER TABLE writes the rows and then the catalog. After TRUNCATE, the order is the other.
      if (leaf == null
          || !sent.contains((int) writer.transaction())
          || (writer.transaction() == leaf.transaction()
              && writer.firstCommand() <= leaf.command())) {
        return false;
      }
    }
    return true;
  }

  /** Then even a delete may be missing, which no row shows. */
  private boolean mayHaveBeenUnpublished() throws SQLException {
    return !snapshot
        .sql()
        .texts(
            """
            WITH up (id) AS (SELECT ?::oid UNION SELECT relid::oid FROM pg_partition_ancestors(?::oid))
            SELECT 1 FROM pg_publication WHERE pubname = ANY (?) AND %1$s
            UNION SELECT 1 FROM pg_inherits WHERE inhrelid IN (TABLE up) AND %1$s
            UNION SELECT 1 FROM pg_depend WHERE classid = 'pg_class'::regclass
              AND objid IN (TABLE up) AND refclassid = 'pg_namespace'::regclass AND %1$s
            """
                .formatted(recent),
            table.id(),
            table.id(),
            snapshot.publications())
        .isEmpty();
  }

  private List<Leaf> changedLeaves() throws SQLException {
    return snapshot
        .sql()
        .query(
            row -> new Leaf(row.getLong(1), row.getBoolean(2), row.getLong(3), row.getLong(4)),
            """
            SELECT oid::int8, attached, xmin::text::int8, cmin::text::int8
            FROM pg_class c, LATERAL (SELECT EXISTS (SELECT FROM pg_inherits
              WHERE inhrelid IN (SELECT relid::oid FROM pg_partition_ancestors(c.oid)) AND %1$s)) a (attached)
            WHERE oid IN (SELECT ?::oid UNION SELECT relid::oid FROM pg_partition_tree(?::oid))
              AND relkind <> 'p' AND (attached OR %1$s)
            """
                .formatted(recent),
            table.id(),
            table.id());
  }

  private List<Long> withOldRows(Long[] leaves) throws SQLException {
    return snapshot
        .sql()
        .query(
            row -> row.getLong(1),
            "SELECT id::int8 FROM unnest(?::oid[]) u (id) WHERE EXISTS (SELECT FROM %s t WHERE t.tableoid = u.id AND NOT %s)"
                .formatted(table.ownRows(), recent),
            (Object) leaves);
  }

  /** If it leaves some out, one of those that it gives was not sent. */
  private List<Writer> writersOf(Long[] leaves) throws SQLException {
    // A row that has since been changed has that command's number in place of its own.
    return leaves.length == 0
        ? List.of()
        : snapshot
            .sql()
            .query(
                row -> new Writer(row.getLong(1), row.getLong(2), row.getLong(3)),
                """
                SELECT tableoid::int8, xmin::text::int8,
                  min(CASE xmax::text WHEN '0' THEN cmin::text::int8 ELSE 4294967296 END)
                FROM %s WHERE tableoid = ANY (?::oid[]) GROUP BY 1, 2 LIMIT %d
                """
                    .formatted(table.ownRows(), (long) leaves.length * sent.size() + 1),
                (Object) leaves);
  }
}
