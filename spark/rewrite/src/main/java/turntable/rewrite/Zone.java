package turntable.rewrite;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.function.UnaryOperator;
import turntable.sql.type.DateTimes;

/** Converts between instants and one zone's clock. Both are Spark TIMESTAMPs, read in UTC. */
record Zone(Context context, ZoneId id) {
  private static final int YEAR_UNDER_CURRENT_RULES = 2400;

  /** Microseconds from the first time that Spark has to the first that PostgreSQL has. */
  private static final long ROOM_BEFORE_FIRST =
      -DateTimes.JULIAN_EPOCH * DateTimes.DAY - Long.MIN_VALUE;

  String toClock(String instant) {
    return convert("from_utc_timestamp", instant);
  }

  String toInstant(String clock) {
    if (id.getRules().isFixedOffset()) {
      return toFirstInstant(clock);
    }
    context.use(Rule.REPEATED_HOUR);
    String later =
        "timestampadd(DAY, -1, " + toFirstInstant("timestampadd(DAY, 1, " + clock + ")") + ")";
    return "IF("
        + toClock(later)
        + " = "
        + clock
        + ", "
        + later
        + ", "
        + toFirstInstant(clock)
        + ")";
  }

  /** As {@link #toInstant}, but shorter in the many zones whose midnight has never come twice. */
  String midnightToInstant(String midnight) {
    return repeatsMidnight() ? toInstant(midnight) : toFirstInstant(midnight);
  }

  /** The conversion, failing where it leaves PostgreSQL's range. */
  UnaryOperator<String> checked(UnaryOperator<String> conversion) {
    return isUtc() ? conversion : value -> inRange(conversion.apply(value));
  }

  /** Steps back so far that a time before PostgreSQL's first overflows, and forward again. */
  String inRange(String value) {
    context.use(Rule.FIRST_DATE);
    return "timestampadd(MICROSECOND, %1$dL, timestampadd(MICROSECOND, -%1$dL, %2$s))"
        .formatted(ROOM_BEFORE_FIRST, value);
  }

  private String toFirstInstant(String clock) {
    return convert("to_utc_timestamp", clock);
  }

  boolean isUtc() {
    return id.equals(ZoneOffset.UTC);
  }

  private String convert(String function, String value) {
    if (isUtc()) {
      return value;
    }
    context.use(Rule.TIME_ZONE);
    return function + "(" + value + ", '" + id.getId() + "')";
  }

  private boolean repeatsMidnight() {
    ZoneRules rules = id.getRules();
    return rules.getTransitions().stream().anyMatch(Zone::repeatsMidnight)
        || rules.getTransitionRules().stream()
            .anyMatch(rule -> repeatsMidnight(rule.createTransition(YEAR_UNDER_CURRENT_RULES)));
  }

  private static boolean repeatsMidnight(ZoneOffsetTransition change) {
    if (!change.isOverlap()) {
      return false;
    }
    LocalDateTime lastMidnight =
        change.getDateTimeBefore().minusNanos(1).toLocalDate().atStartOfDay();
    return !lastMidnight.isBefore(change.getDateTimeAfter());
  }
}
