package turntable.lake.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;
import turntable.sql.type.Texts;
import turntable.sql.type.Types;

/** What the path of a file within a table's folder means, as in {@code day=2026-01-01/part-0}. */
final class HivePaths {
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Only texts that their type prints the same way, so that 007 stays a text. */
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,17}");

  private static final Pattern DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");
  private static final Pattern BARE_PERCENT = Pattern.compile("%(?![0-9A-Fa-f]{2})");

  /** These formats say which of their files count, so reading all would give wrong rows. */
  private static final Map<String, Pattern> TABLE_FORMATS =
      Map.of(
          "a Delta Lake", Pattern.compile("(^|/)_delta_log/"),
          "a Hudi", Pattern.compile("(^|/)\\.hoodie/"),
          "a Spark streaming", Pattern.compile("(^|/)_spark_metadata/"),
          "an Iceberg", Pattern.compile("\\.metadata\\.json(\\.gz)?$"));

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

  private HivePaths() {}

  /** Writers keep their marks, checksums and unfinished work under such names. */
  static boolean isData(String path) {
    TABLE_FORMATS.forEach((format, mark) -> {
      if (mark.matcher(path).find()) {
        throw SqlException.unsupported("reading " + format + " table as a folder of files");
      }
    });
    return Arrays.stream(path.split("/", -1))
        .noneMatch(part -> part.startsWith(".") || (part.startsWith("_") && !part.contains("=")));
  }

  /** The texts of the file's partition by column, in the path's order. */
  static Map<String, String> partitionOf(String path) {
    Map<String, String> partition = new LinkedHashMap<>();
    List<String> parts = Arrays.asList(path.split("/", -1));
    for (String folder : parts.subList(0, parts.size() - 1)) {
      String[] pair = folder.split("=", 2);
      if (pair.length == 2 && partition.put(unescaped(pair[0]), unescaped(pair[1])) != null) {
        throw SqlException.unsupported("a path with two values for \"" + pair[0] + "\"");
      }
    }
    return partition;
  }

  /** Unlike in a URL, a plus is itself, and so is a percent sign that starts no escape. */
  private static String unescaped(String text) {
    return URLDecoder.decode(
        BARE_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
  }

  /** The type of a column that only paths have. */
  static SqlType typeOf(Collection<String> texts) {
    List<String> values = texts.stream().filter(text -> !text.equals(NULL)).toList();
    if (!values.isEmpty() && values.stream().allMatch(INTEGER.asMatchPredicate())) {
      return SqlType.INT8;
    }
    return !values.isEmpty() && values.stream().allMatch(HivePaths::isDate)
        ? SqlType.DATE
        : SqlType.TEXT;
  }

  private static boolean isDate(String text) {
    try {
      return DATE.matcher(text).matches() && valueOf(text, SqlType.DATE) != null;
    } catch (SqlException _) {
      return false;
    }
  }

  static @Nullable Object valueOf(String text, SqlType type) {
    return text.equals(NULL)
        ? null
        : Types.codec(type).fromText(Texts.decode(text.getBytes(UTF_8)), UTC);
  }
}
