package turntable.catalog.api;

/** The two engines. */
public enum Engine {
  A,
  B
}
