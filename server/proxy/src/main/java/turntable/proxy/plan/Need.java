package turntable.proxy.plan;

import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.bind.RowSteps;
import turntable.sql.function.ScalarFunction.Volatility;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Source;

/**
 * What a plan takes to run. No switch here has a default, so a new kind of source, command or
 * function must be given its need.
 */
enum Need {
  TABLES,
  /** One of its tables follows a lake, and may have stopped. */
  SOURCES,
  WRITER,
  /** It is a write that does not name its rows by key, or that could not run twice. */
  SEARCH,
  /** It locks rows that it does not change. */
  HELD_ROWS,

  /** Its answer tells who else holds a lock. */
  OTHERS_LOCKS,
  /** The proxy runs its writes one after another. */
  STEPS,
  /** The proxy locks its rows one after another. */
  ROW_STEPS,
  /** The proxy runs its functions or triggers. */
  ROUTINES,
  /** It reads the session or the system views as it runs. */
  SESSION,
  /** It takes some of the session's values as parameters. */
  SESSION_VALUES,
  CLOCK,
  /** Two runs of it may differ. */
  VOLATILE_CALLS,
  /** A subquery's rows are kept from one of its queries to the next. */
  SAVED_ROWS,
  SUPPLIED_ROWS;

  static Set<Need> of(CachedPlan plan) {
    BoundStatement bound = plan.bound();
    Stream.Builder<@Nullable Need> found = Stream.builder();
    found
        .add(of(bound.volatility()))
        .add(plan.statement().tableIds().length == 0 ? null : TABLES)
        .add(plan.followedIds().length == 0 ? null : SOURCES)
        .add(plan.steps().isEmpty() ? null : STEPS)
        .add(RowSteps.areNeeded(bound) ? ROW_STEPS : null)
        .add(plan.callsRoutines() ? ROUTINES : null)
        .add(plan.needsProxy() ? SESSION : null)
        .add(plan.sessionValues().calls().isEmpty() ? null : SESSION_VALUES);
    bound.sources().forEach(source -> found.add(of(source.role())));
    if (bound.program() instanceof Program.Write<Plan> write) {
      found
          .add(WRITER)
          .add(of(write.command()))
          .add(of(write.subqueryLock()))
          .add(plan.statement().isKeyedInTransaction() ? null : SEARCH);
    }
    Set<Need> needs = EnumSet.noneOf(Need.class);
    found.build().flatMap(Stream::ofNullable).forEach(needs::add);
    return needs;
  }

  private static @Nullable Need of(Volatility volatility) {
    return switch (volatility) {
      case IMMUTABLE, ZONED -> null;
      case STABLE, SESSION -> CLOCK;
      case VOLATILE -> VOLATILE_CALLS;
    };
  }

  private static @Nullable Need of(Source.Role role) {
    return switch (role) {
      case TABLE -> null;
      case TARGET, CONFLICTS, JOINED, CHANGED -> WRITER;
      case SYSTEM -> SESSION;
      case SAVED -> SAVED_ROWS;
      case SUPPLIED -> SUPPLIED_ROWS;
    };
  }

  private static @Nullable Need of(Program.@Nullable Command command) {
    return switch (command) {
      case null -> null;
      case INSERT, UPDATE, DELETE, MERGE -> WRITER;
      case LOCK -> HELD_ROWS;
      case LOCK_NOWAIT, LOCK_SKIP_LOCKED -> OTHERS_LOCKS;
    };
  }
}
