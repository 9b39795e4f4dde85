package turntable.lake.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import turntable.sql.SqlException;

/** What the path of a file within a table's folder means, as in {@code day=2026-01-01/part-0}. */
final class HivePaths {
  private static final String UNDECODED = "\uFFFD";
  private static final Pattern BARE_PERCENT = Pattern.compile("%(?![0-9A-Fa-f]{2})");

  /** These formats say which of their files count, so reading all would give wrong rows. */
  private static final Map<String, Pattern> TABLE_FORMATS =
      Map.of(
          "a Delta Lake", Pattern.compile("(^|/)_delta_log/"),
          "a Hudi", Pattern.compile("(^|/)\\.hoodie/"),
          "a Spark streaming", Pattern.compile("(^|/)_spark_metadata/"),
          "an Iceberg", Pattern.compile("\\.metadata\\.json(\\.gz)?$"));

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
    String plain =
        URLDecoder.decode(BARE_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
    if (plain.contains(UNDECODED)
        && !text.toUpperCase(Locale.ROOT).matches("(?s).*(%EF%BF%BD|\uFFFD).*")) {
      throw SqlException.unsupported("the partition \"" + text + "\", which is not in UTF-8,");
    }
    return plain;
  }
}
