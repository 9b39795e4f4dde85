package turntable.engine.run;

import turntable.engineapi.Reply;

/** Ends a request that had no effect, so that the proxy sends it again. */
public final class AgainException extends RuntimeException {
  private final Reply.Why why;
  private final boolean spoilt;

  public AgainException(Reply.Why why) {
    this(why, false);
  }

  private AgainException(Reply.Why why, boolean spoilt) {
    super(why.name(), null, false, false);
    this.why = why;
    this.spoilt = spoilt;
  }

  /** It has built on another's commit, which has not applied. */
  public static AgainException spoilt() {
    return new AgainException(Reply.Why.OVERTAKEN, true);
  }

  public boolean isSpoilt() {
    return spoilt;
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
