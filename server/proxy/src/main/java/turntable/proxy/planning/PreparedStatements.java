package turntable.proxy.planning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.proxy.session.Session;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Charge;
import turntable.sql.memory.MemoryAccount;
import turntable.sql.parse.Parser;

/** A session's statements by name. The empty name is replaced freely. */
public final class PreparedStatements {
  /** Enough for a client to prepare a statement for each of its tables. */
  private static final int MAX_STATEMENTS = 100_000;

  /** A shorter text's plan is shared through the cache, which has its own bound. */
  private static final int MAX_SHORT_LENGTH = 16 << 10;

  /** As many short ones as a driver's cache holds are not counted, and so never refused. */
  private static final int UNCOUNTED_SHORT = 256;

  private static final int BYTES_PER_STATEMENT = 200;

  /** The text and its literals. See {@link #turnTo} for its plan. */
  private static final int BYTES_PER_CHARACTER = 3;

  private static final int PLAN_BYTES_PER_CHARACTER = 19;

  /** A command keeps its syntax tree, in which a token is about a node and a string. */
  private static final int BYTES_PER_TOKEN = 64;

  private final Map<String, Prepared> byName = new HashMap<>();
  private final Map<String, String> commands = new HashMap<>();
  private final Map<String, Long> times = new HashMap<>();
  private final Set<String> counted = new HashSet<>();
  private final Charge memory = MemoryAccount.ofHeap().open("this session's prepared statements");
  private @Nullable String lastNamed;

  /** Keeps what a PREPARE statement made, with the text and the time of its request. */
  public void put(String name, Prepared statement, String command, long time) {
    put(name, statement);
    times.put(name, time);
    commands.put(name, command);
  }

  public void put(String name, Prepared statement) {
    if (!name.isEmpty() && byName.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    if (!name.isEmpty() && byName.size() >= MAX_STATEMENTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can hold at most " + MAX_STATEMENTS + " prepared statements");
    }
    close(name);
    if (statement.text().length() > MAX_SHORT_LENGTH
        || (!name.isEmpty() && byName.size() > UNCOUNTED_SHORT)) {
      memory.add(bytesOf(statement));
      counted.add(name);
    }
    if (statement instanceof Planned planned
        && planned.plan() != null
        && planned.text().length() > MAX_SHORT_LENGTH) {
      planned.countPlanUntilReleased(
          memory, (long) PLAN_BYTES_PER_CHARACTER * planned.text().length());
    }
    byName.put(name, statement);
    if (!name.isEmpty()) {
      times.put(name, Session.now());
      turnTo(name);
    }
  }

  /** A run releases its plan. So that those which never run do not pile up, only one keeps it. */
  private void turnTo(String name) {
    if (lastNamed != null
        && !lastNamed.equals(name)
        && byName.get(lastNamed) instanceof Planned earlier) {
      earlier.releasePlan();
    }
    lastNamed = name;
  }

  private static long bytesOf(Prepared statement) {
    return BYTES_PER_STATEMENT
        + (long) BYTES_PER_CHARACTER * statement.text().length()
        + (statement instanceof Prepared.Utility
            ? BYTES_PER_TOKEN * Parser.countTokens(statement.text())
            : 0);
  }

  public Prepared get(String name) {
    Prepared statement = byName.get(name);
    if (statement == null && name.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME, "unnamed prepared statement does not exist");
    }
    if (statement == null) {
      // pgJDBC and asyncpg prepare the statement again when they see this routine's name.
      throw new SqlException(
              SqlState.INVALID_SQL_STATEMENT_NAME,
              "prepared statement \"" + name + "\" does not exist")
          .with('R', "FetchPreparedStatement");
    }
    if (counted.contains(name)) {
      turnTo(name);
    }
    return statement;
  }

  public @Nullable Prepared find(String name) {
    return byName.get(name);
  }

  public List<SessionInfo.PreparedInfo> list() {
    return byName.entrySet().stream()
        .filter(each -> !each.getKey().isEmpty())
        .map(each ->
            new SessionInfo.PreparedInfo(
                each.getKey(),
                commands.getOrDefault(each.getKey(), each.getValue().text()),
                requireNonNull(times.get(each.getKey())),
                each.getValue().parameters(),
                commands.containsKey(each.getKey())))
        .toList();
  }

  public void close(String name) {
    commands.remove(name);
    times.remove(name);
    Prepared closed = byName.remove(name);
    if (closed != null && counted.remove(name)) {
      memory.remove(bytesOf(closed));
      if (closed instanceof Planned planned) {
        planned.stopCountingPlan();
      }
    }
  }

  public void closeAll() {
    byName.keySet().stream().filter(name -> !name.isEmpty()).toList().forEach(this::close);
  }

  /** {@code command} is the PREPARE that made it, if one did. */
  public record Carried(
      String name, CarriedStatement statement, @Nullable String command, long time) {}

  public List<Carried> carry() {
    List<Carried> all = new ArrayList<>();
    byName.forEach((name, statement) ->
        all.add(
            new Carried(
                name,
                CarriedStatement.of(statement),
                commands.get(name),
                times.getOrDefault(name, 0L))));
    return all;
  }

  public void resume(Carried carried, Session session) {
    put(carried.name(), carried.statement().resume(session));
    commands.compute(carried.name(), (_, _) -> carried.command());
    times.replace(carried.name(), carried.time());
  }

  /** For the end of the session. */
  public void discard() {
    byName.clear();
    counted.clear();
    memory.close();
  }
}
