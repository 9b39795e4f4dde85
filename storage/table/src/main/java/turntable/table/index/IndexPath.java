package turntable.table.index;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;

/**
 * The part of an index that holds all the rows which some restrictions allow.
 *
 * @param ranges in order and apart
 * @param fixed how many of the key's first parts have one value
 * @param fields those whose restrictions went into it
 */
record IndexPath(TableIndex index, List<EntryRange> ranges, int fixed, BitSet fields) {
  /** Further parts stop narrowing it when they would make more ranges than this. */
  private static final int MAX_COMBINATIONS = 10_000;

  private static final List<@Nullable Object> NULL = Collections.singletonList(null);

  /** Null if the index is partial, and may lack some of the rows. */
  static @Nullable IndexPath of(TableIndex index, List<Restriction> restrictions) {
    BitSet fields = new BitSet();
    if (index.conditionField() >= 0) {
      if (!isTrue(index.conditionField(), restrictions)) {
        return null;
      }
      fields.set(index.conditionField());
    }
    List<byte[]> prefixes = List.of(new byte[0]);
    int fixed = 0;
    for (int i = 0; i < index.parts().size(); i++) {
      KeyPart part = index.parts().get(i);
      Restriction restriction = on(part.field(), restrictions);
      boolean isNull = isTrue(part.nullTest(), restrictions);
      List<? extends @Nullable Object> values =
          isNull ? NULL : restriction instanceof Restriction.OneOf listed ? listed.values() : null;
      if (values == null
          || (prefixes.size() > 1 && (long) prefixes.size() * values.size() > MAX_COMBINATIONS)) {
        Restriction.Range bounds =
            part.isOrdered() && restriction instanceof Restriction.Range range ? range : null;
        fields.set(part.field(), bounds != null || fields.get(part.field()));
        List<EntryRange> ranges = new ArrayList<>(prefixes.size());
        prefixes.forEach(prefix ->
            ranges.add(
                bounds == null
                    ? EntryRange.startingWith(prefix, false)
                    : between(prefix, part, bounds)));
        ranges.removeIf(EntryRange::isEmpty);
        return new IndexPath(index, ranges, fixed, fields);
      }
      fields.set(isNull ? part.nullTest() : part.field());
      fixed += fixed == i && values.size() == 1 ? 1 : 0;
      prefixes = extend(prefixes, part, values);
    }
    List<EntryRange> ranges = new ArrayList<>(prefixes.size());
    prefixes.forEach(key -> ranges.add(EntryRange.startingWith(key, true)));
    return new IndexPath(index, ranges, fixed, fields);
  }

  static @Nullable Restriction on(int field, List<Restriction> restrictions) {
    for (Restriction restriction : restrictions) {
      if (restriction.field() == field) {
        return restriction;
      }
    }
    return null;
  }

  private static boolean isTrue(int field, List<Restriction> restrictions) {
    return on(field, restrictions) instanceof Restriction.OneOf(int _, List<Object> values)
        && values.equals(List.of(true));
  }

  private static List<byte[]> extend(
      List<byte[]> prefixes, KeyPart part, List<? extends @Nullable Object> values) {
    // Values that are cut or hashed may come out alike, or in another order.
    Set<byte[]> longer = new TreeSet<>(EntryBytes.ORDER);
    for (byte[] prefix : prefixes) {
      for (Object value : values) {
        EntryBytes key = after(prefix);
        part.write(value, key);
        longer.add(key.copy());
      }
    }
    return List.copyOf(longer);
  }

  private static EntryRange between(byte[] prefix, KeyPart part, Restriction.Range bounds) {
    return new EntryRange(end(prefix, part, bounds, false), end(prefix, part, bounds, true), false);
  }

  private static byte[] end(byte[] prefix, KeyPart part, Restriction.Range bounds, boolean upper) {
    boolean high = upper != part.descending();
    Object value = high ? bounds.high() : bounds.low();
    EntryBytes key = after(prefix);
    boolean included = true;
    if (value == null) {
      key.add(KeyPart.PRESENT);
    } else {
      included = !part.write(value, key) || (high ? bounds.highIncluded() : bounds.lowIncluded());
    }
    return included == upper ? EntryRange.beyond(key.copy()) : key.copy();
  }

  private static EntryBytes after(byte[] prefix) {
    EntryBytes key = new EntryBytes();
    key.add(prefix, 0, prefix.length);
    return key;
  }

  /**
   * How likely it is to hold few entries. A fixed part or a condition counts twice, and a range
   * once.
   */
  int promise() {
    return (index.unique() && fixed == index.parts().size() ? 1000 : 0)
        + fixed
        + fields.cardinality()
        + (index.conditionField() >= 0 ? 1 : 0);
  }
}
