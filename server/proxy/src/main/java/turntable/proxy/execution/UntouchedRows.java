package turntable.proxy.execution;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a write from undoing what a routine does to its locked rows, from now on. */
final class UntouchedRows {
  private final PiecedWrite write;
  private final long overtakenAtFirst;
  private long overtakenWhenAsked;
  private int asked;
  private Set<@Nullable Object> ids = Set.of();

  UntouchedRows(PiecedWrite write) {
    this.write = write;
    this.overtakenAtFirst = write.overtaken();
    this.overtakenWhenAsked = overtakenAtFirst;
  }

  /** The writer is asked about ever more of the later changes, until a routine writes again. */
  void requireFirstOf(List<@Nullable Object[]> changes) {
    Object id = changes.getFirst()[PiecedWrite.ROW_ID];
    boolean current = write.overtaken() == overtakenWhenAsked;
    if (id == null || write.overtaken() == overtakenAtFirst || (current && ids.contains(id))) {
      return;
    }
    asked = Math.min(current ? 2 * asked : 1, changes.size());
    overtakenWhenAsked = write.overtaken();
    ids = write.lock(changes.subList(0, asked)).keySet();
    if (!ids.contains(id)) {
      throw PiecedWrite.changedByRoutine();
    }
  }
}
