package turntable.sql.type;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.SqlState;

/** Time zone names as PostgreSQL reads them. In a POSIX name such as UTC+3, positive is west. */
public final class Zones {
  private static final String MOSCOW_TIME = ZoneHistories.PREFIX + "MSK";

  /**
   * Of the JDK's three prefixes for a fixed offset, the one that stands for any label but UTC and
   * GMT.
   */
  private static final String OTHER_LABEL = "UT";

  /** Each name in lower case, with the id that has its whole history. */
  private static volatile Map<String, String> ids = readIds();

  private static final Set<String> NOT_IN_JDK = Set.of("roc", "factory", "localtime", "posixrules");

  private static final Properties ABBREVIATIONS =
      Resources.properties("zone-abbreviations.properties");
  private static final Pattern POSIX =
      Pattern.compile(
          "(?:[^-+,0-9<]*|<[^>]*>)([+-]?)(0*[0-9]{1,3})(?::(0*[0-5]?[0-9])(?::(0*(?:60|[0-5]?[0-9])))?)?([^-+,0-9].*)?");

  private static final Properties CALLED = Resources.properties("zone-names.properties");

  private Zones() {}

  private static Map<String, String> readIds() {
    return ZoneId.getAvailableZoneIds().stream()
        .filter(id -> !id.startsWith("SystemV") && !id.equals(MOSCOW_TIME))
        .collect(
            Collectors.toUnmodifiableMap(
                id -> Texts.lower(withoutPrefix(id)),
                id -> id,
                (one, other) -> one.startsWith(ZoneHistories.PREFIX) ? one : other));
  }

  /** Other rules may have other zones. */
  static void rulesChanged() {
    ids = readIds();
  }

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
    ZoneId zone = named(name);
    if (zone == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"TimeZone\": \"" + text + "\"");
    }
    return zone instanceof ZoneOffset offset ? labelled(offset, name) : zone;
  }

  /** A POSIX zone is called by its label. A bare offset is UTC, or has that offset as its label. */
  private static ZoneId labelled(ZoneOffset offset, String name) {
    if (offset.getTotalSeconds() != 0
        && name.startsWith("<" + DateTimeText.offset(offset.getTotalSeconds()) + ">")) {
      return offset;
    }
    return ZoneId.ofOffset(
        name.matches("(utc|gmt)[-+0-9].*") ? Texts.upper(name.substring(0, 3)) : OTHER_LABEL,
        offset);
  }

  /**
   * Whether the zone is an abbreviation's meaning, under which a skipped clock reading takes the
   * later offset.
   */
  public static boolean isAbbreviation(ZoneId zone) {
    return zone.getId().equals(MOSCOW_TIME);
  }

  /** The zone, or the bare offset UTC if nothing tells them apart. */
  public static ZoneId plain(ZoneId zone) {
    return Set.of("UTC", "Etc/UTC").contains(zone.getId()) ? ZoneOffset.UTC : zone;
  }

  /** Whether the name gives no offset without a date. */
  static boolean needsDate(String lowerCase) {
    ZoneId zone = abbreviation(lowerCase) == null ? named(lowerCase) : null;
    return zone != null && !zone.getRules().isFixedOffset();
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
    return meaning.contains("/")
        ? ZoneId.of(ids.getOrDefault(Texts.lower(meaning), meaning))
        : fixed(Integer.parseInt(meaning));
  }

  private static @Nullable ZoneId named(String name) {
    String id = ids.get(name);
    if (id != null) {
      return ZoneId.of(id);
    }
    if (NOT_IN_JDK.contains(name)) {
      throw SqlException.unsupported("the time zone \"" + name + '"');
    }
    Matcher posix = POSIX.matcher(name);
    if (!posix.matches()) {
      return null;
    }
    if (posix.group(5) != null) {
      // Minutes or seconds that are missing or too many, rather than the name of summer time.
      if (posix.group(5).startsWith(":") && posix.group(4) == null) {
        return null;
      }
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
    int offset = DateTimes.offsetAt(instant, zone);
    if (zone instanceof ZoneOffset) {
      return offset == 0 ? "UTC" : DateTimeText.offset(offset);
    }
    String label = zone.getId().split("[+-]", -1)[0];
    if (label.equals(OTHER_LABEL)) {
      throw SqlException.unsupported("showing the label of this POSIX time zone");
    }
    if (label.equals("UTC") || label.equals("GMT")) {
      return label;
    }
    String called = DateTimeText.offset(offset).replace(":", "");
    for (String entry : CALLED.getProperty(name(zone), "").split(" ", -1)) {
      String[] parts = entry.split("[:@]", -1);
      if (parts[0].equals(Integer.toString(offset))
          && (parts.length < 3 || Long.parseLong(parts[2]) * DateTimes.SECOND <= instant)) {
        called = parts[1];
      }
    }
    return called;
  }

  /** What PostgreSQL calls the zone. */
  public static String name(ZoneId zone) {
    return withoutPrefix(zone.getId());
  }

  private static String withoutPrefix(String id) {
    return id.startsWith(ZoneHistories.PREFIX) ? id.substring(ZoneHistories.PREFIX.length()) : id;
  }

  public static Stream<ZoneId> all() {
    return ids.values().stream().map(ZoneId::of);
  }

  /** Only the JDK's own zones know which offsets are summer time. */
  public static boolean isSummerTime(Instant instant, ZoneId zone) {
    return !zone.getRules().isFixedOffset()
        && ZoneId.of(name(zone)).getRules().isDaylightSavings(instant);
  }

  /** Differs if these zones' rules do, and not between JDKs. It is empty for fixed offsets. */
  public static String fingerprint(Stream<ZoneId> zones) {
    return zones
        .filter(zone -> !zone.getRules().isFixedOffset())
        .map(zone -> name(zone) + checksum(zone.getRules()))
        .sorted()
        .collect(Collectors.joining());
  }

  private static long checksum(ZoneRules rules) {
    List<ZoneOffsetTransition> changes = new ArrayList<>(rules.getTransitions());
    // These years have every arrangement of weekdays.
    for (int year = 2401; year <= 2428; year++) {
      for (ZoneOffsetTransitionRule rule : rules.getTransitionRules()) {
        changes.add(rule.createTransition(year));
      }
    }
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES * changes.size());
    for (ZoneOffsetTransition change : changes) {
      bytes
          .putLong(change.toEpochSecond())
          .putInt(change.getOffsetBefore().getTotalSeconds())
          .putInt(change.getOffsetAfter().getTotalSeconds());
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.flip());
    return checksum.getValue();
  }
}
