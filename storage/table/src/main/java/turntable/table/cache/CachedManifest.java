package turntable.table.cache;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Form;
import turntable.parquet.Bounds;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredBounds;
import turntable.table.read.KeyRange;
import turntable.table.read.Pruner;

/**
 * A manifest in the cache. The bounds of a column of longs are also kept as arrays once a scan has
 * pruned by it.
 */
public final class CachedManifest implements Weighed {
  /** An entry's objects, and its share of the arrays of a few columns. */
  private static final int ENTRY_BYTES = 220;

  /** Fewer entries than this are quicker to test one by one. */
  private static final int MIN_SIFTED = 16;

  /** An entry without bounds has the widest. */
  private record Limits(long[] least, long[] greatest) {}

  private final List<Segment> entries;
  private final int storedBytes;
  private final Map<Integer, Limits> byColumn = new ConcurrentHashMap<>(2);

  CachedManifest(List<Segment> entries, int storedBytes) {
    this.entries = entries;
    this.storedBytes = storedBytes;
  }

  List<Segment> entries() {
    return entries;
  }

  /** The entries that reach into a range, without most of those that the pruner would refuse. */
  public List<Segment> candidates(KeyRange range, Pruner pruner) {
    int start = range.firstOverlapping(entries);
    int end = range.endOfOverlap(entries, start);
    if (end - start < MIN_SIFTED || pruner.restrictions().isEmpty()) {
      return entries.subList(start, end);
    }
    BitSet kept = new BitSet();
    kept.set(start, end);
    for (Restriction restriction : pruner.restrictions()) {
      Schema.Field field = pruner.schema().field(restriction.field());
      if (Form.of(field.type()) == Form.LONGS) {
        sift(byColumn.computeIfAbsent(field.id(), this::limits), restriction, kept);
      }
    }
    return kept.stream().mapToObj(entries::get).toList();
  }

  private static void sift(Limits limits, Restriction restriction, BitSet kept) {
    switch (restriction) {
      case Restriction.OneOf(int _, List<Object> values) -> {
        if (!values.isEmpty()) {
          sift(limits, (Long) values.getFirst(), (Long) values.getLast(), kept);
        }
      }
      case Restriction.Range range ->
          sift(
              limits,
              range.low() instanceof Long low ? low : Long.MIN_VALUE,
              range.high() instanceof Long high ? high : Long.MAX_VALUE,
              kept);
    }
  }

  private static void sift(Limits limits, long low, long high, BitSet kept) {
    long[] words = new long[Math.ceilDiv(limits.least.length, Long.SIZE)];
    for (int i = 0; i < limits.least.length; i++) {
      if (Math.max(limits.least[i], low) <= Math.min(limits.greatest[i], high)) {
        words[i / Long.SIZE] |= 1L << (i % Long.SIZE);
      }
    }
    kept.and(BitSet.valueOf(words));
  }

  private Limits limits(int columnId) {
    Limits limits = new Limits(new long[entries.size()], new long[entries.size()]);
    for (int i = 0; i < entries.size(); i++) {
      Bounds bounds = StoredBounds.of(entries.get(i), columnId);
      limits.least[i] = bounds == null ? Long.MIN_VALUE : (Long) bounds.least();
      limits.greatest[i] = bounds == null ? Long.MAX_VALUE : (Long) bounds.greatest();
    }
    return limits;
  }

  @Override
  public long weight() {
    return storedBytes + (long) ENTRY_BYTES * entries.size();
  }
}
