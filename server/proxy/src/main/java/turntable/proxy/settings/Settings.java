package turntable.proxy.settings;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.controlapi.Slowdown;
import turntable.proxy.spi.SessionInfo;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.parse.Identifiers;
import turntable.sql.type.Texts;

/** One session's settings. Changes commit and roll back with its transactions. */
public final class Settings {
  public static final String SEARCH_PATH = "search_path";
  public static final String USUAL_SEARCH_PATH = "\"$user\", public";
  public static final String ROLE = "role";
  public static final String NO_ROLE = "none";
  public static final String SESSION_AUTHORIZATION = "session_authorization";
  public static final String IS_SUPERUSER = "is_superuser";
  public static final String MAX_CONNECTIONS = "max_connections";
  public static final String MIN_MESSAGES = "client_min_messages";
  public static final String DEFAULT_ISOLATION = "default_transaction_isolation";
  public static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
  public static final String DEFAULT_DEFERRABLE = "default_transaction_deferrable";
  public static final String DEFERRABLE = "transaction_deferrable";
  public static final String ISOLATION = "transaction_isolation";
  public static final String READ_ONLY = "transaction_read_only";
  public static final Set<String> TRANSACTION_MODES = Set.of(ISOLATION, READ_ONLY, DEFERRABLE);
  public static final String DEFAULT_ENGINE = "turntable.default_engine";
  public static final List<String> OF_CLUSTER = List.of(DEFAULT_ENGINE, Slowdown.LIMIT);
  static final String STATEMENT_TIMEOUT = "statement_timeout";
  static final String LOCK_TIMEOUT = "lock_timeout";
  static final String IDLE_TIMEOUT = "idle_session_timeout";
  static final String IDLE_IN_TRANSACTION_TIMEOUT = "idle_in_transaction_session_timeout";
  public static final String ENGINE = "turntable.engine";
  public static final String AS_OF = "turntable.as_of";
  public static final String PRIORITY = "turntable.priority";
  static final String RESULT_CACHE = "turntable.result_cache";
  static final String BATCH = "turntable.batch";
  static final String BATCH_ROWS = "turntable.batch_rows";
  static final String REPLICATION_ROLE = "session_replication_role";
  static final String TIME_LIMIT = "turntable.time_limit";
  static final String MEMORY_LIMIT = "turntable.memory_limit";
  static final String TRACE = "turntable.trace";
  static final String TRACE_ONE_IN = "turntable.trace_one_in";
  static final String TRACE_THRESHOLD = "turntable.trace_threshold";

  private static final Map<String, String> FORMER_NAMES =
      Map.of("sort_mem", "work_mem", "vacuum_mem", "maintenance_work_mem");

  /** Applications keep a few values of their own in settings with dotted names. */
  private static final int MAX_CHANGED = 1000;

  private static final Pattern CUSTOM_NAME =
      Pattern.compile("(?:(?:^|\\.)[a-zA-Z_\\P{ASCII}][\\w$\\P{ASCII}]*+)++");

  /** {@code kept} is what remains after a commit: everything but SET LOCAL. */
  public record State(Values current, Values kept) {}

  private final Values initial;

  /** Where each initial value came from, in the words of pg_settings. */
  private final Map<String, String> sources;

  /**
   * The dotted names that have been set. As in PostgreSQL, one reads as empty once its value is
   * undone.
   */
  private final Set<String> declared = new HashSet<>(0);

  private Values committed;
  private State state;
  private @Nullable Values reported;

  /** Takes values that are already checked, by their names in lower case. RESET returns to them. */
  Settings(Map<String, String> initial, Map<String, String> sources) {
    this.initial = new Values(Map.copyOf(initial), Map.of());
    this.sources = Map.copyOf(sources);
    committed = this.initial;
    state = new State(committed, committed);
  }

  /** The one spelling under which a setting is kept. */
  public static String keyOf(String name) {
    String key = Texts.lower(name);
    return FORMER_NAMES.getOrDefault(key, key);
  }

