package turntable.control.subscription;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shows that the source has sent a table's rows, from the transactions that wrote them there. This
 * serves where a comparison cannot, since the two sides are meant to differ.
 */
final class RowOrigins {
  /** A table with rows of its own. */
  private record Leaf(long id, boolean attached, Outline.Storage storage) {}

  /** The rows of a leaf that one transaction wrote, and whether it may have rewritten them. */
  private record Writer(int transaction, long rows, boolean mayHaveRewritten) {}

  private final Source snapshot;
  private final Table table;
  private final Map<Long, Outline.Storage> before;
  private final Int2IntMap sent;
  private final String recent;

  /**
   * @param before the storage of the leaves that it had when it was last known to be right
   * @param horizon as in {@link Progress#horizonOf}
   * @param sent how many rows of the table have arrived from each transaction since then
   */
  RowOrigins(
      Source snapshot,
      Table table,
      Map<Long, Outline.Storage> before,
      long horizon,
      Int2IntMap sent)
      throws SQLException {
    this.snapshot = snapshot;
    this.table = table;
    this.before = before;
    this.sent = sent;
    recent = since(snapshot.sql(), horizon);
  }

  /** A condition on {@code xmin}: that its transaction is not before the horizon. */
  static String since(Sql source, long horizon) throws SQLException {
    long now =
        Long.parseLong(
            source.texts("SELECT txid_snapshot_xmax(txid_current_snapshot())").getFirst());
    return "(%d - xmin::text::int8) & 4294967295 <= %d"
        .formatted(now, horizon > now ? now : now - horizon);
  }

  boolean wereAllSent() throws SQLException {
    if (mayHaveBeenUnpublished()) {
      return false;
    }
    Map<Long, Leaf> suspects = new HashMap<>();
    for (Leaf leaf : changedLeaves()) {
      Outline.Storage then = before.get(leaf.id());
      Outline.Storage now = leaf.storage();
      if (then == null || leaf.attached()) {
        suspects.put(leaf.id(), leaf);
      } else if (then.file() != now.file() && (then.toast() == 0 || now.toast() == 0)) {
        suspects.put(leaf.id(), leaf);
      } else if (then.file() != now.file() && then.toast() != now.toast()) {
        // Unlike ALTER TABLE, a truncation or a vacuum keeps the table for long values.
        return false;
      }
    }
    // A spell without a log ends in a rewrite, which leaves no old row. VACUUM FULL keeps them.
    withOldRows(
            suspects.values().stream()
                .filter(leaf -> !leaf.attached())
                .map(Leaf::id)
                .toArray(Long[]::new))
        .forEach(suspects::remove);
    Int2LongOpenHashMap rows = new Int2LongOpenHashMap();
    for (Writer writer : writersOf(suspects.keySet().toArray(Long[]::new))) {
      rows.addTo(writer.transaction(), writer.rows());
      if (writer.mayHaveRewritten()
          || rows.get(writer.transaction()) > sent.get(writer.transaction())) {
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
            row ->
                new Leaf(
                    row.getLong(1),
                    row.getBoolean(2),
                    new Outline.Storage(row.getLong(3), row.getLong(4))),
            """
            SELECT oid::int8, attached, relfilenode::int8, reltoastrelid::int8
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

  /**
   * If it leaves some out, one of those that it gives was not sent. ALTER TABLE writes the rows and
   * then the catalog, while after TRUNCATE the order is the other. A later command may replace one
   * row of the catalog, so those of older indexes are asked too. Nor may it have altered a column,
   * unless it made or attached the leaf. Rows from before it attached the leaf were not sent.
   */
  private List<Writer> writersOf(Long[] leaves) throws SQLException {
    // A row that has since been changed has that command's number in place of its own.
    return leaves.length == 0
        ? List.of()
        : snapshot
            .sql()
            .query(
                row -> new Writer((int) row.getLong(1), row.getLong(2), row.getBoolean(3)),
                """
                SELECT writer, count,
                  EXISTS (SELECT FROM pg_class c WHERE c.xmin::text::int8 = writer AND c.cmin::text::int8 >= command
                    AND c.oid = ANY (leaf || ARRAY(SELECT indexrelid FROM pg_index i WHERE indrelid = leaf AND i.xmin <> c.xmin)))
                  OR EXISTS (SELECT FROM pg_inherits h WHERE h.xmin::text::int8 = writer AND h.cmin::text::int8 >= command
                    AND inhrelid IN (SELECT relid::oid FROM pg_partition_ancestors(leaf)))
                  OR EXISTS (SELECT FROM pg_attribute a WHERE attrelid = leaf AND a.xmin::text::int8 = writer
                    AND NOT a.xmin = ANY (SELECT xmin FROM pg_attribute WHERE attrelid = leaf AND attname = 'ctid'
                      UNION ALL SELECT xmin FROM pg_inherits WHERE inhrelid = leaf))
                FROM (SELECT tableoid, xmin::text::int8, count(*),
                    min(CASE xmax::text WHEN '0' THEN cmin::text::int8 ELSE 4294967296 END)
                  FROM %s WHERE tableoid = ANY (?::oid[]) GROUP BY 1, 2 LIMIT %d) w (leaf, writer, count, command)
                """
                    .formatted(table.ownRows(), (long) leaves.length * sent.size() + 1),
                (Object) leaves);
  }
}
