package turntable.engine.run;

import turntable.engineapi.Reply;

/** Ends a request that had no effect, so that the proxy sends it again. */
public final class AgainException extends RuntimeException {
  private final Reply.Why why;

  public AgainException(Reply.Why why) {
    super(why.name(), null, false, false);
    this.why = why;
  }

  public static AgainException overtaken() {
    return new AgainException(Reply.Why.OVERTAKEN);
  }

  public static AgainException stepByStep() {
    return new AgainException(Reply.Why.STEP_BY_STEP);
  }

  public Reply.Why why() {
    return why;
  }
}
