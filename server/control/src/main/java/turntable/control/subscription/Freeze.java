package turntable.control.subscription;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import turntable.net.Deadline;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;

/**
 * Stops the writes to the source's database. That becomes read-only by default, and triggers guard
 * its tables and definitions from the sessions that override or miss the default.
 *
 * <p>The comment on the triggers' schema names the cutover that did so. Each step checks it, so a
 * controller that was frozen can neither undo a later cutover nor start after one.
 */
final class Freeze {
  private static final String NAME = "turntable_cutover";
  private static final Duration POLL = Duration.ofMillis(10);

  /** How long a session that was told to end may take. */
  private static final Duration LONGEST_END = Duration.ofSeconds(10);

  /** A session reads the database's settings a moment before other sessions can see it. */
  private static final Duration LONGEST_LOGIN = Duration.ofMillis(1500);

  /** Over deadlock_timeout, after which autovacuum gives way. */
  private static final String LOCK_WAIT = "SET LOCAL lock_timeout = '2s'; ";

  private static final int LOCK_ATTEMPTS = 3;

  /** Our own transactions pass the triggers. A controller that freezes in one loses its locks. */
  private static final String WORKING =
      "SET LOCAL turntable_cutover.working = on; SET LOCAL idle_in_transaction_session_timeout = "
          + LONGEST_END.toMillis();

  private static final String SETTING =
      """
      SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig), pg_database d
      WHERE setrole = 0 AND setdatabase = d.oid AND datname = current_database()
        AND option_name = 'default_transaction_read_only'
      """;

  /** It looks at the setting, so that resetting that is enough to go back to the source. */
  private static final String FUNCTION =
      """
      CREATE OR REPLACE FUNCTION %s.%s() RETURNS %s LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$ BEGIN
        IF (%s)::bool AND current_setting('turntable_cutover.working', true) IS DISTINCT FROM 'on' THEN
          RAISE read_only_sql_transaction USING MESSAGE = 'this database is read-only, since Turntable has taken over from it';
        END IF;
        RETURN %s;
      END $$
      """;

  /** A trigger that an earlier cutover left may have been disabled since. */
  private static final String UNGUARDED_TABLES =
      """
      SELECT c.oid::regclass FROM pg_class c WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND c.oid >= 16384
        AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = ? AND tgenabled = 'A')
      """;

  private final String earlierOwner;

  /** The database's own default before any cutover. Empty if it had none. */
  private final String earlierSetting;

  private final String owner;

  /** Whether another subscription has taken over from the source, which must then stay closed. */
  private final boolean takenByAnother;

  Freeze(Source followed) throws SQLException {
    Sql source = followed.sql();
    earlierOwner = ownerOn(source);
    String setting = String.join("", source.texts(SETTING));
    earlierSetting =
        earlierOwner.isEmpty() || !setting.equals("on")
            ? setting
            : earlierOwner.substring(earlierOwner.indexOf('/') + 1);
    String slot = followed.subscription().slot() + " ";
    owner = slot + UUID.randomUUID() + "/" + earlierSetting;
    takenByAnother =
        setting.equals("on") && !earlierOwner.isEmpty() && !earlierOwner.startsWith(slot);
  }

