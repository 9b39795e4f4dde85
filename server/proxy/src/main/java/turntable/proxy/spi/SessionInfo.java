package turntable.proxy.spi;

import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.metadata.Entries;
import turntable.metadata.Item;
import turntable.metadata.Rights;
import turntable.proxy.statistics.Statistics;
import turntable.sql.schema.Access;
import turntable.sql.schema.Namespace;
import turntable.sql.syntax.Sourced;
import turntable.sql.syntax.Statement;
import turntable.sql.type.SqlType;

/**
 * A session during one statement. Also {@code Environment.service(SessionInfo.class)} in a proxy.
 */
public interface SessionInfo {
  /** {@code source} says who set it, in the words of pg_settings. */
  record Setting(
      String name,
      String value,
      String description,
      String source,
      String builtIn,
      String afterReset) {}

  /** Whether a database has sessions. It is unknown while a proxy that had some is silent. */
  enum DatabaseUse {
    NONE,
    UNKNOWN,
    SOME
  }

  /** A named prepared statement, with when it was made in microseconds since 1970. */
  record PreparedInfo(
      String name, String text, long time, List<SqlType> parameters, boolean fromSql) {}

  record CursorInfo(
      String name, String text, boolean holdable, boolean binary, boolean scrollable) {}

  List<PreparedInfo> preparedStatements();

  List<CursorInfo> cursors();

  int processId();

  InetSocketAddress clientAddress();

  /** The proxy's address among the nodes, with the port that the client connected to. */
  InetSocketAddress serverAddress();

  String exportSnapshot();

  String database();

  /** The name of the database that the cluster started with. */
  String firstDatabase();

  /** The role that logged in. */
  Item sessionUser();

  /** The role whose rights count, which SET ROLE changes. */
  Item currentUser();

  /** The current role's, as they are now, even if {@link #entries} are an older snapshot's. */
  Rights rights();

  /** Confirmed after the statement arrived, with the transaction's own changes on top. */
  Entries entries();

  /** The same session, with the entries that the catalogs show to its transaction. */
  SessionInfo atSnapshot();

  /** Throws inside a materialized view's query, which may leave nothing in the session. */
  void requireUnconfined(String action);

  /** Whether it is a past definition whose texts the current role may not read. */
  boolean isWithheld(Item definition);

  /** As {@link #entries}, but no older than a later read point. */
  Entries entriesAt(ReadPoint point);

  SessionSequences sequences();

  /**
   * What this session would send to engines for a statement, planned as if a client had sent it.
   * Nothing is run. Throws the error with which the statement would be refused.
   */
  Forecast foresee(Sourced<Statement> statement, @Nullable Entries supposed);

  /**
   * The same for any call of a routine, or for a relation's triggers. Refusals are among the gaps.
   */
  Forecast foresee(Item routine);

  /** How many triggers are running, one inside the other. */
  int triggerDepth();

  /** Stored and system relations under this session's search path. */
  Namespace namespace();

  /** The schemas of the search path that exist, without the implicit ones. */
  List<String> schemas();

  /** The stored name of the schema of this session's temporary tables, if it has made any. */
  @Nullable String tempSchema();

  /** Whether a role has a right on a schema, table, view or sequence. */
  boolean allowed(Item role, Item object, Access.Privilege privilege);

  /** As SHOW prints it, or null if there is no such setting. */
  @Nullable String setting(String name);

  void set(String name, @Nullable String value, boolean local);

  List<Setting> settings();

  /** The sessions of every proxy that answers, with what this user may not see left out. */
  List<Activity> activity();

  Statistics statistics();

  /** Sends the client a WARNING. */
  void warn(String message);

  /** A drop that relies on the answer must also drop the records under the database's entry. */
  DatabaseUse useOf(long databaseId);

  /** Waits while another session has a stored relation to itself. False if that has dropped it. */
  boolean awaitReadable(long relationId);

  /** Cancels the statement of a session on any proxy, or ends it. False if there is none. */
  boolean signal(int processId, boolean terminate);
}
