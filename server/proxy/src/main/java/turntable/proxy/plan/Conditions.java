package turntable.proxy.plan;

/** An immutable set of {@link Condition}s, cheap enough to work out for every statement. */
public record Conditions(long bits) {
  public static final Conditions NONE = new Conditions(0);

  static Conditions of(Condition... all) {
    Conditions set = NONE;
    for (Condition each : all) {
      set = set.with(each, true);
    }
    return set;
  }

  /** These, and that one too if it holds. */
  public Conditions with(Condition condition, boolean holds) {
    return holds ? new Conditions(bits | 1L << condition.ordinal()) : this;
  }

  public boolean has(Condition condition) {
    return (bits & 1L << condition.ordinal()) != 0;
  }

  boolean areAmong(Conditions allowed) {
    return (bits & ~allowed.bits) == 0;
  }
}
