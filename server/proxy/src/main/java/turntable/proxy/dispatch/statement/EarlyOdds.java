package turntable.proxy.dispatch.statement;

/**
 * Whether starting one statement early has paid off of late. It stops once a third of the runs are
 * wasted, and tries again now and then. Races lose a count, which does no harm.
 */
public final class EarlyOdds {
  private static final int MAX_CREDIT = 8;
  private static final int COST_OF_WASTE = 2;
  private static final int RUNS_TO_SIT_OUT = 32;

  /** A question costs far less than a second run. */
  private static final int RUNS_TO_ASK = 128;

  private int credit = COST_OF_WASTE;
  private int sittingOut;
  private int runsToAsk;

  /** For an early read whose table had a newer version. */
  public void overtaken() {
    runsToAsk = RUNS_TO_ASK;
  }

  /** Whether the table is written so often that a read point should be asked about the key. */
  public boolean worthAskingAboutKey() {
    int left = runsToAsk;
    if (left > 0) {
      runsToAsk = left - 1;
    }
    return left > 0;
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
    }
  }

  public void wasted() {
    int left = credit - COST_OF_WASTE;
    credit = Math.max(0, left);
    if (left < 0) {
      sittingOut = RUNS_TO_SIT_OUT;
    }
  }
}
