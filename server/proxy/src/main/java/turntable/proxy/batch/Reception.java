package turntable.proxy.batch;

import turntable.net.Share;

/** Gives out the places among the statements that a proxy works on. */
public interface Reception {
  interface Place {
    boolean isAdmitted();

    /** From any thread. */
    void leave();
  }

  /**
   * Unless it is admitted at once, {@code decided} runs on some thread when it is, or is refused.
   */
  Place arrive(Share share, Runnable decided);
}
