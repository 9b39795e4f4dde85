package turntable.system.cases;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One line of a case. */
record Step(int session, Kind kind, String sql) {
  /** The session that takes no part in the case. */
  static final int ASIDE = 0;

  private static final Pattern LINE =
      Pattern.compile("(?<session>[1-9]|here)(?<mark>[:&?~])\\s*(?<sql>.*)", Pattern.DOTALL);

  enum Kind {
    RUN,
    RUN_WITH_DETAIL,
    RUN_IN_ANY_ORDER,
    START,
    FINISH,
    PREPARE_TURNTABLE
  }

  static Step parse(String text) {
    Matcher line = LINE.matcher(text);
    if (!line.matches()) {
      throw new IllegalArgumentException("not a step: " + text);
    }
    String sql = line.group("sql");
    if (line.group("session").equals("here")) {
      return new Step(ASIDE, Kind.PREPARE_TURNTABLE, sql);
    }
    Kind kind =
        switch (line.group("mark")) {
          case "&" -> Kind.START;
          case "?" -> Kind.RUN_WITH_DETAIL;
          case "~" -> Kind.RUN_IN_ANY_ORDER;
          default -> sql.isEmpty() ? Kind.FINISH : Kind.RUN;
        };
    return new Step(Integer.parseInt(line.group("session")), kind, sql);
  }
}
