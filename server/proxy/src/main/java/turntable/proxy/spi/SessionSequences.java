package turntable.proxy.spi;

import org.jspecify.annotations.Nullable;
import turntable.metadata.Item;

/**
 * What a session knows of sequences, and may do to them, during one statement. A step is a value's
 * number, counted from zero.
 */
public interface SessionSequences {
  /** Takes the next step. */
  long draw(long sequenceId);

  /** The step that {@code currval} stands for, if there is one. */
  @Nullable Long current(long sequenceId);

  void setCurrent(long sequenceId, long step);

  /** The id of the sequence that was last drawn from, or zero. */
  long latest();

  /**
   * Replaces the sequence by one that counts from this value, as part of the transaction, and
   * returns the new one.
   */
  Item restart(Item sequence, long value);
}
