package turntable.catalog.api;

/** Keeps the horizons back until it is closed, or its node is lost. */
public interface Hold extends AutoCloseable {
  @Override
  void close();
}
