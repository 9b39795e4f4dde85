package turntable.bench.faults.history;

/**
 * How one operation of one client went. Times are microseconds on the recorder's one clock.
 *
 * @param since when the client first tried, if this repeats a refused operation; otherwise the
 *     start
 * @param slowestMicros how long its slowest statement took
 * @param state the SQLSTATE, or empty
 */
public record Call(
    String kind,
    int session,
    String proxy,
    long since,
    long start,
    long end,
    long slowestMicros,
    Outcome outcome,
    String state,
    String message) {
  public enum Outcome {
    DONE,
    NO_EFFECT,
    UNKNOWN
  }

  /** A statement within this call that was answered, however the rest ended. */
  public Call answered(String statement) {
    return new Call(statement, session, proxy, start, start, end, 0, Outcome.DONE, "", "");
  }
}