  /** Refuses a source that would go on taking writes, or has some that would never arrive. */
  static void requirePossible(Source source, List<Published> published) throws SQLException {
    List<String> obstacles =
        source
            .sql()
            .texts(
                """
                SELECT format('table %s is not published', c.oid::regclass) FROM pg_class c
                WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND (relpersistence = 'u'
                  OR NOT (c.oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(c.oid))) && ?::oid[])
                UNION ALL
                SELECT format('publication "%s" leaves out some kinds of change', pubname) FROM pg_publication
                WHERE pubname = ANY (?) AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)
                UNION ALL
                SELECT format('role %s has its own default_transaction_read_only', setrole::regrole)
                FROM pg_db_role_setting, pg_options_to_table(setconfig), pg_database d
                WHERE setrole <> 0 AND datname = current_database() AND setdatabase IN (0, d.oid)
                  AND CASE option_name WHEN 'default_transaction_read_only' THEN NOT option_value::bool END
                UNION ALL
                SELECT format('own subscription "%s" writes to it', subname)
                FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE subenabled AND datname = current_database()
                UNION ALL
                SELECT format('prepared transaction "%s" may still commit', gid) FROM pg_prepared_xacts WHERE database = current_database()
                UNION ALL
                SELECT format('table %s does not belong to %s', oid::regclass, current_user) FROM pg_class
                WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384 AND NOT pg_has_role(relowner, 'USAGE')
                """,
                published.stream().map(Published::id).toArray(Long[]::new), source.publications());
    if (!obstacles.isEmpty()) {
      throw couldLoseWrites(obstacles.getFirst());
    }
  }

  /** It is tried and undone, since hosted servers let some roles do it that are no superusers. */
  static void requireEventTriggers(Sql source) throws SQLException {
    try {
      source.atomically(() -> {
        source.run(WORKING + "; CREATE SCHEMA IF NOT EXISTS " + NAME);
        guardDefinitions(source);
        source.connection().rollback();
      });
    } catch (SQLException e) {
      throw Sql.is(e, SqlState.INSUFFICIENT_PRIVILEGE)
          ? couldLoseWrites("role may not make an event trigger, as a superuser may")
          : e;
    }
  }

  static SQLException couldLoseWrites(String obstacle) {
    return Sql.refusal(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "a cutover could lose writes, since the source's %s; stop the writers yourself, and add --writers-stopped",
        obstacle);
  }

  private static void guardDefinitions(Sql source) throws SQLException {
    source.run("DROP EVENT TRIGGER IF EXISTS " + NAME);
    source.run(FUNCTION.formatted(NAME, "refuse_ddl", "event_trigger", SETTING, ""));
    source.run(
        "CREATE EVENT TRIGGER %1$s ON ddl_command_start EXECUTE FUNCTION %1$s.refuse_ddl()"
            .formatted(NAME));
    source.run("ALTER EVENT TRIGGER " + NAME + " ENABLE ALWAYS");
  }

  private static String ownerOn(Sql source) throws SQLException {
    return source
        .texts("SELECT coalesce(obj_description(to_regnamespace(?), 'pg_namespace'), '')", NAME)
        .getFirst();
  }

  /** Runs one transaction, and returns whether it did: it does not if another is the owner. */
  private static boolean asOwner(Sql source, String expected, Sql.Work work) throws SQLException {
    boolean[] owns = {false};
    source.atomically(() -> {
      source.run(WORKING);
      source.run("SELECT pg_advisory_xact_lock(hashtextextended(?, 0))", NAME);
      owns[0] = ownerOn(source).equals(expected);
      if (owns[0]) {
        work.run();
      }
    });
    return owns[0];
  }

  private static void requireOwned(boolean owned) throws SQLException {
    if (!owned) {
      throw Sql.refusal(SqlState.OBJECT_IN_USE, "another cutover has taken the source");
    }
  }

  void impose(Sql source) throws SQLException {
    requireOwned(
        asOwner(
            source,
            earlierOwner,
            () -> {
              if (earlierOwner.isEmpty()) {
                source.run("CREATE SCHEMA " + NAME);
              }
              setOwner(source, owner);
              source.run(FUNCTION.formatted(NAME, "refuse", "trigger", SETTING, "NULL"));
              guardDefinitions(source);
              setDefault(source, "on");
            }));
    endSessions(source, now(source));
    // Making a trigger also waits for each transaction that has written to the table.
    for (String table : source.texts(UNGUARDED_TABLES, NAME)) {
      alterTable(
          source,
          "DROP TRIGGER IF EXISTS %1$s ON %2$s; CREATE TRIGGER %1$s BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %2$s EXECUTE FUNCTION %1$s.refuse(); ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER %1$s"
              .formatted(NAME, table));
    }
  }

