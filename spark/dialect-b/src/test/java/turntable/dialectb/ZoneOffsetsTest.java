package turntable.dialectb;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import turntable.sql.type.DateTimes;

class ZoneOffsetsTest {
  @Test
  void agreesWithTheJdkAroundEveryChangeInEveryZone() {
    for (String id : ZoneId.getAvailableZoneIds()) {
      ZoneId zone = ZoneId.of(id);
      ZoneOffsets offsets = ZoneOffsets.of(id);
      zone.getRules()
          .getTransitions()
          .forEach(change -> {
            for (int seconds : new int[] {-3601, -1, 0, 1800, 3600, 400_000_000}) {
              Instant instant = change.getInstant().plusSeconds(seconds);
              LocalDateTime clock = change.getDateTimeBefore().plusSeconds(seconds);
              assertThat(offsets.atInstant(DateTimes.micros(instant)))
                  .isEqualTo(
                      zone.getRules().getOffset(instant).getTotalSeconds() * DateTimes.SECOND);
              long local = DateTimes.micros(clock.toInstant(ZoneOffset.UTC));
              assertThat(local - offsets.atClock(local))
                  .isEqualTo(DateTimes.micros(clock.atZone(zone).toInstant()));
            }
          });
    }
  }
}
