package turntable.kernel.runtime;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** One node of a physical plan. It holds no state, so any number of runs share it. */
@FunctionalInterface
public interface Operator {
  /**
   * Starts the node. The streams give its rows when read one after another, and may also be read
   * side by side. There are from one to {@code maxStreams}, and hints may be ignored.
   */
  List<RowStream> open(Run run, List<KeyHint> hints, int maxStreams);

  default RowStream open(Run run) {
    return RowStream.concat(open(run, List.of(), 1));
  }

  /** Opens the node for a reader that will take all its rows, on several threads if that pays. */
  default List<RowStream> split(Run run, List<KeyHint> hints) {
    return open(run, hints, run.resources().maxStreams());
  }

  /**
   * The same node for a reader that is done with each batch when it asks for the next, or else has
   * it {@link Rows#kept}. It may then use the same arrays for all.
   */
  default Operator lending() {
    return this;
  }

  /** A node with one stream, whose work starts when its first rows are asked for. */
  static Operator serial(Function<Run, RowStream> opener) {
    return (run, _, _) -> List.of(RowStream.deferred(() -> opener.apply(run)));
  }

  static List<RowStream> each(List<RowStream> streams, UnaryOperator<RowStream> change) {
    if (streams.size() == 1) {
      return List.of(change.apply(streams.getFirst()));
    }
    return streams.stream().map(change).toList();
  }
}