  private void alterTable(Sql source, String statement) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      try {
        requireOwned(asOwner(source, owner, () -> source.run(LOCK_WAIT + statement)));
        return;
      } catch (SQLException e) {
        if (attempt == LOCK_ATTEMPTS || !Sql.is(e, SqlState.LOCK_NOT_AVAILABLE)) {
          throw e;
        }
        endSessions(source, now(source));
      }
    }
  }

  /** Undoes whatever part of {@link #impose} was done, unless another cutover has taken over. */
  void lift(Sql source) throws SQLException {
    source.limitSilence(LONGEST_END);
    if (takenByAnother) {
      asOwner(source, owner, () -> setOwner(source, earlierOwner));
      return;
    }
    Sql.Work reopen =
        () -> {
          source.run("DROP EVENT TRIGGER IF EXISTS " + NAME);
          setDefault(source, earlierSetting);
        };
    if (!asOwner(source, owner, reopen)) {
      return;
    }
    String reopenedAt = now(source);
    try {
      endSessions(source, reopenedAt);
      LockSupport.parkNanos(LONGEST_LOGIN.toNanos());
      endSessions(source, reopenedAt);
    } catch (SQLException e) {
      // Some sessions are not ours to end.
      if (!Sql.is(e, SqlState.LOCK_NOT_AVAILABLE, SqlState.INSUFFICIENT_PRIVILEGE)) {
        throw e;
      }
    }
  }

  /** Follows {@link #lift}. It fails while a table is in use, and can then be called again. */
  void removeTriggers(Sql source) throws SQLException {
    source.limitSilence(LONGEST_END);
    for (String table :
        source.texts(
            "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = ? ORDER BY random()", NAME)) {
      // Clients are at work again, and would queue behind a long wait for a lock.
      String drop = "SET LOCAL lock_timeout = 200; DROP TRIGGER " + NAME + " ON " + table;
      asOwner(source, owner, () -> source.run(drop));
    }
    asOwner(source, owner, () -> source.run("DROP SCHEMA " + NAME + " CASCADE"));
  }

  private static void setOwner(Sql source, String owner) throws SQLException {
    source.run("COMMENT ON SCHEMA " + NAME + " IS " + Identifiers.literal(owner));
  }

  private static void setDefault(Sql source, String value) throws SQLException {
    source.run(
        "ALTER DATABASE "
            + Sql.quote(source.texts("SELECT current_database()").getFirst())
            + (value.isEmpty()
                ? " RESET default_transaction_read_only"
                : " SET default_transaction_read_only = " + Identifiers.literal(value)));
  }

  private static String now(Sql source) throws SQLException {
    return source.texts("SELECT clock_timestamp()::text").getFirst();
  }

  /** Ends the clients' older sessions, so that each connects again with the new default. */
  private static void endSessions(Sql source, String before) throws SQLException {
    // Of another role's session, only a privileged role sees the type and the start.
    String sessions =
        """
         FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid() AND usesysid IS NOT NULL
          AND (backend_type = 'client backend' AND backend_start < ?::timestamptz) IS NOT FALSE
        """;
    String end = "SELECT pg_terminate_backend(pid)" + sessions + " AND pid::text = ANY (?)";
    List<String> pids = source.texts("SELECT pid" + sessions, before);
    try {
      for (Deadline limit = Deadline.after(LONGEST_END);
          !source.texts(end, before, pids.toArray(String[]::new)).isEmpty();
          LockSupport.parkNanos(POLL.toNanos())) {
        if (limit.passed()) {
          throw Sql.refusal(SqlState.LOCK_NOT_AVAILABLE, "a session of the source does not end");
        }
      }
    } catch (SQLException e) {
      // One session that is not ours to end must not spare the others.
      for (String pid : Sql.is(e, SqlState.INSUFFICIENT_PRIVILEGE) ? pids : List.<String>of()) {
        try {
          source.texts(end, before, new String[] {pid});
        } catch (SQLException again) {
          e.addSuppressed(again);
        }
      }
      throw e;
    }
  }
}
