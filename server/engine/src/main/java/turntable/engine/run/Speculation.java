package turntable.engine.run;

import turntable.kernel.DataSource;
import turntable.sql.schema.Relation;
import turntable.sql.type.SequenceRef;

/** Gives rows and sequence values to a run that may be thrown away, and that must never wait. */
public interface Speculation {
  DataSource rowsOf(Relation table);

  /** At least one value. */
  SequenceRef.Drawn draw(SequenceRef sequence, int count);

  /** See {@code Environment.noteClock}. */
  void noteClock();

  /** Is called between steps of work, and throws once there have been too many. */
  void countWork();

  /** What to throw for something that only an ordinary run can do. */
  RuntimeException refusal();
}
