package turntable.table;

import java.util.List;

/** Consecutive segments of one height. */
record Manifest(List<Segment> entries) {
  static final Envelope<Manifest> STORED = new Envelope<>(Manifest.class, "manifest");

  /** Three levels then hold 16 million files, and a manifest takes about 50 kB. */
  static final int MAX_ENTRIES = 256;
}