  /** The value as SHOW would print it. Throws if no role could give the setting that value. */
  public static String check(String name, String value) {
    requireChangeable(name, () -> true);
    if (keyOf(name).matches("plpgsql\\.(extra_errors|variable_conflict)")
        && !value.matches("(?i)none|error|")) {
      throw SqlException.unsupported("changing " + name);
    }
    Parameter parameter = Parameters.find(keyOf(name));
    return parameter == null
        ? value
        : parameter.check().apply(parameter.name(), Checks.byKind(Kind.of(name), value));
  }

  /** The same for one {@link #OF_CLUSTER}. No values stand for its default. */
  public static String checkForCluster(String key, List<String> values) {
    return values.isEmpty()
        ? requireNonNull(Parameters.find(key)).initial()
        : Checks.byKind(Kind.of(key), join(key, values));
  }

  /** What to tell the client if the value is too long to be kept whole. */
  public static Optional<SqlException> noticeOfCut(String key, String value) {
    String kept = Checks.cut(key, value);
    return kept.equals(value)
        ? Optional.empty()
        : Optional.of(
            new SqlException(
                SqlState.NAME_TOO_LONG,
                "identifier \"%s\" will be truncated to \"%s\"".formatted(value, kept)));
  }

  /** Throws unless a session may set and reset it. */
  public static void requireChangeable(String name, BooleanSupplier administrator) {
    Kind kind = Kind.find(name);
    if (kind == null) {
      requireCustomName(name);
      return;
    }
    refuseIfUnsupported(name);
    if (isForAdministrators(name)) {
      if (!administrator.getAsBoolean()) {
        throw denied(name);
      }
    } else if (OF_CLUSTER.contains(kind.name())) {
      throw new SqlException(
              SqlState.CANT_CHANGE_RUNTIME_PARAM,
              "parameter \"" + name + "\" belongs to the whole cluster")
          .with('H', "Use ALTER SYSTEM SET.");
    } else if (!kind.context().equals("user")) {
      throw new SqlException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
    }
  }

  private static void refuseIfUnsupported(String name) {
    if (Kind.find(name) != null && Parameters.find(keyOf(name)) == null) {
      throw SqlException.unsupported("the setting " + name);
    }
  }

  private static void requireCustomName(String name) {
    if (name.indexOf('.') < 0 || keyOf(name).startsWith("turntable.")) {
      throw unrecognized(name);
    }
    if (name.startsWith(".") || !CUSTOM_NAME.matcher(name).matches()) {
      throw new SqlException(
              SqlState.INVALID_NAME, "invalid configuration parameter name \"" + name + '"')
          .with(
              'D',
              "Custom parameter names must be two or more simple identifiers separated by dots.");
    }
  }

  static boolean isForAdministrators(String name) {
    return Kind.of(name).context().equals("superuser");
  }

  static SqlException denied(String name) {
    return new SqlException(
        SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"" + name + "\"");
  }

