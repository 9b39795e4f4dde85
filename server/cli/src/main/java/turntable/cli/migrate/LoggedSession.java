package turntable.cli.migrate;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Identifiers;
import turntable.sql.syntax.Statement;

/** Follows the settings by which one session of a log changes what its statements mean. */
final class LoggedSession {
  static final String SEARCH_PATH = "search_path";
  static final String TIME_ZONE = "timezone";

  final LoggedRelations relations = new LoggedRelations();
  private Map<String, String> lasting = Map.of();
  private Map<String, String> current = Map.of();
  private @Nullable Map<String, String> beforeBlock;

  /** For each setting that it has changed, the name and the value. */
  Map<String, String> settings() {
    return current;
  }

  boolean isAsNew() {
    return current.isEmpty() && beforeBlock == null && relations.isEmpty();
  }

  void follow(Statement statement) {
    switch (statement) {
      case Statement.SetSetting set -> set(set.name(), set.values(), set.local());
      case Statement.Reset(String name) when name != null -> set(name, List.of(), false);
      case Statement.Reset _ -> lasting = current = Map.of();
      case Statement.Discard(var what) when what == Statement.Discarded.ALL -> endBlock(Map.of());
      case Statement.Begin _ -> beforeBlock = lasting;
      case Statement.Commit _ -> endBlock(lasting);
      case Statement.Rollback _ -> endBlock(Objects.requireNonNullElse(beforeBlock, lasting));
      default -> {}
    }
  }

  /** Outside a block, the statements of one line are a transaction. */
  void endLine() {
    if (beforeBlock == null) {
      current = lasting;
    }
  }

  private void endBlock(Map<String, String> kept) {
    lasting = current = kept;
    beforeBlock = null;
  }

  private void set(String written, List<String> values, boolean local) {
    String name = written.toLowerCase(Locale.ROOT);
    if (name.equals(SEARCH_PATH) || name.equals(TIME_ZONE)) {
      current = with(current, name, values);
      lasting = local ? lasting : with(lasting, name, values);
    }
  }

  private static Map<String, String> with(
      Map<String, String> settings, String name, List<String> values) {
    Map<String, String> changed = new HashMap<>(settings);
    changed.compute(
        name,
        (_, _) ->
            values.isEmpty()
                ? null
                : name.equals(TIME_ZONE)
                    ? values.getFirst()
                    : values.stream().map(Identifiers::quote).collect(Collectors.joining(", ")));
    return changed;
  }
}
