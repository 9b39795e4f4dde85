package turntable.engine.sequence;

import java.util.function.IntConsumer;
import turntable.catalog.api.SequenceReply;

/**
 * The answer to a draw.
 *
 * @param lineage what the catalog must confirm before a value is shown, or 0 if it has
 * @param keeper for a piece: takes how many of the values were used, once that is known
 */
public record Taken(SequenceReply reply, long lineage, IntConsumer keeper) {
  static Taken forGood(SequenceReply reply) {
    return new Taken(reply, 0, _ -> {});
  }
}
