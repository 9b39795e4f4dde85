package turntable.proxy.settings;

import java.util.Locale;

/**
 * One setting.
 *
 * @param reported whether clients are told of each change
 * @param check turns a value as written into the form that SHOW prints, or throws
 */
record Parameter(String name, String initial, boolean reported, Check check, String description) {
  @FunctionalInterface
  interface Check {
    String apply(String name, String value);
  }

  String key() {
    return keyOf(name);
  }

  static String keyOf(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
