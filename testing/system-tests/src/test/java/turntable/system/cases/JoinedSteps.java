package turntable.system.cases;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import turntable.system.Detour;
import turntable.system.Replay;

/** Makes one request of a session's steps, as far as that leaves a case its point. */
final class JoinedSteps {
  private static final Pattern NEEDS_OWN_REQUEST =
      Pattern.compile(
          "\\b(VACUUM|CONCURRENTLY|ADD VALUE|DATABASE|CALL|DO \\$|DISCARD|ATOMIC|ON COMMIT|SET SESSION)");
  private static final Pattern BEGINS = Pattern.compile("(^|; )(BEGIN|START)\\b");
  private static final Pattern ENDS = Pattern.compile("(^|; )(COMMIT|ROLLBACK)\\b");

  private JoinedSteps() {}

  static boolean areJoinedBy(Detour detour) {
    return detour == Detour.PIPELINE || detour == Detour.AFTER_PREPARE;
  }

  /** A step that failed by itself stays apart, since it would undo the others. */
  static List<String> of(Detour detour, List<String> steps, List<String> seenSingly) {
    List<String> joined = new ArrayList<>();
    Step open = null;
    for (int i = 0; i < steps.size(); i++) {
      Step step = Step.parse(steps.get(i));
      boolean joins = fits(detour, step) && !seenSingly.get(i).contains(" => error ");
      if (joins
          && open != null
          && open.session() == step.session()
          && !BEGINS.matcher(step.sql()).find()) {
        joined.add(joined.removeLast() + "\n ; " + step.sql());
      } else {
        joined.add(steps.get(i));
      }
      open = joins && !ENDS.matcher(step.sql()).find() ? step : null;
    }
    return joined;
  }

  /** A pipeline takes no schema change, so that it can be a transaction in one piece. */
  private static boolean fits(Detour detour, Step step) {
    return step.kind() == Step.Kind.RUN
        && !NEEDS_OWN_REQUEST.matcher(step.sql()).find()
        && (detour != Detour.PIPELINE
            || Replay.isQueryOrWrite(step.sql())
            || BEGINS.matcher(step.sql()).find()
            || ENDS.matcher(step.sql()).find());
  }
}
