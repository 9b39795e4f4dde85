package turntable.sql.type;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Time zone names as PostgreSQL reads them. In a POSIX name such as UTC+3, positive is west. */
public final class Zones {
  /** Each name in lower case, with the id that has its whole history. */
  private static final Map<String, String> NAMES =
      ZoneId.getAvailableZoneIds().stream()
          .filter(id -> !id.startsWith("SystemV"))
          .collect(
              Collectors.toUnmodifiableMap(
                  id -> Texts.lower(withoutPrefix(id)),
                  id -> id,
                  (one, other) -> one.startsWith(ZoneHistories.PREFIX) ? one : other));

  private static final Properties ABBREVIATIONS =
      Resources.properties("zone-abbreviations.properties");
  private static final Pattern POSIX =
      Pattern.compile(
          "(?:[a-z]*|<[^>]*>)([+-]?)([0-9]{1,3})(?::([0-5]?[0-9])(?::([0-5]?[0-9]))?)?([a-z<].*)?");

  /** The abbreviations that the tz database still uses; elsewhere it gives numbers. */
  private static final Set<String> IN_USE =
      Set.of(
          "UTC GMT BST IST IDT WET WEST CET CEST EET EEST MSK EST EDT CST CDT MST MDT PST PDT AKST AKDT HST AST ADT NST NDT JST KST HKT PKT WIB WITA WIT AEST AEDT ACST ACDT AWST NZST NZDT SAST EAT CAT WAT SST"
              .split(" ", -1));

  private Zones() {}

  /** The zone that AT TIME ZONE means: an abbreviation comes before a zone of the same name. */
  public static ZoneId parse(String text) {
    ZoneId zone = find(Texts.lower(text));
    if (zone == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + text + "\" not recognized");
    }
    return zone;
  }

  /** The zone that SET TimeZone means, where a bare number is hours east. */
  public static ZoneId forSession(String text) {
    if (Numerics.isDecimal(text)) {
      return fixed((long) (Double.parseDouble(text) * 3600));
    }
    String name = Texts.lower(text);
    ZoneId zone = Set.of("est", "mst", "hst").contains(name) ? abbreviation(name) : named(name);
    if (zone == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"TimeZone\": \"" + text + "\"");
    }
    return zone;
  }

  static @Nullable ZoneId find(String lowerCase) {
    ZoneId zone = abbreviation(lowerCase);
    return zone != null ? zone : named(lowerCase);
  }

  private static @Nullable ZoneId abbreviation(String name) {
    String meaning = ABBREVIATIONS.getProperty(name);
    if (meaning == null) {
      return null;
    }
    return meaning.contains("/") ? named(Texts.lower(meaning)) : fixed(Integer.parseInt(meaning));
  }

  private static @Nullable ZoneId named(String name) {
    String id = NAMES.get(name);
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher posix = POSIX.matcher(name);
    if (!posix.matches()) {
      return null;
    }
    if (posix.group(5) != null) {
      throw SqlException.unsupported("a POSIX time zone with daylight-saving rules");
    }
    long seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds =
          seconds * 60 + (posix.group(group) == null ? 0 : Integer.parseInt(posix.group(group)));
    }
    return fixed(posix.group(1).equals("-") ? seconds : -seconds);
  }

  public static ZoneId fixed(long secondsEast) {
    if (secondsEast > ZoneOffset.MAX.getTotalSeconds()
        || secondsEast < ZoneOffset.MIN.getTotalSeconds()) {
      throw SqlException.unsupported("a time zone more than 18 hours from UTC");
    }
    return ZoneOffset.ofTotalSeconds((int) secondsEast);
  }

  /** What the zone is called at an instant, such as EDT or +04. */
  public static String abbreviationAt(long instant, ZoneId zone) {
    List<ZoneOffsetTransition> changes = zone.getRules().getTransitions();
    if (!changes.isEmpty() && instant < DateTimes.micros(changes.getFirst().getInstant())) {
      return "LMT";
    }
    boolean summer =
        isSummerTime(Instant.ofEpochSecond(Math.floorDiv(instant, DateTimes.SECOND)), zone);
    String name =
        java.util.TimeZone.getTimeZone(ZoneId.of(name(zone)))
            .getDisplayName(summer, java.util.TimeZone.SHORT, Locale.US);
    return IN_USE.contains(name)
        ? name
        : DateTimeText.offset(DateTimes.offsetAt(instant, zone)).replace(":", "");
  }

  /** What PostgreSQL calls the zone. */
  public static String name(ZoneId zone) {
    return withoutPrefix(zone.getId());
  }

  private static String withoutPrefix(String id) {
    return id.startsWith(ZoneHistories.PREFIX) ? id.substring(ZoneHistories.PREFIX.length()) : id;
  }

  public static Stream<ZoneId> all() {
    return NAMES.values().stream().map(ZoneId::of);
  }

  /** Only the JDK's own zones know which offsets are summer time. */
  public static boolean isSummerTime(Instant instant, ZoneId zone) {
    return ZoneId.of(name(zone)).getRules().isDaylightSavings(instant);
  }
}
