package turntable.bench.check;

/**
 * What writes add to one row or to a group of rows. Every write of the workload is such a sum, so
 * order does not matter.
 */
public record Effect(long rows, long revisions, long balance) {
  public static final Effect NONE = new Effect(0, 0, 0);

  public Effect plus(Effect other) {
    return new Effect(rows + other.rows, revisions + other.revisions, balance + other.balance);
  }

  public Effect negated() {
    return new Effect(-rows, -revisions, -balance);
  }
}
