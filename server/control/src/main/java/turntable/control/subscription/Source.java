package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.postgresql.replication.LogSequenceNumber;
import turntable.controlapi.Subscription;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/** What a subscription asks of its PostgreSQL, apart from rows. */
record Source(Sql sql, Subscription subscription) {
  private static final Duration POLL = Duration.ofMillis(10);

  /** Refuses a table that this cluster would store, compare or sort in another way. */
  List<Table> tablesFitting(Sql target, Collection<String> names) throws SQLException {
    List<Table> tables = new ArrayList<>();
    for (String name : names) {
      Table theirs = Table.read(sql, name);
      Table ours = Table.read(target, name);
      for (Table.Column column : theirs.columns().values()) {
        Table.Column own = ours.column(column.name());
        if (!own.type().equals(column.type()) || own.generated() != column.generated()) {
          throw Sql.refusal(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" of %s is %s on the source, and %s here",
              column.name(),
              name,
              describe(column),
              describe(own));
        }
      }
      if (!subscription.acceptsCollation()) {
        requireCollationC(name);
      }
      tables.add(theirs);
    }
    return tables;
  }

  private static String describe(Table.Column column) {
    return (column.generated() ? "a generated " : "") + column.type();
  }

  /**
   * Each way in which the table is published, by the ids of the table and of the catalog's row that
   * says so. One that ends never comes back, so while one lasts, no change has been left out.
   */
  List<String> memberships(String table) throws SQLException {
    String bySchema =
        "UNION SELECT n.oid FROM pg_publication_namespace n WHERE pnpubid = p.oid AND pnnspid = a.relnamespace";
    return sql.texts(
        """
        SELECT t::oid || '/' || m.id FROM to_regclass(?) t, pg_class a, pg_publication p,
          LATERAL (SELECT p.oid WHERE puballtables
            UNION SELECT r.oid FROM pg_publication_rel r WHERE prpubid = p.oid AND prrelid = a.oid %s) m (id)
        WHERE a.oid = ANY (t::oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(t))) AND pubname = ANY (?)
        """
            .formatted(
                sql.connection().getMetaData().getDatabaseMajorVersion() < 15 ? "" : bySchema),
        table,
        publications());
  }

  /** The published tables that need a copy, largest first, with their memberships. */
  Map<String, List<String>> uncopiedTables(Progress progress) throws SQLException {
    Map<String, List<String>> uncopied = new LinkedHashMap<>();
    for (String name : publishedTables()) {
      List<String> memberships = memberships(name);
      if (!progress.follows(name, memberships)) {
        uncopied.put(name, memberships);
      }
    }
    return uncopied;
  }

  private Object publications() {
    return subscription.publications().toArray(String[]::new);
  }

  List<String> publishedTables() throws SQLException {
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
    return sql.query(
        row -> Table.nameOf(row.getString(1), row.getString(2)),
        """
        WITH t AS (SELECT DISTINCT schemaname, tablename, format('%I.%I', schemaname, tablename)::regclass AS id
          FROM pg_publication_tables WHERE pubname = ANY (?))
        SELECT schemaname, tablename FROM t WHERE NOT EXISTS
          (SELECT FROM pg_partition_ancestors(t.id) a WHERE a.relid <> t.id AND a.relid IN (SELECT id FROM t))
        ORDER BY pg_relation_size(id) DESC
        """,
        publications());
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

  void createSlot() throws SQLException {
    sql.run("SELECT pg_create_logical_replication_slot(?, 'pgoutput')", subscription.slot());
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
  void dropSlot() throws SQLException {
    String slot = " FROM pg_replication_slots WHERE slot_name = ?";
    for (int i = 0;
        i < 300 && !sql.texts("SELECT 1" + slot + " AND active", subscription.slot()).isEmpty();
        i++) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    sql.run("SELECT pg_drop_replication_slot(slot_name)" + slot, subscription.slot());
  }

  /** Refuses a cutover that would leave rows, changes or writers behind. */
  void requireFitToFreeze() throws SQLException {
    requireAllTablesPublished();
    List<String> obstacles =
        sql.texts(
            """
            SELECT format('publication "%s" leaves out some kinds of change', pubname) FROM pg_publication
            WHERE pubname = ANY (?) AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)
            UNION ALL
            SELECT format('role %s has its own default_transaction_read_only', setrole::regrole)
            FROM pg_db_role_setting, pg_options_to_table(setconfig), pg_database d
            WHERE setrole <> 0 AND datname = current_database() AND setdatabase IN (0, d.oid)
              AND CASE option_name WHEN 'default_transaction_read_only' THEN NOT option_value::bool END
            """,
            publications());
    if (!obstacles.isEmpty()) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a cutover could lose writes, since the source's %s; stop the writers yourself, and compare",
          obstacles.getFirst());
    }
  }

  private void requireAllTablesPublished() throws SQLException {
    List<String> others =
        sql.query(
            row -> Table.nameOf(row.getString(1), row.getString(2)),
            """
            SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND NOT EXISTS
              (SELECT FROM (SELECT c.oid UNION SELECT relid FROM pg_partition_ancestors(c.oid)) a (id)
               WHERE id IN (SELECT unnest(?)::regclass))
            """,
            (Object) publishedTables().toArray(String[]::new));
    if (!others.isEmpty()) {
      throw Sql.refusal(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the source also has tables such as %s, so it cannot be made read-only; stop the writers of the published ones yourself",
          others.getFirst());
    }
  }

  /** Ends its clients' sessions, so that each connects again with the new setting. */
  void setReadOnly(boolean readOnly) throws SQLException {
    String database = Identifiers.quote(sql.texts("SELECT current_database()").getFirst());
    sql.run(
        "ALTER DATABASE "
            + database
            + (readOnly
                ? " SET default_transaction_read_only = on"
                : " RESET default_transaction_read_only"));
    String changedAt = sql.texts("SELECT clock_timestamp()::text").getFirst();
    while (!sql.texts(
            """
            SELECT pg_terminate_backend(pid) FROM pg_stat_activity
            WHERE datname = current_database() AND pid <> pg_backend_pid()
              AND (backend_type = 'client backend' AND backend_start < ?::timestamptz) IS NOT FALSE
            """,
            changedAt)
        .isEmpty()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
