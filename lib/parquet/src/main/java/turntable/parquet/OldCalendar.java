package turntable.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * Knows the writers that use Java's old date classes. Those count days before 15 October 1582 in
 * the Julian calendar, and have other zone offsets before 1900.
 */
final class OldCalendar {
  private static final String SPARK = "org.apache.spark.";
  private static final Pattern VERSION = Pattern.compile("([0-9]{1,4})\\.([0-9]{1,4})");

  private OldCalendar() {}

  /** The kinds of value that the file may have in the old calendar. */
  static Set<FileType.Kind> kindsIn(FileMetaData footer) {
    Map<String, String> marks = new HashMap<>();
    for (KeyValue mark : requireNonNullElse(footer.getKey_value_metadata(), List.<KeyValue>of())) {
      marks.put(requireNonNull(mark.getKey()), requireNonNullElse(mark.getValue(), ""));
    }
    boolean spark = marks.keySet().stream().anyMatch(key -> key.startsWith(SPARK));
    boolean java = (footer.getCreated_by() + " ").startsWith("parquet-mr ");
    Set<FileType.Kind> kinds = EnumSet.noneOf(FileType.Kind.class);
    if (spark ? isOldSpark(marks, 0, "legacyDateTime") : java && isOldHive(marks)) {
      kinds.add(FileType.Kind.DATE);
    }
    if (spark && isOldSpark(marks, 0, "legacyDateTime")) {
      kinds.add(FileType.Kind.TIMESTAMPTZ);
    }
    if (spark ? isOldSpark(marks, 1, "legacyINT96") : java) {
      kinds.add(FileType.Kind.INT96);
    }
    return kinds;
  }

  /** Spark changed in 3.{@code minor}, and since then marks a file that has the old calendar. */
  private static boolean isOldSpark(Map<String, String> marks, int minor, String mark) {
    Matcher version = VERSION.matcher(marks.getOrDefault(SPARK + "version", ""));
    if (marks.containsKey(SPARK + mark) || !version.lookingAt()) {
      return true;
    }
    int major = Integer.parseInt(version.group(1));
    return major < 3 || (major == 3 && Integer.parseInt(version.group(2)) < minor);
  }

  /** Early Hive leaves no mark. Iceberg, Avro and the like leave a schema of their own. */
  private static boolean isOldHive(Map<String, String> marks) {
    String proleptic = marks.get("writer.date.proleptic");
    return proleptic == null
        ? marks.keySet().stream().noneMatch(key -> key.endsWith("schema"))
        : !proleptic.equals("true");
  }
}
