package turntable.proxy.spi;

import org.jspecify.annotations.Nullable;
import turntable.catalog.api.SequenceState;
import turntable.sql.schema.Definition;
import turntable.sql.type.SequenceRef;

/** What a session knows of sequences, and may do to them, during one statement. */
public interface SessionSequences {
  SequenceRef.Drawn draw(SequenceRef sequence, int count);

  SequenceState state(SequenceRef sequence);

  /** The value that {@code currval} stands for, if there is one. */
  @Nullable Long current(long sequenceId);

  /** Takes effect at once, and no rollback undoes it. */
  void set(SequenceRef sequence, long value, boolean called);

  /** The id of the sequence that was last drawn from, or zero. */
  long latest();

  /**
   * Gives the sequence these options as part of the transaction, and returns its state. It waits
   * for the transactions that have used it, and until this one ends, others wait to.
   */
  SequenceState alter(SequenceRef sequence, Definition.Sequence options, @Nullable Long restart);

  /**
   * Waits and keeps others waiting as {@link #alter} does, but no rollback undoes what is then
   * drawn or set.
   */
  void lock(SequenceRef sequence);

  /** Drops the values that this session has in hand. */
  void forget(long sequenceId);
}
