package turntable.lake.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/**
 * The values that Hive's paths give. PostgreSQL's input rounds, cuts and guesses, which would make
 * one partition of two, so a text counts only if its value says all that it does.
 */
final class PartitionValues {
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private static final String DAY = "[0-9]{4}-[0-9]{2}-[0-9]{2}";
  private static final String CLOCK = "[0-9]{2}:[0-9]{2}(:[0-5][0-9](\\.[0-9]{1,6}0*)?)?";
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,17}");
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern DATE = Pattern.compile(DAY);
  private static final Pattern MIDNIGHT =
      Pattern.compile("([0-9]{4}-[0-9]{1,2}-[0-9]{1,2}|[0-9]{8})([ T]00:00(:00(\\.0+)?)?)?");
  private static final Pattern TIME = Pattern.compile(CLOCK);
  private static final Pattern TIMESTAMP = Pattern.compile(DAY + "([ T]" + CLOCK + ")?");
  private static final Pattern INSTANT = Pattern.compile(TIMESTAMP + "(Z|[+-][0-9:]+)?");

  private static final Environment UTC =
      new Environment() {
        @Override
        public ZoneId timeZone() {
          return ZoneOffset.UTC;
        }

        @Override
        public long transactionTime() {
          throw SqlException.unsupported("a partition's value that depends on the time");
        }

        @Override
        public long statementTime() {
          return transactionTime();
        }
      };

  private PartitionValues() {}

  /** The type of a column that only paths have. It prints their texts, so 007 stays a text. */
  static SqlType typeOf(Collection<String> texts) {
    List<String> values = texts.stream().filter(text -> !text.equals(NULL)).toList();
    if (!values.isEmpty() && values.stream().allMatch(INTEGER.asMatchPredicate())) {
      return SqlType.INT8;
    }
    return !values.isEmpty() && values.stream().allMatch(PartitionValues::isDate)
        ? SqlType.DATE
        : SqlType.TEXT;
  }

  /** Numbers that all have one width, such as months from 01 to 12, differ if their texts do. */
  static boolean areEvenlyPadded(Collection<String> texts) {
    List<String> values = texts.stream().filter(text -> !text.equals(NULL)).toList();
    return values.stream().allMatch(DIGITS.asMatchPredicate())
        && values.stream().map(String::length).distinct().count() == 1;
  }

  private static boolean isDate(String text) {
    try {
      return DATE.matcher(text).matches() && parse(text, SqlType.DATE) != null;
    } catch (SqlException _) {
      return false;
    }
  }

  private static Object parse(String text, SqlType type) {
    return Types.codec(type).fromText(Texts.decode(text.getBytes(UTF_8)), UTC);
  }

  /**
   * @param maySpell tells whether the text may differ from how its value prints. It may if the
   *     files have the column too, or if that cannot make one partition of two.
   */
  static @Nullable Object valueOf(
      String name, String text, SqlType type, BooleanSupplier maySpell) {
    if (text.equals(NULL)) {
      return null;
    }
    Object value = parse(text, type);
    String printed = Types.codec(type).toText(value, UTC);
    boolean guessed = type.equals(SqlType.INT8) || type.equals(SqlType.DATE);
    if (printed.equals(text)
        || (isSpelling(text, printed, value, type) && (!guessed || maySpell.getAsBoolean()))) {
      return value;
    }
    throw SqlException.unsupported(
        "the partition \"%s\", which the %s column \"%s\" would show as \"%s\","
            .formatted(text, Types.displayName(type), name, printed));
  }

  private static boolean isSpelling(String text, String printed, Object value, SqlType type) {
    return switch (type.kind()) {
      case BOOL, INT2, INT4, INT8, UUID -> true;
      case NUMERIC -> isSameNumber(text, printed);
      // Writers print a float with the digits that tell it from others, or with a double's.
      case FLOAT4, FLOAT8 ->
          !Double.isFinite((Double) value)
              || isSameNumber(text, printed)
              || isSameNumber(text, value.toString());
      case DATE -> MIDNIGHT.matcher(text).matches();
      case TIME -> TIME.matcher(text).matches();
      case TIMESTAMP -> TIMESTAMP.matcher(text).matches();
      case TIMESTAMPTZ -> INSTANT.matcher(text).matches();
      case BYTEA -> text.indexOf('\\') < 0;
      default -> false;
    };
  }

  private static boolean isSameNumber(String left, String right) {
    try {
      return new BigDecimal(left).compareTo(new BigDecimal(right)) == 0;
    } catch (NumberFormatException _) {
      return false;
    }
  }
}
