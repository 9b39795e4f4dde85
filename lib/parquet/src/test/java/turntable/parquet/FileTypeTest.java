package turntable.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import turntable.sql.SqlException;

class FileTypeTest {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0001-01-01T00:00:00Z",
        "1969-12-31T23:59:59.999999Z",
        "2024-01-01T20:34:56.123456Z",
        "+287000-01-01T00:00:01Z",
        "+290000-12-30T23:00:00Z",
        "+294000-06-01T12:00:00.000001Z"
      })
  void readsTimestampsAsSparkWritesThem(Instant time) {
    long micros = time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
    long julian = micros + 2_440_588 * MICROS_PER_DAY;
    assertThat(FileTimes.int96(julian % MICROS_PER_DAY * 1_000, (int) (julian / MICROS_PER_DAY)))
        .isEqualTo(micros);
  }

  @Test
  void refusesTheLeastIntegerAsADate() {
    Decoding type = FileTimes.DATES;
    assertThat(type.value(-Integer.MAX_VALUE, new byte[0])).isEqualTo(Long.MIN_VALUE);
    assertThatThrownBy(() -> type.value(Integer.MIN_VALUE, new byte[0]))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo("22008"));
  }

  /** That is how pandas marks a missing time. */
  @Test
  void refusesTheLeastIntegerAsATime() {
    Decoding type = FileTimes.timestamps(TimeUnit.MICROSECONDS);
    assertThatThrownBy(() -> type.value(Long.MIN_VALUE, new byte[0]))
        .isInstanceOfSatisfying(
            SqlException.class, e -> assertThat(e.state().code()).isEqualTo("22008"));
  }
}
