package turntable.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.WindowCall;

/**
 * A window definition.
 *
 * @param base the named window that this one builds on
 * @param bare whether it was written as {@code OVER name}, which takes the frame too
 */
public record WindowSpec(
    @Nullable String base,
    boolean bare,
    List<Expression> partition,
    List<Query.Ordering> order,
    @Nullable Frame frame,
    int position) {
  public record Frame(
      WindowCall.Unit unit, Bound start, Bound end, WindowCall.Exclusion exclusion) {}

  public record Bound(WindowCall.Edge edge, @Nullable Expression offset) {}
}
