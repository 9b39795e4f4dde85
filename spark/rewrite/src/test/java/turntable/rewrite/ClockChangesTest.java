package turntable.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import turntable.sql.type.Zones;

/** The spelled-out conversions agree with engine A around every clock change in every zone. */
class ClockChangesTest {
  private static final String QUERY =
      """
      SELECT t::timestamptz, z::timestamp, z::date::timestamptz, date_trunc('day', z), date_trunc('hour', z), z + interval '1 day'
      FROM (SELECT c + m * interval '1 minute' t, (c + m * interval '1 minute') AT TIME ZONE 'UTC' z
        FROM unnest($1::timestamp[]) c, unnest(ARRAY[-1440, -30, -1, 0, 30]) m) times\
      """;

  @Test
  void everyZone() {
    Warehouse warehouse = new Warehouse("");
    ZoneId.getAvailableZoneIds().stream()
        .filter(id -> !Zones.isAbbreviation(ZoneId.of(id)))
        .map(ZoneId::of)
        .collect(Collectors.toMap(ZoneId::getRules, zone -> zone, (first, _) -> first))
        .forEach((rules, zone) -> {
          String changes =
              rules.getTransitions().stream()
                  .flatMap(change ->
                      Stream.of(
                          change.getDateTimeBefore(),
                          change.getDateTimeAfter(),
                          LocalDateTime.ofInstant(change.getInstant(), ZoneOffset.UTC)))
                  .map(LocalDateTime::toString)
                  .collect(Collectors.joining(",", "{", "}"));
          Case test = new Case(warehouse, QUERY + " -- with " + changes, zone);
          List<String> onA = test.onA();
          List<String> onB = test.onB();
          assertThat(onA.getFirst()).doesNotStartWith("error");
          assertThat(onB).hasSameSizeAs(onA);
          IntStream.range(0, onA.size())
              .forEach(i -> assertThat(onB.get(i)).as(zone.getId()).isEqualTo(onA.get(i)));
        });
  }
}
