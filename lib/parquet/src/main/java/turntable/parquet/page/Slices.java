package turntable.parquet.page;

/** A place and a length in an array of bytes, as one long. */
public final class Slices {
  private Slices() {}

  static long of(int start, int length) {
    return (long) length << Integer.SIZE | start;
  }

  public static int start(long slice) {
    return (int) slice;
  }

  public static int length(long slice) {
    return (int) (slice >>> Integer.SIZE);
  }
}
