package turntable.proxy.dispatch.statement;

/**
 * Whether a try has paid off of late. It stops once a third of them are wasted, and tries again now
 * and then. Races lose a count, which does no harm.
 */
public final class Odds {
  private static final int MAX_CREDIT = 8;
  private static final int COST_OF_WASTE = 2;
  private static final int LEAST_TO_SIT_OUT = 32;

  private final int mostToSitOut;
  private int credit = COST_OF_WASTE;
  private int toSitOut = LEAST_TO_SIT_OUT;
  private int sittingOut;

  public Odds() {
    this(LEAST_TO_SIT_OUT);
  }

  /** While every try is wasted, the pauses grow to this many runs. */
  public Odds(int mostToSitOut) {
    this.mostToSitOut = mostToSitOut;
  }

  public boolean worthTrying() {
    int left = sittingOut;
    if (left > 0) {
      sittingOut = left - 1;
    }
    return left == 0;
  }

  public void used() {
    if (credit < MAX_CREDIT) {
      credit++;
      toSitOut = LEAST_TO_SIT_OUT;
    }
  }

  public void wasted() {
    int left = credit - COST_OF_WASTE;
    credit = Math.max(0, left);
    if (left < 0 && sittingOut == 0) {
      sittingOut = toSitOut;
      toSitOut = Math.min(mostToSitOut, 2 * toSitOut);
    }
  }
}
