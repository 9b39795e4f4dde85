package turntable.parquet;

/** Memory that is given back together. */
public final class Holding implements Host {
  private final Host host;
  private long held;

  public Holding(Host host) {
    this.host = host;
  }

  @Override
  public void reserve(long bytes) {
    if (bytes != 0) {
      host.reserve(bytes);
      held += bytes;
    }
  }

  @Override
  public void checkCancelled() {
    host.checkCancelled();
  }

  public long bytes() {
    return held;
  }

  /** Holds just this much from now on. */
  public void resize(long bytes) {
    reserve(bytes - held);
  }
}
