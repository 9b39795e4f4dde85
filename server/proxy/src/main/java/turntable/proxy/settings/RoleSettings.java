package turntable.proxy.settings;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;

/**
 * SET and RESET for a role or a database. Values are stored as written, and read again at each
 * login.
 */
public final class RoleSettings {
  private static final Set<String> UNSUPPORTED =
      Set.of(
          Settings.ROLE,
          Settings.SESSION_AUTHORIZATION,
          Settings.ISOLATION,
          Settings.READ_ONLY,
          Settings.DEFERRABLE);

  private RoleSettings() {}

  /** No values reset the setting, and no name resets all that the caller may change. */
  public static Map<String, String> altered(
      Map<String, String> stored,
      @Nullable String name,
      List<String> values,
      boolean administrator) {
    Map<String, String> settings = new HashMap<>(stored);
    if (name == null) {
      settings.keySet().removeIf(key -> administrator || mayReset(key, stored));
      return settings;
    }
    // With nothing to reset, PostgreSQL does not look at the name.
    if (values.isEmpty() && stored.isEmpty()) {
      return stored;
    }
    String key = Settings.keyOf(name);
    String value = values.isEmpty() ? null : Settings.join(key, values);
    Settings.requireChangeable(key, () -> administrator);
    // An application may trust one that an administrator gave the role, such as its tenant.
    if (isCustom(key) && !administrator) {
      throw Settings.denied(key);
    }
    if (key.equals(Settings.PRIORITY)) {
      Priorities.requireAllowed(
          value == null ? Priorities.DEFAULT : value, stored, () -> administrator);
    }
    if (value == null) {
      settings.remove(key);
    } else if (UNSUPPORTED.contains(key)) {
      throw SqlException.unsupported("a stored default for " + key);
    } else {
      Settings.check(key, value);
      settings.put(key, value);
    }
    return settings;
  }

  private static boolean mayReset(String key, Map<String, String> stored) {
    return key.equals(Settings.PRIORITY)
        ? !Priorities.isRaise(Priorities.DEFAULT, stored)
        : !isCustom(key) && !Settings.isForAdministrators(key);
  }

  private static boolean isCustom(String key) {
    return Kind.find(key) == null;
  }
}
