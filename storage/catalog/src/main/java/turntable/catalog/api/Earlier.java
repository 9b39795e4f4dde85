package turntable.catalog.api;

/**
 * Where the log stood at a time.
 *
 * @param position the last one before it, or up to a second earlier. Zero if it is forgotten or
 *     {@code repeated}.
 * @param repeated clocks were set back, and the time stands for several moments
 * @param future the catalog's clock has never come that far
 * @param nowMillis that clock, or 0 from a release that does not tell it
 */
public record Earlier(long position, boolean repeated, boolean future, long nowMillis) {
  /** The clocks of a client and the catalog may differ by this much. */
  public static final long SKEW_MILLIS = 1_000;
}
