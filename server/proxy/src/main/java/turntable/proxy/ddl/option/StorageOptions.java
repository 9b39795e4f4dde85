package turntable.proxy.ddl.option;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.settings.Options;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.schema.Definition;
import turntable.sql.schema.StoredObject;
import turntable.sql.syntax.IndexShape;
import turntable.sql.syntax.SchemaChange;
import turntable.sql.syntax.Statement;

/**
 * The storage parameters of tables and indexes. PostgreSQL's own change nothing here, but they go
 * into dumps, so only those that it would take are accepted and shown.
 */
public final class StorageOptions {
  private static final String TOAST = "toast.";

  /** Old scripts still set these, which mean nothing now and are not stored. */
  private static final Set<String> IGNORED = Set.of("oids", "merge_increments");

  private static final int ANY = Integer.MAX_VALUE;
  private static final Pattern NUMBER = Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)(e[-+]?\\d+)?");
  private static final Pattern INTEGER = Pattern.compile("[-+]?(\\d+|0x[0-9a-f]+)");
  static final Pattern FLAG =
      Pattern.compile("t|tr|tru|true|y|ye|yes|on|1|f|fa|fal|fals|false|n|no|of|off|0");

  private static final Map<String, Predicate<String>> OF_TABLE_ALONE =
      Map.of(
          "fillfactor", whole(10, 100),
          "parallel_workers", whole(0, 1024),
          "toast_tuple_target", whole(128, 8160),
          "user_catalog_table", FLAG.asMatchPredicate(),
          "autovacuum_analyze_threshold", whole(0, ANY),
          "autovacuum_analyze_scale_factor", real(100));

  private static final Map<String, Predicate<String>> ALSO_OF_TOAST =
      Map.ofEntries(
          Map.entry("autovacuum_enabled", FLAG.asMatchPredicate()),
          Map.entry("vacuum_truncate", FLAG.asMatchPredicate()),
          Map.entry(
              "vacuum_index_cleanup",
              Set.of("auto", "on", "off", "true", "false", "yes", "no", "1", "0")::contains),
          Map.entry("log_autovacuum_min_duration", whole(-1, ANY)),
          Map.entry("autovacuum_vacuum_threshold", whole(0, ANY)),
          Map.entry("autovacuum_vacuum_insert_threshold", whole(-1, ANY)),
          Map.entry("autovacuum_vacuum_cost_limit", whole(1, 10_000)),
          Map.entry("autovacuum_vacuum_cost_delay", real(100)),
          Map.entry("autovacuum_vacuum_scale_factor", real(100)),
          Map.entry("autovacuum_vacuum_insert_scale_factor", real(100)),
          Map.entry("autovacuum_freeze_min_age", whole(0, 1_000_000_000)),
          Map.entry("autovacuum_freeze_max_age", whole(100_000, 2_000_000_000)),
          Map.entry("autovacuum_freeze_table_age", whole(0, 2_000_000_000)),
          Map.entry("autovacuum_multixact_freeze_min_age", whole(0, 1_000_000_000)),
          Map.entry("autovacuum_multixact_freeze_max_age", whole(10_000, 2_000_000_000)),
          Map.entry("autovacuum_multixact_freeze_table_age", whole(0, 2_000_000_000)));

  private static final Map<String, Map<String, Predicate<String>>> BY_INDEX_METHOD =
      Map.of(
          "btree",
              Map.of(
                  "fillfactor",
                  whole(10, 100),
                  "deduplicate_items",
                  FLAG.asMatchPredicate(),
                  "vacuum_cleanup_index_scale_factor",
                  real(1e10)),
          "hash", Map.of("fillfactor", whole(10, 100)),
          "spgist", Map.of("fillfactor", whole(10, 100)),
          "gin",
              Map.of(
                  "fastupdate", FLAG.asMatchPredicate(), "gin_pending_list_limit", whole(64, ANY)),
          "brin",
              Map.of(
                  "autosummarize", FLAG.asMatchPredicate(), "pages_per_range", whole(1, 131_072)));

  private StorageOptions() {}

  /** As in C, a leading zero makes an integer octal. */
  private static Predicate<String> whole(int least, int most) {
    return written -> {
      String text = written.strip();
      try {
        double value =
            INTEGER.matcher(text).matches() ? (double) Long.decode(text) : Math.rint(decimal(text));
        return value >= least && value <= most;
      } catch (NumberFormatException _) {
        return false;
      }
    };
  }

  private static Predicate<String> real(double most) {
    return text -> {
      double value = decimal(text.strip());
      return value >= 0 && value <= most;
    };
  }

  /** NaN if it is no number, or too small for a double. */
  private static double decimal(String text) {
    Matcher number = NUMBER.matcher(text);
    if (!number.matches()) {
      return Double.NaN;
    }
    double value = Double.parseDouble(text);
    return Math.abs(value) < Double.MIN_NORMAL && Double.parseDouble(number.group(1)) != 0
        ? Double.NaN
        : value;
  }

  /** Those of a new table, with its marks. */
  public static List<String> of(SchemaChange.TableHeader header, boolean partitioned) {
    return Stream.concat(
            of(header.storage(), partitioned).stream(), marks(header.unlogged()).stream())
        .toList();
  }

  public static List<String> marks(boolean unlogged) {
    return unlogged ? List.of(StoredObject.Rel.UNLOGGED) : List.of();
  }

  /** As they are stored: {@code name=value}. */
  public static List<String> of(List<Statement.Option> stated, boolean partitioned) {
    if (stated.stream().anyMatch(option -> option.name().equals("oids") && Options.flag(option))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "tables declared WITH OIDS are not supported");
    }
    List<Statement.Option> kept =
        stated.stream().filter(option -> !IGNORED.contains(option.name())).toList();
    requireDistinct(kept);
    return kept.stream().map(option -> option.name() + "=" + value(option, partitioned)).toList();
  }

  public static void check(IndexShape index) {
    requireDistinct(index.storage());
    index
        .storage()
        .forEach(option ->
            checked(
                option, BY_INDEX_METHOD.getOrDefault(index.method(), Map.of()).get(option.name())));
  }

  static void requireDistinct(List<Statement.Option> stated) {
    Set<String> seen = new HashSet<>();
    for (Statement.Option option : stated) {
      if (!seen.add(option.name())) {
        throw invalid("parameter \"" + option.name() + "\" specified more than once");
      }
    }
  }

  private static String value(Statement.Option option, boolean partitioned) {
    String name = option.name();

    return checked(
        option,
        name.startsWith(TOAST)
            ? ALSO_OF_TOAST.get(name.substring(TOAST.length()))
            : ofTable(name, partitioned));
  }

  static String checked(Statement.Option option, @Nullable Predicate<String> allows) {
    String name = option.name();
    String value = option.valueOrTrue();
    if (allows == null) {
      throw invalid("unrecognized parameter \"" + name + "\"");
    }
    if (!allows.test(plain(value))) {
      throw invalid("invalid value for option \"" + name + "\": " + value);
    }
    return value;
  }

  /** Those that PostgreSQL has in {@code pg_class.reloptions}. */
  public static List<String> shown(StoredObject.Rel rel) {
    if (rel.definition() instanceof Definition.View view && view.barrier() != null) {
      return List.of(ViewOptions.BARRIER + "=" + view.barrier().written());
    }
    return rel.storageOptions().stream()
        .filter(option -> {
          String[] parts = option.split("=", 2);
          Predicate<String> allows = ofTable(parts[0], rel.partitioning() != null);
          return allows != null && allows.test(plain(parts[1]));
        })
        .toList();
  }

  private static @Nullable Predicate<String> ofTable(String name, boolean partitioned) {
    return partitioned ? null : OF_TABLE_ALONE.getOrDefault(name, ALSO_OF_TOAST.get(name));
  }

  private static String plain(String value) {
    return value.toLowerCase(Locale.ROOT);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
