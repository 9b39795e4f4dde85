package turntable.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.Parser;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PreferQueryMode;

/** Sends requests by a detour, and returns only the results of their own statements. */
public final class Replay {
  private static final Pattern QUERY = form("[(\\s]*(SELECT|VALUES|TABLE|WITH)\\b.*");
  private static final Pattern WRITE = form("(WITH\\b.*\\s)?(INSERT|UPDATE|DELETE|MERGE)\\b.*");
  private static final Pattern RETURNING = form(".*\\bRETURNING\\b.*");
  private static final Pattern SELECT_INTO = form("SELECT\\b.*\\bINTO\\b.*");
  private static final Pattern COMMAND =
      form(
          "(?!.*\\b(CONCURRENTLY|DATABASE|SYSTEM|ATOMIC)\\b)"
              + "(CREATE|ALTER|DROP|TRUNCATE|GRANT|REVOKE|REFRESH|COMMENT)\\b.*");
  private static final Pattern NEW_TABLE =
      form(
          "(?!.*\\bPARTITION OF\\b)CREATE (?:TEMP |TEMPORARY |UNLOGGED )?TABLE"
              + " (?!IF )((?:[\\w.]|\"[^\"]*\")+)[ (].*");
  private static final Pattern INNER_PART =
      form("'[^']*'|(?<=[^(])\\([^()']*\\)|\\bFOR (NO KEY )?UPDATE\\b");

  /** Names the column in which a function says how many rows its statement wrote. */
  private static final String WRITTEN = "rows_written";

  private static final int RUNS = 3;

  /** Puts rows in words. */
  public interface Reader {
    String read(ResultSet rows) throws SQLException;
  }

  private record Sent(String sql, boolean answers) {}

  private final Detour detour;
  private final String schema;
  private final AtomicInteger names = new AtomicInteger();
  private boolean plansAnew;
  private Set<String> waiting = Set.of();

  /** The detour's functions go into {@code schema}. */
  public Replay(Detour detour, String schema) {
    this.detour = detour;
    this.schema = schema;
  }

  /**
   * For the oracle, whose functions would keep their plans past some changes, such as a new
   * overload.
   */
  public void planAnewEachTime() {
    plansAnew = true;
  }

  /** These are not rehearsed, or the rehearsal would be the one to wait. */
  public void expectWaitsOf(Set<String> requests) {
    waiting = requests;
  }

