package turntable.proxy.ddl;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Predicate;

/** Makes up names such as {@code payments_id_seq}, as PostgreSQL does. */
final class GeneratedNames {
  private static final int MAX_BYTES = 63;

  private GeneratedNames() {}

  static String choose(String table, List<String> columns, String label, Predicate<String> taken) {
    for (int pass = 0; ; pass++) {
      String name = fit(table, String.join("_", columns), pass == 0 ? label : label + pass);
      if (!taken.test(name)) {
        return name;
      }
    }
  }

  /** Shortens the longer part until the whole fits. */
  private static String fit(String table, String columns, String label) {
    String first = table;
    String second = columns;
    String separator = columns.isEmpty() ? "" : "_";
    while (bytes(first + separator + second + "_" + label) > MAX_BYTES) {
      if (bytes(first) > bytes(second)) {
        first = shortened(first);
      } else {
        second = shortened(second);
      }
    }
    return first + separator + second + "_" + label;
  }

  private static String shortened(String text) {
    return text.substring(0, text.offsetByCodePoints(text.length(), -1));
  }

  private static int bytes(String text) {
    return text.getBytes(UTF_8).length;
  }
}
