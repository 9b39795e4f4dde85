package turntable.proxy.settings;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.controlapi.Applying;
import turntable.controlapi.Subscription;
import turntable.engineapi.Terms;
import turntable.net.Share;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.Zones;

/** The settings at one moment, with those that every statement needs already read. Immutable. */
public final class Values {
  private static final int FIXED_BYTES = 256;
  private static final int BYTES_PER_SETTING = 24;
  private static final int BYTES_PER_SCHEMA = 64;

  private final Map<String, String> atLogin;
  private final Map<String, String> changed;
  private final ZoneId zone;
  private final IntervalStyle intervalStyle;
  private final List<String> searchPath;
  private final @Nullable Engine forcedEngine;
  private final boolean resultCache;
  private final @Nullable Instant asOf;
  private final long statementMillis;
  private final long timeLimitMillis;
  private final long idleMillis;
  private final Terms terms;
  private final boolean ofSubscription;
  private final boolean traced;
  private final int traceOneIn;
  private final long traceThresholdMillis;
  private final String sessionUser;
  private final String currentUser;
  private final String defaultIsolation;
  private final boolean defaultReadOnly;
  private final boolean defaultDeferrable;
  private final long idleInTransactionMillis;

  Values(Map<String, String> atLogin, Map<String, String> changed) {
    this.atLogin = atLogin;
    this.changed = Map.copyOf(changed);
    zone = Zones.forSession(get("timezone"));
    intervalStyle = IntervalStyle.named(get("intervalstyle"));
    searchPath = NameLists.parse(Settings.SEARCH_PATH, get(Settings.SEARCH_PATH));
    String engine = get(Settings.ENGINE);
    forcedEngine = engine.equals("auto") ? null : Engine.valueOf(engine.toUpperCase(Locale.ROOT));
    long batchRows =
        switch (get(Settings.BATCH)) {
          case "on" -> Terms.ALWAYS_BATCH;
          case "off" -> Terms.NEVER_BATCH;
          default -> Long.parseLong(get(Settings.BATCH_ROWS));
        };
    resultCache = isOn(Settings.RESULT_CACHE) && batchRows != Terms.ALWAYS_BATCH;
    String moment = get(Settings.AS_OF);
    asOf = moment.isEmpty() ? null : Instant.parse(moment);
    timeLimitMillis = amount(Settings.TIME_LIMIT);
    statementMillis =
        LongStream.of(amount(Settings.STATEMENT_TIMEOUT), timeLimitMillis)
            .filter(limit -> limit > 0)
            .min()
            .orElse(0);
    sessionUser = get(Settings.SESSION_AUTHORIZATION);
    currentUser = get(Settings.ROLE).equals(Settings.NO_ROLE) ? sessionUser : get(Settings.ROLE);
    defaultIsolation = get(Settings.DEFAULT_ISOLATION);
    defaultReadOnly = isOn(Settings.DEFAULT_READ_ONLY);
    defaultDeferrable = isOn(Settings.DEFAULT_DEFERRABLE);
    terms =
        new Terms((int) amount(Settings.LOCK_TIMEOUT), amount(Settings.MEMORY_LIMIT) << 10, null)
            .withBatchRows(batchRows)
            .withShare(
                new Share(
                    Priorities.named(get(Settings.PRIORITY)),
                    atLogin.getOrDefault(Settings.SESSION_AUTHORIZATION, "").hashCode()));
    ofSubscription = Subscription.APPLICATION.equals(atLogin.get("application_name"));
    traced = isOn(Settings.TRACE);
    traceThresholdMillis = amount(Settings.TRACE_THRESHOLD);
    traceOneIn = Integer.parseInt(get(Settings.TRACE_ONE_IN));
    idleMillis = amount(Settings.IDLE_TIMEOUT);
    idleInTransactionMillis = amount(Settings.IDLE_IN_TRANSACTION_TIMEOUT);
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

  public boolean defaultDeferrable() {
    return defaultDeferrable;
  }

  public boolean defaultReadOnly() {
    return defaultReadOnly;
  }

  public ZoneId zone() {
    return zone;
  }

  public IntervalStyle intervalStyle() {
    return intervalStyle;
  }

  /** As written, so it may hold {@code $user} and schemas that do not exist. */
  public List<String> searchPath() {
    return searchPath;
  }

  public @Nullable Engine forcedEngine() {
    return forcedEngine;
  }

  public boolean isReplica() {
    return get(Settings.REPLICATION_ROLE).equals("replica");
  }

  /** Whether the session signed in under the name that subscriptions use. */
  public boolean ofSubscription() {
    return ofSubscription;
  }

  /** Null unless this is a subscription that follows its source. */
  public @Nullable Applying applying() {
    return isReplica() ? Applying.named(find(Applying.SETTING)) : null;
  }

  /** Null for the present. */
  public @Nullable Instant asOf() {
    return asOf;
  }

  public boolean resultCache() {
    return resultCache;
  }

  /** Zero for no limit. */
  public long statementMillis() {
    return statementMillis;
  }

  /** The role's limit alone, or zero. */
  public long timeLimitMillis() {
    return timeLimitMillis;
  }

  /** Zero for no limit. */
  public long idleMillis(boolean inTransaction) {
    return inTransaction ? idleInTransactionMillis : idleMillis;
  }

  public Terms terms() {
    return terms;
  }

  public boolean traced() {
    return traced;
  }

  /** Zero if no transaction is sampled. */
  public int traceOneIn() {
    return traceOneIn;
  }

  public long traceThresholdMillis() {
    return traceThresholdMillis;
  }

  /** The value of a setting that is known to exist, by its name in lower case. */
  public String get(String key) {
    return requireNonNull(find(key), key);
  }

  private boolean isOn(String key) {
    return get(key).equals("on");
  }

  @Nullable String find(String key) {
    String value = changed.getOrDefault(key, atLogin.get(key));
    if (value != null) {
      return value;
    }
    Parameter parameter = Parameters.find(key);
    return parameter == null ? null : parameter.initial();
  }

  /** About what it takes on the heap, beside the texts that it shares with {@code earlier}. */
  public long bytesBeyond(@Nullable Values earlier) {
    if (equals(earlier)) {
      return 0;
    }
    long bytes = FIXED_BYTES;
    for (Map.Entry<String, String> each : changed.entrySet()) {
      boolean shared =
          earlier != null && isSame(each.getValue(), earlier.changed.get(each.getKey()));
      bytes +=
          BYTES_PER_SETTING
              + (shared ? 0 : 2L * (each.getKey().length() + each.getValue().length()));
    }
    return bytes + (long) BYTES_PER_SCHEMA * searchPath.size();
  }

  @SuppressWarnings("ReferenceEquality") // An equal text is another copy.
  private static boolean isSame(String one, @Nullable String other) {
    return one == other;
  }

  Map<String, String> atLogin() {
    return atLogin;
  }

  Map<String, String> changed() {
    return changed;
  }

  /** Whether these and other values of the same session say the same. */
  public boolean isLike(Values other) {
    return changed.equals(other.changed);
  }

  /** These, with the changes that led from one set of values to another. */
  Values withChanges(Values from, Values to) {
    Map<String, String> all = new HashMap<>(changed);
    Stream.concat(from.changed.keySet().stream(), to.changed.keySet().stream())
        .filter(key -> !Objects.equals(from.changed.get(key), to.changed.get(key)))
        .forEach(key -> all.compute(key, (_, _) -> to.changed.get(key)));
    return all.equals(changed) ? this : new Values(atLogin, all);
  }

  int changedCount() {
    return changed.size();
  }

  boolean isChanged(String key) {
    return changed.containsKey(key);
  }

  Values with(String key, @Nullable String value) {
    Map<String, String> more = new HashMap<>(changed);
    more.compute(key, (_, _) -> value);
    return new Values(atLogin, more);
  }

  /** In the setting's own unit. */
  private long amount(String key) {
    String shown = get(key);
    return shown.equals("0") ? 0 : (long) Quantities.read(Kind.of(key), shown);
  }
}