  private static Pattern form(String expression) {
    return Pattern.compile(expression, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  /** What must be defined before these requests are sent. */
  public List<String> definitions(Stream<String> requests) {
    return switch (detour) {
      case PREPARED, PIPELINE, BINARY, CURSOR, REPEATED, REHEARSED -> List.of();
      case AFTER_PREPARE -> List.of("CREATE TABLE " + schema + ".idle (id int)");
      case TRIGGER ->
          List.of(
              function(
                  "idle", "trigger", "IF tg_op = 'DELETE' THEN RETURN old; END IF; RETURN new"));
      case CHECK -> List.of(function("idle", "bool STABLE", "RETURN true"));
      case FUNCTION ->
          requests
              .flatMap(request -> statements(request).stream())
              .filter(Replay::fitsInFunction)
              .distinct()
              .map(this::functionAround)
              .toList();
    };
  }

  private String functionAround(String sql) {
    return returnsRows(sql)
        ? function(
            nameOf(sql),
            "SETOF text",
            """
            FOR replayed_row IN %s
            LOOP RETURN NEXT pg_catalog.array_to_string(pg_catalog.string_to_array(
              pg_catalog.left(pg_catalog.substr(replayed_row::pg_catalog.text, 2), -1), ',', ''), '|', 'null');
            END LOOP\
            """
                .formatted(sql))
        : function(
            nameOf(sql),
            "bigint",
            sql + "\n; GET DIAGNOSTICS replayed_count = ROW_COUNT; RETURN replayed_count");
  }

  private String function(String name, String result, String body) {
    return """
    SET check_function_bodies = off;
    CREATE FUNCTION %s.%s() RETURNS %s LANGUAGE plpgsql AS $replay$
      DECLARE replayed_row record; replayed_count bigint; BEGIN %s; END $replay$\
    """
        .formatted(schema, name, result, body);
  }

  public List<String> send(Connection connection, String request, Reader reader)
      throws SQLException {
    List<Sent> all = diverted(statements(request));
    QueryExecutor driver = connection.unwrap(BaseConnection.class).getQueryExecutor();
    // Only in a string can a cursor do without BEGIN.
    if (detour == Detour.AFTER_PREPARE || detour == Detour.CURSOR) {
      driver.setPreferQueryMode(PreferQueryMode.SIMPLE);
    }
    try (Statement statement = connection.createStatement()) {
      if (detour == Detour.BINARY && all.size() == 1) {
        statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
      }
      if (detour == Detour.REPEATED && all.size() == 1 && isQuery(all.getFirst().sql())) {
        for (int run = 1; run < RUNS; run++) {
          statement.execute(all.getFirst().sql());
        }
      }
      if (detour == Detour.REHEARSED
          && !waiting.contains(request)
          && all.size() == 1
          && has(WRITE, all.getFirst().sql())
          && driver.getTransactionState() != TransactionState.FAILED) {
        rehearse(
            all.getFirst().sql(), statement, driver.getTransactionState() == TransactionState.OPEN);
      }
      boolean hasRows =
          statement.execute(all.stream().map(Sent::sql).collect(Collectors.joining("\n;")));
      List<String> results = new ArrayList<>();
      for (Sent sent : all) {
        if (sent.answers()) {
          results.add(
              hasRows
                  ? read(statement.getResultSet(), reader)
                  : statement.getUpdateCount() + " rows");
        }
        hasRows = statement.getMoreResults();
      }
      return results;
    } finally {
      driver.setPreferQueryMode(PreferQueryMode.EXTENDED);
    }
  }

  private static void rehearse(String write, Statement statement, boolean inBlock)
      throws SQLException {
    statement.execute(inBlock ? "SAVEPOINT rehearsal" : "BEGIN");
    try {
      statement.execute(write);
    } catch (SQLException _) {
      // The run that counts will tell.
    }
    statement.execute(inBlock ? "ROLLBACK TO rehearsal; RELEASE rehearsal" : "ROLLBACK");
  }

  private static String read(ResultSet rows, Reader reader) throws SQLException {
    return rows.getMetaData().getColumnCount() == 1
            && rows.getMetaData().getColumnLabel(1).equals(WRITTEN)
            && rows.next()
        ? rows.getLong(1) + " rows"
        : reader.read(rows);
  }

  private List<Sent> diverted(List<String> statements) {
    List<Sent> all = new ArrayList<>();
    statements.forEach(sql -> all.addAll(diverted(sql)));
    String first = statements.getFirst();
    if (detour == Detour.AFTER_PREPARE && fitsInFunction(first)) {
      all.addFirst(added("PREPARE %s AS SELECT * FROM %s.idle".formatted(newName(), schema)));
    } else if (detour == Detour.PIPELINE && all.size() == 1 && isQueryOrWrite(first)) {
      all.add(added("SELECT 1"));
    }
    return all;
  }

  private List<Sent> diverted(String sql) {
    Matcher table = NEW_TABLE.matcher(sql);
    if (detour == Detour.PREPARED && isQueryOrWrite(sql)) {
      String name = newName();
      return List.of(added("PREPARE " + name + " AS " + sql), own("EXECUTE " + name));
    }
    if (detour == Detour.FUNCTION && fitsInFunction(sql)) {
      String call = schema + "." + nameOf(sql) + "()";
      Sent query =
          own(returnsRows(sql) ? "SELECT * FROM " + call : "SELECT " + call + " AS " + WRITTEN);
      return plansAnew ? List.of(added("DISCARD PLANS"), query) : List.of(query);
    }
    if (detour == Detour.CURSOR && isQuery(sql) && !RETURNING.matcher(sql).matches()) {
      String name = newName();
      return List.of(
          added("DECLARE " + name + " NO SCROLL CURSOR FOR " + sql),
          own("FETCH ALL " + name),
          added("CLOSE " + name));
    }
    if (detour == Detour.TRIGGER && table.matches()) {
      return List.of(own(sql), trigger("BEFORE", table.group(1)), trigger("AFTER", table.group(1)));
    }
    if (detour == Detour.CHECK && table.matches()) {
      return List.of(
          own(sql),
          added(
              "ALTER TABLE %s ADD CONSTRAINT idle CHECK (%s.idle())"
                  .formatted(table.group(1), schema)));
    }
    return List.of(own(sql));
  }

  private Sent trigger(String timing, String table) {
    return added(
        "CREATE TRIGGER %s %s INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION %s.idle()"
            .formatted(newName(), timing, table, schema));
  }

  private static Sent own(String sql) {
    return new Sent(sql, true);
  }

  private static Sent added(String sql) {
    return new Sent(sql, false);
  }

  private String newName() {
    return schema + "_" + names.incrementAndGet();
  }

  private static String nameOf(String sql) {
    return "fn_%x".formatted(UUID.nameUUIDFromBytes(sql.getBytes(UTF_8)).getMostSignificantBits());
  }

  private static List<String> statements(String request) {
    return EmbeddedCluster.unchecked(
            () -> Parser.parseJdbcSql(request, true, false, true, false, false))
        .stream()
        .map(statement -> statement.nativeSql.strip())
        .toList();
  }

  private static boolean fitsInFunction(String sql) {
    return isQueryOrWrite(sql) || has(COMMAND, sql);
  }

  private static boolean returnsRows(String sql) {
    return isQuery(sql) || (has(WRITE, sql) && has(RETURNING, sql));
  }

  public static boolean isQueryOrWrite(String sql) {
    return isQuery(sql) || has(WRITE, sql);
  }

  private static boolean isQuery(String sql) {
    return has(QUERY, sql) && !has(WRITE, sql) && !has(SELECT_INTO, sql);
  }

  /** Looks only at the outermost words. A wrong guess gives both servers the same bad statement. */
  private static boolean has(Pattern form, String sql) {
    String outer = INNER_PART.matcher(sql).replaceAll(" ");
    return outer.equals(sql) ? form.matcher(sql).matches() : has(form, outer);
  }
}
