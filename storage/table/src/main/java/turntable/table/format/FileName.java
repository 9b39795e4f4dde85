package turntable.table.format;

import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A table's object in the blob store. Clean-up may take it once the horizon has passed {@code
 * position} and nothing refers to it.
 */
public record FileName(long tableId, long position, long unique, Kind kind) {
  public enum Kind {
    PARQUET,
    MANIFEST,
    HISTORY,
    LEASE,
    /** With JSON, what describes an export. */
    AVRO,
    JSON,
    INDEX,
    /** The files that an export's reader may have. */
    LISTING,
    /** Describes files that belong to somebody else. Clean-up never sees those themselves. */
    FOREIGN
  }

  public static final String PREFIX = "tables/";
  private static final Pattern FORM =
      Pattern.compile(
          PREFIX
              + "(\\p{XDigit}{16})/(\\p{XDigit}{16})-(\\p{XDigit}{16})\\.(parquet|manifest|history|lease|avro|json|index|listing|foreign)");

  public static @Nullable FileName parse(String name) {
    Matcher parts = FORM.matcher(name);
    return parts.matches()
        ? new FileName(
            HexFormat.fromHexDigitsToLong(parts.group(1)),
            HexFormat.fromHexDigitsToLong(parts.group(2)),
            HexFormat.fromHexDigitsToLong(parts.group(3)),
            Kind.valueOf(parts.group(4).toUpperCase(Locale.ROOT)))
        : null;
  }

  /** How the names of a table's files start. */
  public static String folderOf(long tableId) {
    return PREFIX + HexFormat.of().toHexDigits(tableId) + "/";
  }

  /** Likewise, for those named by one position. */
  public static String startOf(long tableId, long position) {
    return folderOf(tableId) + HexFormat.of().toHexDigits(position) + "-";
  }

  @Override
  public String toString() {
    return startOf(tableId, position)
        + HexFormat.of().toHexDigits(unique)
        + "."
        + kind.name().toLowerCase(Locale.ROOT);
  }
}
