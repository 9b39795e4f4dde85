package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.postgresql.replication.LogSequenceNumber;
import turntable.controlapi.Subscription;
import turntable.sql.SqlState;

/** What a subscription asks of its PostgreSQL, apart from rows. */
record Source(Sql sql, Subscription subscription) {
  private static final Duration POLL = Duration.ofMillis(10);
  private static final String SLOT = " FROM pg_replication_slots WHERE slot_name = ?";

  /** The ids of PostgreSQL's own objects are below this, and those of its types the same here. */
  static final long FIRST_USER_ID = 16_384;

  /** Their definitions, in the same order. */
  List<Table> tablesFitting(Sql target, List<Published> published) throws SQLException {
    List<Table> tables = new ArrayList<>();
    for (Published each : published) {
      tables.add(Table.read(sql, each.name()));
      requireFit(tables.getLast(), target);
    }
    return tables;
  }

  /** Refuses a table that this cluster would store, compare or sort in another way. */
  void requireFit(Table theirs, Sql target) throws SQLException {
    Table ours = Table.read(target, theirs.name());
    for (Table.Column column : theirs.columns().values()) {
      ours.requireLike(column);
    }
    if (!subscription.acceptsCollation()) {
      requireCollationC(theirs.name());
    }
  }

  /** The published tables, which must all have been copied. */
  List<Published> copiedTables(Sql target) throws SQLException {
    Progress progress = new Progress(target, subscription);
    requireSameServer(progress);
    List<Published> published = published();
    for (Published table : published) {
      if (!progress.follows(table)) {
        throw Sql.refusal(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "%s has not been copied yet", table.name());
      }
    }
    return published;
  }

  long system() throws SQLException {
    return Long.parseLong(
        sql.texts("SELECT system_identifier FROM pg_control_system()").getFirst());
  }

  /** Tells one run of the server from another. Within one, it cannot go back in time. */
  String started() throws SQLException {
    return sql.texts("SELECT extract(epoch FROM pg_postmaster_start_time())::text").getFirst();
  }

  /** Every transaction before this one has ended. */
  long horizon() throws SQLException {
    return Long.parseLong(
        sql.texts("SELECT txid_snapshot_xmin(txid_current_snapshot())").getFirst());
  }

  /** Of the log that is on disk, which is all that the source sends. */
  long logEnd() throws SQLException {
    return LogSequenceNumber.valueOf(sql.texts("SELECT pg_current_wal_flush_lsn()").getFirst())
        .asLong();
  }

  void requireSameServer(Progress progress) throws SQLException {
    long known = progress.history().system();
    if ((known != 0 && known != system()) || logEnd() < progress.furthest()) {
      throw goneBack();
    }
  }

