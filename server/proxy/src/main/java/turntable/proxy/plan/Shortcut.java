package turntable.proxy.plan;

import static turntable.proxy.plan.Condition.ADVISORY_LOCKS;
import static turntable.proxy.plan.Condition.CALLERS_SNAPSHOT;
import static turntable.proxy.plan.Condition.EARLIER_WORK;
import static turntable.proxy.plan.Condition.FORCED_ENGINE;
import static turntable.proxy.plan.Condition.FOR_ROUTINE;
import static turntable.proxy.plan.Condition.NEWEST_ROWS;
import static turntable.proxy.plan.Condition.OWN_VIEW;
import static turntable.proxy.plan.Condition.PAST;
import static turntable.proxy.plan.Condition.PROFILED;
import static turntable.proxy.plan.Condition.READ_ONLY;
import static turntable.proxy.plan.Condition.REPEATABLE;
import static turntable.proxy.plan.Condition.RESULT_CACHE_OFF;
import static turntable.proxy.plan.Condition.SCHEMA_CHANGES;
import static turntable.proxy.plan.Condition.TEMPORARY_SCHEMA;
import static turntable.proxy.plan.Condition.TRACED;
import static turntable.proxy.plan.Condition.UNFETCHED;
import static turntable.proxy.plan.Condition.VERIFIED_TABLE;
import static turntable.proxy.plan.Condition.WATCHED_ROWS;
import static turntable.proxy.plan.Need.CLOCK;
import static turntable.proxy.plan.Need.HELD_ROWS;
import static turntable.proxy.plan.Need.OTHERS_LOCKS;
import static turntable.proxy.plan.Need.SAVED_ROWS;
import static turntable.proxy.plan.Need.SEARCH;
import static turntable.proxy.plan.Need.SESSION_VALUES;
import static turntable.proxy.plan.Need.SOURCES;
import static turntable.proxy.plan.Need.TABLES;
import static turntable.proxy.plan.Need.VOLATILE_CALLS;
import static turntable.proxy.plan.Need.WRITER;

import java.util.Locale;
import java.util.Set;

/**
 * A quicker way than a plan's {@link Path}, with the same answer. Each lists the needs that it
 * meets and the conditions that it allows, and anything else turns it off.
 */
public enum Shortcut {
  /** The proxy answers a read of no table. It starts no snapshot, and is forced on no engine. */
  NO_ENGINE(
      Set.of(),
      Set.of(SAVED_ROWS, SESSION_VALUES, CLOCK, VOLATILE_CALLS),
      Conditions.of(
          TRACED,
          PROFILED,
          RESULT_CACHE_OFF,
          TEMPORARY_SCHEMA,
          ADVISORY_LOCKS,
          READ_ONLY,
          PAST,
          EARLIER_WORK,
          SCHEMA_CHANGES,
          OWN_VIEW,
          CALLERS_SNAPSHOT,
          NEWEST_ROWS,
          FOR_ROUTINE,
          WATCHED_ROWS,
          UNFETCHED)),

  /** The answer of an earlier run on the same versions. */
  CACHED_RESULT(
      Set.of(),
      Set.of(TABLES, SOURCES, SESSION_VALUES),
      Conditions.of(
          TRACED,
          FORCED_ENGINE,
          TEMPORARY_SCHEMA,
          ADVISORY_LOCKS,
          REPEATABLE,
          READ_ONLY,
          EARLIER_WORK,
          NEWEST_ROWS,
          VERIFIED_TABLE,
          FOR_ROUTINE)),

  /** A network thread takes it through each stage together with other sessions' reads. */
  BATCH(
      Set.of(TABLES),
      Set.of(TABLES, CLOCK),
      Conditions.of(RESULT_CACHE_OFF, FORCED_ENGINE, REPEATABLE, READ_ONLY, EARLIER_WORK)),

  /** The same for a write by key. */
  WRITE_BATCH(
      Set.of(WRITER),
      Set.of(TABLES, WRITER, CLOCK),
      Conditions.of(RESULT_CACHE_OFF, FORCED_ENGINE, EARLIER_WORK)),

  /**
   * A write by key does without its read point. Only its writer can tell that the assumed snapshot
   * is too old, so all of it must run there. It may run twice.
   */
  EARLY_WRITE(
      Set.of(WRITER),
      Set.of(TABLES, WRITER, HELD_ROWS, OTHERS_LOCKS, SESSION_VALUES, CLOCK, VOLATILE_CALLS),
      Conditions.of(
          TRACED,
          PROFILED,
          RESULT_CACHE_OFF,
          FORCED_ENGINE,
          TEMPORARY_SCHEMA,
          READ_ONLY,
          EARLIER_WORK,
          FOR_ROUTINE)),

  /** A writer runs it with the rest of a transaction that has arrived whole. */
  WRITE_IN_PIECE(
      Set.of(WRITER),
      Set.of(TABLES, WRITER, HELD_ROWS, SEARCH, SAVED_ROWS, SESSION_VALUES, CLOCK, VOLATILE_CALLS),
      Conditions.of(TRACED, PROFILED, RESULT_CACHE_OFF, FORCED_ENGINE, REPEATABLE, EARLIER_WORK)),

  /** The same for a read, which then runs on the writer's engine. */
  READ_IN_PIECE(
      Set.of(),
      Set.of(TABLES, SESSION_VALUES, CLOCK, VOLATILE_CALLS),
      Conditions.of(TRACED, PROFILED, RESULT_CACHE_OFF, REPEATABLE, EARLIER_WORK));

  @SuppressWarnings("ImmutableEnumChecker") // It cannot be changed.
  private final Set<Need> required;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Set<Need> met;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Conditions allowed;

  /** It is only for plans that have the {@code required} needs. */
  Shortcut(Set<Need> required, Set<Need> met, Conditions allowed) {
    this.required = required;
    this.met = met;
    this.allowed = allowed;
  }

  boolean meets(Set<Need> needs) {
    return needs.containsAll(required) && met.containsAll(needs);
  }

  /** Whether any plan could take it under these. */
  public boolean allows(Conditions conditions) {
    return conditions.areAmong(allowed);
  }

  String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
