package turntable.table.format;

import java.util.List;

/** Consecutive segments of one height. */
public record Manifest(List<Segment> entries) {
  public static final Envelope<Manifest> STORED = new Envelope<>(Manifest.class, "manifest");

  /**
   * Each level costs a cold read one request. Two hold four million files, and a full manifest
   * takes about 400 kB.
   */
  public static final int MAX_ENTRIES = 2048;
}
