package turntable.sql.function;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.function.format.DateReader;
import turntable.sql.function.format.DateWriter;
import turntable.sql.function.format.NumberReader;
import turntable.sql.function.format.NumberWriter;
import turntable.sql.type.DateTimes;

/** To_char and its inverses. */
final class FormattingFunctions {
  private FormattingFunctions() {}

  static void register(Registry r) {
    r.add("to_char(timestamp, text): text", a -> timestamp(a, null));
    r.zoned("to_char(timestamptz, text): text", a -> timestamp(a, a.zone()));
    r.add(
        "to_char(interval, text): text",
        a -> a.text(1).isEmpty() ? null : DateWriter.of(a.interval(0)).write(a.text(1)));
    for (String type : List.of("int4", "int8", "float4", "float8", "numeric")) {
      r.add(
          "to_char(" + type + ", text): text",
          a -> NumberWriter.write(a.get(0), a.type(0).kind(), a.text(1)));
    }
    r.add(
        "to_date(text, text): date",
        a -> DateTimes.checkDate(new DateReader(a.text(0), a.text(1)).date()));
    r.zoned(
        "to_timestamp(text, text): timestamptz",
        a -> new DateReader(a.text(0), a.text(1)).instant(a.zone()));
    r.add(
        "to_number(text, text): numeric",
        a -> a.text(1).isEmpty() ? null : NumberReader.read(a.text(0), a.text(1)));
  }

  private static @Nullable String timestamp(Arguments a, @Nullable ZoneId zone) {
    return a.text(1).isEmpty() || !DateTimes.isFinite(a.int8(0))
        ? null
        : DateWriter.of(a.int8(0), zone).write(a.text(1));
  }
}
