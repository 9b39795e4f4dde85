package turntable.dialectb;

import static turntable.sql.type.DateTimes.add;

import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import turntable.sql.SqlException;
import turntable.sql.function.ScalarFunction;
import turntable.sql.pack.SparkType;
import turntable.sql.pack.SparkType.Simple;
import turntable.sql.type.DateTimes;
import turntable.sql.type.Rising;

/**
 * Spark's date and time functions, with the session zone UTC. The two ends of DATE's range are held
 * in memory as the two ends of a long, as the stored infinities are.
 */
record Times(Compilation compilation) {
  /** 1970-01-01 was this many days after a Monday. */
  private static final int EPOCH_WEEKDAY = 3;

  Typed bind(String name, List<Typed> arguments) {
    return switch (name + "/" + arguments.size()) {
      case "from_utc_timestamp/2", "to_utc_timestamp/2" -> {
        ZoneOffsets zone = compilation.zone(arguments.get(1).text());
        yield onTimestamp(
            name + " " + arguments.get(1).text(),
            arguments.get(0),
            Simple.TIMESTAMP,
            name.startsWith("from")
                ? instant -> add(instant, zone.atInstant(instant))
                : clock -> add(clock, -zone.atClock(clock)),
            name.startsWith("from") ? zone::keepsOffset : Rising.Ranges.NONE);
      }
      case "date_trunc/2" -> {
        String unit = arguments.get(0).text();
        Typed truncated =
            onTimestamp(
                name + " " + unit,
                arguments.get(1),
                Simple.TIMESTAMP,
                truncation(unit),
                Rising.Ranges.ALL);
        // Dates repeat from row to row, so what follows starts a formula that the kernel can skip.
        yield Set.of("second", "minute", "hour").contains(unit)
            ? truncated
            : new Typed(truncated.expr(), truncated.type());
      }
      case "timestampadd/3" ->
          advance(
              arguments.get(0).text(),
              Coercions.widen(arguments.get(1), Simple.BIGINT),
              arguments.get(2));
      case "unix_micros/1" ->
          Coercions.widen(arguments.getFirst(), Simple.TIMESTAMP).as(Simple.BIGINT);
      case "timestamp_micros/1" ->
          Formula.apply(
              name,
              Coercions.widen(arguments.getFirst(), Simple.BIGINT),
              Simple.TIMESTAMP,
              micros -> micros,
              Rising.Ranges.ALL);
      case "unix_seconds/1" ->
          onTimestamp(
              name,
              arguments.getFirst(),
              Simple.BIGINT,
              micros -> Math.floorDiv(micros, DateTimes.SECOND),
              Rising.Ranges.ALL);
      case "unix_date/1" ->
          Formula.apply(
              name, Coercions.widen(arguments.getFirst(), Simple.DATE), Simple.INT, Times::days);
      case "date_from_unix_date/1" ->
          Formula.apply(
              name,
              Coercions.widen(arguments.getFirst(), Simple.INT),
              Simple.DATE,
              days ->
                  days == Integer.MAX_VALUE
                      ? Long.MAX_VALUE
                      : days == Integer.MIN_VALUE ? Long.MIN_VALUE : days);
      case "hour/1" ->
          onTimestamp(
              name,
              arguments.getFirst(),
              Simple.INT,
              micros -> Math.floorMod(micros, DateTimes.DAY) / DateTimes.HOUR,
              (low, high) -> day(low) == day(high));
      case "minute/1" ->
          onTimestamp(
              name,
              arguments.getFirst(),
              Simple.INT,
              micros -> Math.floorMod(micros, DateTimes.HOUR) / DateTimes.MINUTE,
              Rising.Ranges.NONE);
      case "quarter/1" -> onDate(name, arguments, day -> date(day).get(IsoFields.QUARTER_OF_YEAR));
      case "month/1" -> onDate(name, arguments, day -> date(day).getMonthValue());
      case "weekofyear/1" ->
          onDate(name, arguments, day -> date(day).get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
      case "day/1" -> onDate(name, arguments, day -> date(day).getDayOfMonth());
      case "dayofyear/1" -> onDate(name, arguments, day -> date(day).getDayOfYear());
      case "weekday/1" -> onDate(name, arguments, Times::weekday);
      case "dayofweek/1" -> onDate(name, arguments, day -> (weekday(day) + 1) % 7 + 1);
      default -> throw Coercions.unknownFunction(name, arguments);
    };
  }

  static boolean isTimestamp(SparkType type) {
    return type == Simple.TIMESTAMP || type == Simple.TIMESTAMP_NTZ;
  }

  private static Typed onTimestamp(
      String name,
      Typed operand,
      SparkType result,
      LongUnaryOperator function,
      Rising.Ranges rises) {
    return Formula.apply(
        name, Conversions.cast(operand, Simple.TIMESTAMP), result, function, rises);
  }

  private static Typed onDate(String name, List<Typed> arguments, LongUnaryOperator function) {
    return Formula.apply(
        name, Conversions.cast(arguments.getFirst(), Simple.DATE), Simple.INT, function);
  }

  private static LongUnaryOperator truncation(String unit) {
    return switch (unit.toLowerCase(Locale.ROOT)) {
      case "second" -> floorTo(DateTimes.SECOND);
      case "minute" -> floorTo(DateTimes.MINUTE);
      case "hour" -> floorTo(DateTimes.HOUR);
      case "day" -> floorTo(DateTimes.DAY);
      case "week" -> micros -> midnight(day(micros) - weekday(day(micros)));
      case "month" -> micros -> midnight(day(micros) - date(day(micros)).getDayOfMonth() + 1);
      case "quarter" ->
          micros -> midnight(day(micros) - date(day(micros)).get(IsoFields.DAY_OF_QUARTER) + 1);
      case "year" -> micros -> midnight(day(micros) - date(day(micros)).getDayOfYear() + 1);
      default -> throw SqlException.unsupported("date_trunc to " + unit + " on engine B");
    };
  }

  private static LongUnaryOperator floorTo(long unit) {
    return micros -> add(micros, -Math.floorMod(micros, unit));
  }

  private static Typed advance(String unit, Typed amount, Typed start) {
    LongBinaryOperator function =
        switch (unit) {
          case "microsecond" -> (count, micros) -> add(micros, count);
          case "day" -> (count, micros) -> add(micros, midnight(count));
          case "month" ->
              (count, micros) ->
                  add(
                      midnight(date(day(micros)).plusMonths(days(count)).toEpochDay()),
                      Math.floorMod(micros, DateTimes.DAY));
          default -> throw SqlException.unsupported("timestampadd of " + unit + " on engine B");
        };
    String name = "timestampadd " + unit;
    Typed timestamp = Coercions.widen(start, Simple.TIMESTAMP);
    Formula formula =
        Formula.combine(
            name,
            amount,
            timestamp,
            function,
            unit.equals("month") ? Formula.Trend.UNKNOWN : Formula.Trend.WITH_BOTH);
    return formula != null
        ? formula.typed(Simple.TIMESTAMP)
        : Calls.strict(
            name,
            List.of(amount.expr(), timestamp.expr()),
            Simple.TIMESTAMP,
            ScalarFunction.Intrinsic.NONE,
            a -> function.applyAsLong((Long) a[0], (Long) a[1]));
  }

  static long day(long micros) {
    return Math.floorDiv(micros, DateTimes.DAY);
  }

  static long midnight(long day) {
    try {
      return Math.multiplyExact(day, DateTimes.DAY);
    } catch (ArithmeticException _) {
      throw DateTimes.noTimestampOn(day);
    }
  }

  private static long days(long day) {
    return Math.clamp(day, Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  private static LocalDate date(long day) {
    return LocalDate.ofEpochDay(days(day));
  }

  private static long weekday(long day) {
    return Math.floorMod(days(day) + EPOCH_WEEKDAY, 7);
  }
}
