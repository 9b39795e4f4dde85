package turntable.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import turntable.sql.pack.FixedZone;

final class IsoTimesTest {
  private static final List<String> SAMPLES =
      List.of(
          "2024-02-29",
          "2024-03-10 02:30:00",
          "2024-11-03T01:30:00.5",
          "1883-11-18 12:00:00.123456Z",
          "2023-12-31 23:59:59-08",
          "0100-01-01 00:00:00.000001+05:30");

  @Test
  void whateverItReadsTheFullParserReadsAlike() {
    Environment newYork = new FixedZone(FixedZone.UTC, ZoneId.of("America/New_York"));
    Random random = new Random(1);
    int read = 0;
    for (int round = 0; round < 60_000; round++) {
      StringBuilder text = new StringBuilder(SAMPLES.get(random.nextInt(SAMPLES.size())));
      for (int edits = random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(text.length());
        text.replace(
            at,
            at + Math.min(1, random.nextInt(4)),
            String.valueOf("0123456789-+:. TZ".charAt(random.nextInt(17))));
      }
      for (TypeKind kind :
          List.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ)) {
        long fast = IsoTimes.parse(text.toString(), kind, newYork);
        if (fast != IsoTimes.NOT_PLAIN) {
          assertThat(fast)
              .as("%s as %s", text, kind)
              .isEqualTo(DateTimeParser.parse(text.toString(), kind, newYork));
          read++;
        }
      }
    }
    assertThat(read).isGreaterThan(30_000);
  }
}
