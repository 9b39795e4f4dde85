package turntable.sql.show;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import turntable.sql.parse.Identifiers;
import turntable.sql.show.Shown.Form;
import turntable.sql.type.SqlType;

/**
 * A column of a FROM item or of a query's result.
 *
 * @param written its name in the stored text; null if it was added since
 * @param name its name now
 * @param reference the text that reads it
 */
record Slot(@Nullable String written, String name, SqlType type, String reference) {

  static Slot of(String name, SqlType type) {
    return new Slot(name, name, type, Identifiers.quote(name));
  }

  Shown shown() {
    return new Shown(reference, type, Form.COLUMN);
  }

  /** The first of {@code name}, {@code name_1} and so on that is free. */
  static String freeName(String name, Predicate<String> taken) {
    String free = name;
    for (int i = 1; taken.test(free); i++) {
      free = name + "_" + i;
    }
    return free;
  }
}
