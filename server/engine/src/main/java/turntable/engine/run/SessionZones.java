package turntable.engine.run;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Sessions' time zones by their ids. The JDK would check the id and find its rules each time. */
final class SessionZones {
  private static final int PLACES = 256;

  /** By the id's hash. Zones are immutable, so threads may race on it. */
  private static final @Nullable ZoneId[] RECENT = new ZoneId[PLACES];

  private SessionZones() {}

  static ZoneId of(String id) {
    int place = id.hashCode() & (PLACES - 1);
    ZoneId zone = RECENT[place];
    if (zone == null || !zone.getId().equals(id)) {
      zone = ZoneId.of(id);
      RECENT[place] = zone;
    }
    return zone;
  }
}
