package turntable.engineapi;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.plan.Source;

/**
 * One run of a write's query on rows that its snapshot alone does not give, as after a wait.
 *
 * @param query its place among the program's queries
 * @param hidden unless null, the TARGET is the snapshot's with this change, in the table format
 */
public record Recomputation(int query, List<Given> given, byte @Nullable [] hidden) {
  /** {@code rows} are as Values encodes them. */
  public record Given(Source.Role role, byte[] rows) {}
}
