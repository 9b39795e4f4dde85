package turntable.proxy.dispatch.call;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Recomputation;

/** Is asked whenever a statement is about to go to engine B, also after a flip or a failure. */
public interface EngineGuard {
  EngineGuard NONE = _ -> true;

  /**
   * Whether the statement may run on B. If not, a read goes to A, and a write first moves its table
   * there. Throws the client's error if neither is allowed.
   */
  boolean admitsB(ReadPoint point);

  /** Whether nothing that B computes for it may count before it has been compared. */
  default boolean verifies() {
    return false;
  }

  /**
   * As {@link #admitsB}, for a write that B has run and that has had no effect yet.
   *
   * @param queries as in {@code Reply.Recomputed}
   */
  default boolean admitsRecomputed(CallBasis basis, @Nullable List<Recomputation> queries) {
    return true;
  }
}
