package turntable.engine.write.piece;

import java.util.List;
import turntable.engineapi.Reply;

/** How one run of a piece ended. */
sealed interface Verdict {
  /** It has its answers, of which the last may be an error. */
  record Done(Reply.Ran answers) implements Verdict {}

  /** It got all these locks but the last. */
  record Blocked(List<Need> needs) implements Verdict {}

  /** Its request ends with this, and has had no effect. */
  record Refused(Throwable reason) implements Verdict {}
}
