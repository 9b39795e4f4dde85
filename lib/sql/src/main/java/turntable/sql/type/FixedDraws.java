package turntable.sql.type;

import java.time.Duration;

/** Gives every call of a volatile function one value, since engines may call in any order. */
record FixedDraws(Environment base, Double fixedDraw) implements Environment.Forwarding {
  /** How far along a sequence the greatest draw lies. */
  private static final int STEPS = 100;

  @Override
  public void sleep(Duration duration) {}

  @Override
  public void putBack(long sequenceId, long count) {}

  @Override
  public void noteLatest(long sequenceId) {}

  @Override
  public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
    return new SequenceRef.Drawn(
        sequence.origin() + ((long) (fixedDraw * STEPS)) * sequence.increment(), 0, count);
  }
}
