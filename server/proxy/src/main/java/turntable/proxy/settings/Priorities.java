package turntable.proxy.settings;

import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import turntable.net.Priority;

/** The setting turntable.priority. Anyone may lower it, and only an administrator raise it. */
public final class Priorities {
  /** An older proxy could not read it in a role. */
  public static final int SINCE_VERSION = 7;

  static final String DEFAULT = "normal";

  private Priorities() {}

  /** The value is already checked. */
  static Priority named(String value) {
    return Priority.valueOf(value.toUpperCase(Locale.ROOT));
  }

  private static Priority checked(String written) {
    return named(Settings.check(Settings.PRIORITY, written));
  }

  /** Whether the value is above what a role with these stored settings has been given. */
  static boolean isRaise(String value, Map<String, String> ofRole) {
    return checked(value).isAbove(checked(ofRole.getOrDefault(Settings.PRIORITY, DEFAULT)));
  }

  public static void requireAllowed(
      String value, Map<String, String> ofRole, BooleanSupplier administrator) {
    if (isRaise(value, ofRole) && !administrator.getAsBoolean()) {
      throw Settings.denied(Settings.PRIORITY)
          .with('H', "Only an administrator can raise a role's priority.");
    }
  }
}
