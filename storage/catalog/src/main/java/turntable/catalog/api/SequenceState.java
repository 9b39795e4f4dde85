package turntable.catalog.api;

/**
 * Where a sequence stands.
 *
 * @param called whether {@code last} has been given out; if not, it comes next
 */
public record SequenceState(long last, boolean called, long increment, long min, long max) {
  public SequenceState at(long value, boolean isCalled) {
    return new SequenceState(value, isCalled, increment, min, max);
  }

  /** How many of the wanted values are left before the limit. */
  public long available(long wanted) {
    if (last < min || last > max) {
      return 0;
    }
    long steps = Long.divideUnsigned(increment > 0 ? max - last : last - min, Math.abs(increment));
    return Long.compareUnsigned(steps, wanted) >= 0 ? wanted : called ? steps : steps + 1;
  }

  /** As it was before its last so many values were given out. */
  public SequenceState before(int count) {
    long first = last - (count - 1) * increment;
    long room = increment > 0 ? first - min : max - first;
    return Long.compareUnsigned(room, Math.abs(increment)) >= 0
        ? at(first - increment, true)
        : at(first, false);
  }

  /** Once this many values, which must be available, have been given out. */
  public SequenceState after(long count) {
    return count == 0 ? this : at(last + (called ? count : count - 1) * increment, true);
  }
}
