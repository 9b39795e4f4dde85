package turntable.proxy.settings;

import static java.util.Objects.requireNonNull;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.sql.type.Zones;

/** The settings at one moment, with those that every statement needs already read. Immutable. */
public final class Values {
  private final Map<String, String> changed;
  private final ZoneId zone;
  private final List<String> searchPath;
  private final @Nullable Engine forcedEngine;
  private final boolean resultCache;
  private final long statementMillis;
  private final long idleMillis;
  private final int lockMillis;
  private final String sessionUser;
  private final String currentUser;
  private final String defaultIsolation;
  private final boolean defaultReadOnly;
  private final long idleInTransactionMillis;

  Values(Map<String, String> changed) {
    this.changed = Map.copyOf(changed);
    zone = Zones.forSession(get("timezone"));
    searchPath = SearchPaths.parse(get(Settings.SEARCH_PATH));
    String engine = get(Settings.ENGINE);
    forcedEngine = engine.equals("auto") ? null : Engine.valueOf(engine.toUpperCase(Locale.ROOT));
    resultCache = isOn(Settings.RESULT_CACHE);
    statementMillis = millis(Settings.STATEMENT_TIMEOUT);
    sessionUser = get(Settings.SESSION_AUTHORIZATION);
    currentUser = get(Settings.ROLE).equals(Settings.NO_ROLE) ? sessionUser : get(Settings.ROLE);
    defaultIsolation = get(Settings.DEFAULT_ISOLATION);
    defaultReadOnly = isOn(Settings.DEFAULT_READ_ONLY);
    lockMillis = (int) millis(Settings.LOCK_TIMEOUT);
    idleMillis = millis(Settings.IDLE_TIMEOUT);
    idleInTransactionMillis = millis(Settings.IDLE_IN_TRANSACTION_TIMEOUT);
  }

  public String sessionUser() {
    return sessionUser;
  }

  public String currentUser() {
    return currentUser;
  }

  public String defaultIsolation() {
    return defaultIsolation;
  }

  public boolean defaultReadOnly() {
    return defaultReadOnly;
  }

  public ZoneId zone() {
    return zone;
  }

  /** As written, so it may hold {@code $user} and schemas that do not exist. */
  public List<String> searchPath() {
    return searchPath;
  }

  public @Nullable Engine forcedEngine() {
    return forcedEngine;
  }

  public boolean resultCache() {
    return resultCache;
  }

  /** Zero for no limit. */
  public long statementMillis() {
    return statementMillis;
  }

  /** Zero for no limit. */
  public long idleMillis(boolean inTransaction) {
    return inTransaction ? idleInTransactionMillis : idleMillis;
  }

  /** Zero for no limit. */
  public int lockMillis() {
    return lockMillis;
  }

  /** The value of a setting that is known to exist, by its name in lower case. */
  public String get(String key) {
    return requireNonNull(find(key), key);
  }

  private boolean isOn(String key) {
    return get(key).equals("on");
  }

  @Nullable String find(String key) {
    String value = changed.get(key);
    if (value != null) {
      return value;
    }
    Parameter parameter = Parameters.find(key);
    return parameter == null ? null : parameter.initial();
  }

  int changedCount() {
    return changed.size();
  }

  Values with(String key, String value) {
    Map<String, String> more = new HashMap<>(changed);
    more.put(key, value);
    return new Values(more);
  }

  private long millis(String key) {
    return Checks.milliseconds(key, get(key));
  }
}
