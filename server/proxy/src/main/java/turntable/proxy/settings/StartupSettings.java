package turntable.proxy.settings;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.regex.Pattern;
import turntable.metadata.Item;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** The settings that a session starts with: its database's, its role's, then its client's. */
public final class StartupSettings {
  private static final Pattern WORD = Pattern.compile("(?s)(?:[^\\s\\\\]++|\\\\.?+)++");

  /** The other switches of PostgreSQL's server. Most are short for a setting. */
  private static final Pattern SWITCH = Pattern.compile("-[BbCDdEeFfhijklNnOPprSsTtvW]");

  private final Map<String, String> values = new HashMap<>();
  private final Map<String, String> sources = new HashMap<>();
  private final Item role;

  private StartupSettings(Item role) {
    this.role = role;
  }

  public static Settings of(
      Item role, Map<String, String> ofDatabase, Map<String, String> startup, int maxConnections) {
    StartupSettings start = new StartupSettings(role);
    ofDatabase.forEach((name, value) -> start.takeStored(name, value, "database"));
    role.role().settings().forEach((name, value) -> start.takeStored(name, value, "user"));
    start.readOptions(startup.getOrDefault("options", ""));
    startup.forEach((name, value) -> {
      switch (name) {
        case "options" -> {}
        case "replication" -> {
          if (value.equals("database") || Checks.bool(name, value).equals("on")) {
            throw SqlException.unsupported("a replication connection");
          }
        }
        default -> start.takeFromClient(name, value);
      }
    });
    start.values.put(Settings.SESSION_AUTHORIZATION, role.name());
    start.values.put(Settings.IS_SUPERUSER, role.role().administrator() ? "on" : "off");
    start.values.put(Settings.MAX_CONNECTIONS, Integer.toString(maxConnections));
    return new Settings(start.values, start.sources);
  }

  private void takeStored(String name, String value, String source) {
    try {
      put(name, Settings.check(name, value), source);
    } catch (SqlException refused) {
      // Earlier releases stored some values that are out of bounds. They must not lock the role
      // out.
      if (refused.state() != SqlState.INVALID_PARAMETER_VALUE) {
        throw refused;
      }
    }
  }

  private void takeFromClient(String name, String written) {
    Settings.requireChangeable(name, role.role()::administrator);
    String value = Settings.check(name, written);
    String key = Settings.keyOf(name);
    if (key.equals(Settings.PRIORITY)) {
      Priorities.requireAllowed(value, role.role().settings(), role.role()::administrator);
    }
    if (key.equals(Settings.DEFERRABLE)
        || (key.equals(Settings.ISOLATION) && !value.equals("read committed"))) {
      throw new SqlException(SqlState.ACTIVE_SQL_TRANSACTION, key + " cannot be set at login")
          .with('H', "Set default_" + key + ".");
    }
    if (key.equals(Settings.SESSION_AUTHORIZATION) && !value.equals(role.name())) {
      throw SqlException.unsupported("another session_authorization at login");
    }
    // It would last only for the transaction of the login.
    if (!key.equals(Settings.READ_ONLY)) {
      put(key, value, "client");
    }
  }

  private void put(String key, String value, String source) {
    values.put(key, value);
    sources.put(key, source);
  }

  /** They are a command line for PostgreSQL's server. */
  private void readOptions(String options) {
    Iterator<String> words =
        WORD.matcher(options)
            .results()
            .map(word -> word.group().replaceAll("(?s)\\\\(.?)", "$1"))
            .iterator();
    while (words.hasNext()) {
      String word = words.next();
      if (word.equals("--") && !words.hasNext()) {
        return;
      }
      if (SWITCH.matcher(word).lookingAt()) {
        throw SqlException.unsupported("the option " + word).with('H', "Use -c name=value.");
      }
      String option = word.equals("-c") && words.hasNext() ? word + words.next() : word;
      int equals = option.indexOf('=');
      if (equals < 0 || !(option.startsWith("-c") || option.startsWith("--"))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "invalid command-line argument for server process: " + option);
      }
      takeFromClient(option.substring(2, equals).replace('-', '_'), option.substring(equals + 1));
    }
  }
}
