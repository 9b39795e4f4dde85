package turntable.sql.type;

import java.util.List;
import java.util.Set;

/** The English names of months and weekdays. */
public final class CalendarNames {
  public static final List<String> MONTHS =
      List.of(
          "January",
          "February",
          "March",
          "April",
          "May",
          "June",
          "July",
          "August",
          "September",
          "October",
          "November",
          "December");
  public static final List<String> WEEKDAYS =
      List.of("Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday");

  private CalendarNames() {}

  /** The month, from 1, that a lower-case word names; else 0. */
  static int month(String word) {
    return position(MONTHS, word.equals("sept") ? "sep" : word);
  }

  static boolean isWeekday(String word) {
    return position(WEEKDAYS, word) > 0 || Set.of("tues", "weds", "thur", "thurs").contains(word);
  }

  private static int position(List<String> names, String word) {
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      if (name.equalsIgnoreCase(word)
          || (word.length() == 3 && name.regionMatches(true, 0, word, 0, 3))) {
        return i + 1;
      }
    }
    return 0;
  }
}
