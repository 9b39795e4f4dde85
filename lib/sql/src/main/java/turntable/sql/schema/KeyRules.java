package turntable.sql.schema;

/**
 * How a foreign key is enforced.
 *
 * @param full MATCH FULL: a key must be NULL in all its columns or in none
 */
public record KeyRules(boolean full, Action onUpdate, Action onDelete, Timing timing) {
  /** What becomes of the rows that refer to a key which is changed or deleted. */
  public enum Action {
    NO_ACTION,
    RESTRICT,
    CASCADE,
    SET_NULL,
    SET_DEFAULT;

    public String sql() {
      return name().replace('_', ' ');
    }
  }

  public enum Timing {
    NOT_DEFERRABLE,
    INITIALLY_IMMEDIATE,
    INITIALLY_DEFERRED
  }

  public boolean deferrable() {
    return timing != Timing.NOT_DEFERRABLE;
  }

  public boolean initiallyDeferred() {
    return timing == Timing.INITIALLY_DEFERRED;
  }

  public KeyRules with(Timing changed) {
    return new KeyRules(full, onUpdate, onDelete, changed);
  }
}
