package turntable.bench.work;

/** What an operation tells the generator as it runs. */
public interface Observer {
  /** The whole answer has arrived. */
  void answered();

  /** Runs a costly check away from the threads that send statements. It throws if it fails. */
  void checkLater(Runnable check);
}