  static SQLException goneBack() {
    return Sql.refusal(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the source is another server than before, or has gone back in time; empty the tables and subscribe again");
  }

  boolean hasGeneratedKey(long table) throws SQLException {
    return !sql.texts(
            """
            SELECT 1 FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
            WHERE indrelid = ?::oid AND (indisprimary OR indisreplident) AND attgenerated <> ''
            """,
            table)
        .isEmpty();
  }

  /** The partitions that have the same root as one of these. It waits for no lock. */
  List<Long> partitionsBeside(Collection<Long> ids) throws SQLException {
    return sql.query(
        row -> row.getLong(1),
        """
        SELECT oid::int8 FROM pg_class WHERE relispartition AND relkind = 'r' AND pg_partition_root(oid)
          IN (SELECT pg_partition_root(oid) FROM pg_class WHERE relispartition AND oid = ANY (?::oid[]))
        """,
        (Object) ids.toArray(Long[]::new));
  }

  /** The ids of its unlogged tables, and of the tables that they are partitions of. */
  List<Long> unlogged() throws SQLException {
    return sql.query(
        row -> row.getLong(1),
        """
        SELECT unnest(c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid)))::int8
        FROM pg_class c WHERE relkind = 'r' AND relpersistence = 'u'
        """);
  }

  Object publications() {
    return subscription.publications().toArray(String[]::new);
  }

  /** Largest first. */
  List<Published> published() throws SQLException {
    List<String> existing = sql.texts("SELECT pubname FROM pg_publication");
    for (String publication : subscription.publications()) {
      if (!existing.contains(publication)) {
        throw Sql.refusal(
            SqlState.UNDEFINED_OBJECT,
            "publication \"%s\" does not exist on the source",
            publication);
      }
    }
    // Before PostgreSQL 15 these columns do not exist.
    List<String> filtered =
        sql.texts(
            """
            SELECT prrelid::regclass FROM pg_publication_rel r JOIN pg_publication p ON p.oid = prpubid
            WHERE pubname = ANY (?) AND coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL
            """,
            publications());
    if (!filtered.isEmpty()) {
      throw Sql.refusal(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a row filter or column list, as on %s, is not supported",
          filtered.getFirst());
    }
    // A partition that one publication names is sent as its root's if another says so.
    List<Long> ids =
        sql.query(
            row -> row.getLong(1),
            """
            WITH t AS (SELECT DISTINCT to_regclass(format('%I.%I', schemaname, tablename)) AS id
              FROM pg_publication_tables WHERE pubname = ANY (?))
            SELECT id::oid::int8 FROM t WHERE NOT EXISTS
              (SELECT FROM pg_partition_ancestors(t.id) a WHERE a.relid <> t.id AND a.relid IN (SELECT id FROM t))
            ORDER BY pg_relation_size(id) DESC
            """,
            publications());
    Map<Long, Published> found = new HashMap<>();
    Published.among(this, ids).forEach(table -> found.put(table.id(), table));
    return ids.stream().flatMap(id -> Stream.ofNullable(found.get(id))).toList();
  }

  private void requireCollationC(String table) throws SQLException {
    List<String> others =
        sql.texts(
            """
            SELECT format('column "%s" of %s has the collation %s', attname, attrelid::regclass, name)
            FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation, pg_database d,
              unnest(CASE WHEN collname = 'default'
                THEN ARRAY[to_jsonb(d) ->> 'daticulocale', to_jsonb(d) ->> 'datlocale', datcollate::text, datctype::text]
                ELSE ARRAY[collname::text] END) AS name
            WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped
              AND datname = current_database() AND name NOT IN ('C', 'POSIX')
            """,
            table);
    if (!others.isEmpty()) {
      throw Sql.refusal(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s on the source; here text sorts by its bytes, and only ASCII letters have cases. If that is no harm, add WITH (accept_collation)",
          others.getFirst());
    }
  }

  /**
   * A new slot waits for the source's open transactions. This one goes with its connection, so
   * giving up on it leaves nothing behind.
   */
  String draftSlot() throws SQLException {
    if (!sql.texts("SELECT 1" + SLOT, subscription.slot()).isEmpty()) {
      throw Sql.refusal(
          SqlState.DUPLICATE_OBJECT,
          "replication slot \"%s\" already exists",
          String.valueOf(subscription.slot()));
    }
    String draft = Snapshot.newSlotName();
    sql.run("SELECT pg_create_logical_replication_slot(?, 'pgoutput', true)", draft);
    return draft;
  }

  void keepSlot(String draft) throws SQLException {
    sql.run("SELECT pg_copy_logical_replication_slot(?, ?, false)", draft, subscription.slot());
  }

  /** The source has forgotten the commits before it. */
  long slotPosition() throws SQLException {
    List<String> found =
        sql.texts(
            "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = ? AND plugin = 'pgoutput'",
            subscription.slot());
    if (found.isEmpty()) {
      throw Sql.refusal(
          SqlState.UNDEFINED_OBJECT,
          "replication slot \"%s\" does not exist on the source",
          String.valueOf(subscription.slot()));
    }
    return LogSequenceNumber.valueOf(found.getFirst()).asLong();
  }

  /** The slot's last reader takes a moment to go. */
  void awaitFreeSlot() throws SQLException {
    for (int i = 0;
        i < 300 && !sql.texts("SELECT 1" + SLOT + " AND active", subscription.slot()).isEmpty();
        i++) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  void dropSlot() throws SQLException {
    sql.run("SELECT pg_drop_replication_slot(slot_name)" + SLOT, subscription.slot());
  }
}
