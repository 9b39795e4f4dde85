package turntable.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Year;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The forms of unboxed values, and conversions by a remembered offset, against the general ways.
 */
class UnboxedFormsTest {
  private record Clock(ZoneId timeZone, long transactionTime, long statementTime)
      implements Environment {}

  private static final Environment SESSION = new Clock(ZoneId.of("America/St_Johns"), 0, 0);

  private static LongStream numbers() {
    Random random = new Random(1);
    return LongStream.concat(
        LongStream.of(0, 1, -1, 9999, 10_000, 100_000_000, Long.MAX_VALUE, Long.MIN_VALUE),
        LongStream.range(0, 2000)
            .map(i ->
                (random.nextLong() >> random.nextInt(64))
                    / (i % 3 == 0 ? 10_000 : 1)
                    * (i % 3 == 0 ? 10_000 : 1)));
  }

  private static void check(SqlType type, long unboxed, int scale, Object boxed) {
    TypeCodec codec = Types.codec(type);
    WireBuffer text = new WireBuffer(0);
    WireBuffer binary = new WireBuffer(0);
    codec.writeText(unboxed, scale, SESSION, text);
    codec.writeBinary(unboxed, scale, binary);
    assertThat(text.toString()).isEqualTo(codec.toText(boxed, SESSION));
    assertThat(binary.toBytes()).as("%s", boxed).isEqualTo(codec.toBinary(boxed));
  }

  @Test
  void numbersHaveOneFormHoweverTheyAreHeld() {
    numbers()
        .forEach(value -> {
          check(SqlType.INT8, value, 0, value);
          check(SqlType.INT4, value >> Integer.SIZE, 0, value >> Integer.SIZE);
          for (int scale = 0; scale < 24; scale++) {
            check(SqlType.NUMERIC, value, scale, BigDecimal.valueOf(value, scale));
          }
        });
  }

  @Test
  void aRememberedOffsetEndsWhereTheZoneChanges() {
    for (String name : List.of("UTC", "America/St_Johns", "Australia/Lord_Howe", "Asia/Kolkata")) {
      ZoneId zone = ZoneId.of(name);
      for (int year : new int[] {1850, 1942, 2006, 2024, 2100, 200_000}) {
        long start = Year.of(year).atDay(1).toEpochDay() * DateTimes.DAY;
        for (int direction : new int[] {1, -1}) {
          LocalClock clock = new LocalClock(zone);
          long[] instants =
              LongStream.range(0, 40_000)
                  .map(i ->
                      start
                          + direction
                              * (i / 2 * 30 * DateTimes.MINUTE + i % 2 - 1 + 30 * DateTimes.MINUTE))
                  .toArray();
          assertThat(Arrays.stream(instants).map(clock::toLocal).toArray())
              .isEqualTo(Arrays.stream(instants).map(at -> DateTimes.toLocal(at, zone)).toArray());
          assertThat(clock.toLocal(DateTimes.INFINITY)).isEqualTo(DateTimes.INFINITY);
        }
      }
    }
  }
}
