package turntable.sql.type;

/**
 * A sequence as a statement was bound to it. The numbers serve only if it has never been used.
 *
 * @param origin its first value
 */
public record SequenceRef(long id, long origin, long increment, long min, long max, String name) {
  /** Consecutive values: at least one. */
  public record Drawn(long first, long increment, int count) {
    public long value(int index) {
      return first + index * increment;
    }

    public long last() {
      return value(count - 1);
    }
  }
}
