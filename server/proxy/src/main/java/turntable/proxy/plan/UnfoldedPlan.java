package turntable.proxy.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.Flow;
import turntable.engineapi.Piece;
import turntable.sql.SqlException;

/**
 * One call of a stored function, or one write with its triggers, as steps of a piece.
 *
 * @param consulted the plans that it rests on, though they are not those of its steps
 * @param functionIds those of its triggers, which no plan names
 * @param namesTypes whether it rests on definitions that no plan has looked up, as for %TYPE
 */
public record UnfoldedPlan(
    List<Step> steps,
    List<CachedPlan> consulted,
    List<Long> functionIds,
    boolean namesTypes,
    Wording wording) {
  /**
   * One statement, or a stage of one.
   *
   * @param arguments what its variables hold when the call begins
   * @param depth how many triggers it is inside
   * @param repeats the index of an earlier stage of the same write, or -1
   */
  public record Step(
      CachedPlan plan,
      List<@Nullable Object> arguments,
      Flow flow,
      int depth,
      int repeats,
      Piece.@Nullable KeyLock lock) {}

  /** What the interpreter would have thrown, where the writer stopped with {@code failure}. */
  public interface Wording {
    SqlException errorAt(Flow.Halt halt, int firstStep, SqlException failure);
  }

  /** A write's steps, for any session that has an equal {@code basis}. */
  public record Shared(Object basis, UnfoldedPlan plan) {}

  /** For a client's write, whose arguments only the first step reads. */
  public UnfoldedPlan withArguments(List<@Nullable Object> arguments) {
    List<Step> all = new ArrayList<>(steps);
    Step first = all.getFirst();
    all.set(
        0,
        new Step(
            first.plan(), arguments, first.flow(), first.depth(), first.repeats(), first.lock()));
    return new UnfoldedPlan(all, consulted, functionIds, namesTypes, wording);
  }
}
