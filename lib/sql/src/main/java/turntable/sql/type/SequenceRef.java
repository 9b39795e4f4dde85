package turntable.sql.type;

/**
 * A sequence as a statement was bound to it. The numbers serve only if it has never been used.
 *
 * @param origin its first value
 * @param cache how many values a session takes at once
 */
public record SequenceRef(
    long id, long origin, long increment, long min, long max, String name, long cache) {
  /** Stands for a name that means nothing, which is an error only once a value is wanted. */
  public static SequenceRef missing(String name) {
    return new SequenceRef(0, 0, 0, 0, 0, name, 1);
  }

  /** Consecutive values. */
  public record Drawn(long first, long increment, int count) {
    public static final Drawn NONE = new Drawn(0, 0, 0);

    /** At most the first {@code wanted}. */
    public Drawn upTo(int wanted) {
      return new Drawn(first, increment, Math.min(count, wanted));
    }

    public Drawn after(int taken) {
      return taken >= count ? NONE : new Drawn(value(taken), increment, count - taken);
    }

    /** Whether those follow at once, and the two fit in one. */
    public boolean leadsTo(Drawn next) {
      return increment == next.increment
          && value(count) == next.first
          && count <= Integer.MAX_VALUE - next.count;
    }

    /** With those that it {@link #leadsTo}. */
    public Drawn plus(Drawn next) {
      return new Drawn(first, increment, count + next.count);
    }

    public long value(int index) {
      return first + index * increment;
    }

    public long last() {
      return value(count - 1);
    }
  }
}
