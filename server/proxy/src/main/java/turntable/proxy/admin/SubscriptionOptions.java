package turntable.proxy.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.syntax.Statement;

/** The WITH clause of CREATE SUBSCRIPTION. */
final class SubscriptionOptions {
  /**
   * With accept_collation, a source's text may have a collation other than C. Off, since that text
   * then sorts otherwise here. Turn it on if no client relies on its order. See
   * journal/decisions/switches.md.
   */
  private static final Map<String, Boolean> SWITCHES =
      Map.of("enabled", true, "copy_data", true, "create_slot", true, "accept_collation", false);

  /** These may only be given their defaults. */
  private static final Map<String, Boolean> FIXED =
      Map.of("connect", true, "two_phase", false, "disable_on_error", false);

  /** Apart from the slot, these change only how rows travel. */
  private static final Set<String> OTHERS =
      Set.of("slot_name", "binary", "streaming", "synchronous_commit");

  private final Map<String, String> given = new HashMap<>();

  SubscriptionOptions(List<Statement.Option> options) {
    for (Statement.Option option : options) {
      String name = option.name();
      if (given.put(name, option.values().getFirst()) != null) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
      }
      Boolean fixed = FIXED.get(name);
      if (fixed == null && !SWITCHES.containsKey(name) && !OTHERS.contains(name)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "unrecognized subscription parameter: \"" + name + "\"");
      }
      if ((fixed != null && fixed != isOn(name)) || slot().equals(Optional.of("none"))) {
        throw SqlException.unsupported("a subscription with " + name + " = " + given.get(name));
      }
    }
  }

  Optional<String> slot() {
    return Optional.ofNullable(given.get("slot_name"));
  }

  boolean isOn(String name) {
    return switch (given
        .getOrDefault(name, String.valueOf(SWITCHES.get(name)))
        .toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a Boolean value");
    };
  }
}