  /** The one value that a SET statement's list stands for. */
  public static String join(String name, List<String> values) {
    refuseIfUnsupported(name);
    if (name.equals(SEARCH_PATH)) {
      return values.stream().map(Identifiers::quote).collect(Collectors.joining(", "));
    }
    if (values.size() > 1 && !name.equals("datestyle")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "SET " + name + " takes only one argument");
    }
    return String.join(", ", values);
  }

  /** The name as SHOW heads its column. */
  public static String displayName(String name) {
    Parameter parameter = Parameters.find(keyOf(name));
    return parameter == null ? name : parameter.name();
  }

  public static SqlException unrecognized(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }

  public Values values() {
    return state.current();
  }

  /** Null if PostgreSQL would have no such setting either. */
  public @Nullable String find(String key) {
    String value = values().find(key);
    if (value == null) {
      refuseIfUnsupported(key);
    }
    return value == null && declared.contains(key) ? "" : value;
  }

  /** What RESET would restore. */
  public String initial(String key) {
    return Objects.requireNonNullElse(initial.find(key), "");
  }

  /** Stores a value that is already checked. Null restores the initial one. */
  public void put(String key, @Nullable String value, boolean local) {
    Values current = state.current().with(key, value);
    if (current.changedCount() > MAX_CHANGED) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can change at most " + MAX_CHANGED + " settings");
    }
    if (Parameters.find(key) == null && declared.size() < MAX_CHANGED) {
      declared.add(key);
    }
    state = new State(current, local ? state.kept() : state.kept().with(key, value));
  }

  /** As in PostgreSQL, this leaves the session's roles alone. */
  public void resetAll() {
    State before = state;
    state = new State(initial, initial);
    for (String key : List.of(SESSION_AUTHORIZATION, ROLE, IS_SUPERUSER)) {
      put(key, before.kept().get(key), false);
      put(key, before.current().get(key), true);
    }
  }

  /** Gives one setting the value that it had, unless it has since been set for the session. */
  public void undoLocal(String key, State before) {
    if (Objects.equals(state.kept().find(key), before.kept().find(key))) {
      put(key, before.current().isChanged(key) ? before.current().find(key) : null, true);
    }
  }

  public State save() {
    return state;
  }

  public void restore(State saved) {
    state = saved;
  }

  /** Runs work under earlier values. Whatever it sets outlasts it. */
  public void under(State earlier, Runnable work) {
    State present = state;
    state = earlier;
    try {
      work.run();
    } finally {
      state =
          new State(
              present.current().withChanges(earlier.current(), state.current()),
              present.kept().withChanges(earlier.kept(), state.kept()));
    }
  }

  public void endTransaction(boolean commit) {
    if (commit) {
      committed = state.kept();
    }
    state = new State(committed, committed);
  }

  /** Names each reported setting that changed since the last call. */
  public void report(BiConsumer<String, String> client) {
    Values now = values();
    if (now.equals(reported)) {
      return;
    }
    for (Parameter parameter : Parameters.REPORTED) {
      String value = now.get(parameter.key());
      if (reported == null || !reported.get(parameter.key()).equals(value)) {
        client.accept(parameter.name(), value);
      }
    }
    reported = now;
  }

  /** Lists every setting, with the value that {@code lookUp} gives for it. */
  public List<SessionInfo.Setting> list(Function<String, @Nullable String> lookUp) {
    return Parameters.ALL.stream()
        .filter(parameter -> Kind.of(parameter.name()).listed())
        .map(parameter -> {
          String value = requireNonNull(lookUp.apply(parameter.key()));
          return new SessionInfo.Setting(
              parameter.name(),
              value,
              parameter.description(),
              values().isChanged(parameter.key())
                  ? "session"
                  : sources.getOrDefault(
                      parameter.key(), value.equals(parameter.initial()) ? "default" : "override"),
              parameter.initial(),
              initial(parameter.key()));
        })
        .toList();
  }

  /** The settings of a session that is between transactions. */
  public record Carried(
      Map<String, String> initial,
      Map<String, String> sources,
      Map<String, String> changed,
      List<String> declared) {}

  public Carried carry() {
    return new Carried(initial.atLogin(), sources, committed.changed(), List.copyOf(declared));
  }

  /** Throws if one of them is unknown to this build, which could only ignore it. */
  public static Settings resume(Carried carried) {
    Stream.concat(carried.initial().keySet().stream(), carried.changed().keySet().stream())
        .filter(key -> Parameters.find(key) == null)
        .forEach(Settings::requireCustomName);
    Settings settings = new Settings(carried.initial(), carried.sources());
    settings.declared.addAll(carried.declared());
    settings.committed = new Values(settings.initial.atLogin(), carried.changed());
    settings.endTransaction(false);
    settings.reported = settings.committed;
    return settings;
  }
}
