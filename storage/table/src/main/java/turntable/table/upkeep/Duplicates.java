package turntable.table.upkeep;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.sql.pack.FixedZone;
import turntable.sql.schema.Definition;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;
import turntable.table.Snapshot;
import turntable.table.format.Schema;
import turntable.table.index.TableIndex;

/**
 * Finds the values of a unique key that several rows have. One scan passes each value through a
 * Bloom filter, and those that it may have met before are looked up.
 */
record Duplicates(Snapshot rows, Schema schema) {
  private static final int MAX_SHOWN = 10;
  private static final int BITS_PER_ROW = 32;
  private static final int BITS_SET = 4;
  private static final int MIN_BITS = 1 << 16;
  private static final int MAX_BITS = 1 << 27;

  /** The first few, as text. */
  List<String> of(Definition.Key key) {
    TableIndex index = schema.indexes().of(key);
    List<TypeCodec> codecs = index.keyTypes().stream().map(Types::codec).toList();
    int size = Math.clamp(rows.estimatedRows() * BITS_PER_ROW, MIN_BITS, MAX_BITS);
    BitSet seen = new BitSet(size);
    Set<String> found = new LinkedHashSet<>();
    for (BatchStream stream : rows.scan(index.fieldsRead(), List.of(), 1)) {
      try (stream) {
        for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
          index.keys(
              batch,
              (_, keys) -> {
                for (int row = 0; row < keys.size() && found.size() < MAX_SHOWN; row++) {
                  List<Object> values =
                      Arrays.stream(Batches.row(keys, row)).filter(Objects::nonNull).toList();
                  if (values.size() == codecs.size()
                      && !add(hash(values, codecs), seen, size)
                      && rows.findAll(key, values).size() > 1) {
                    found.add(text(values, codecs));
                  }
                }
              });
        }
      }
    }
    return new ArrayList<>(found);
  }

  /** True only if the filter did not have it. */
  private static boolean add(long hash, BitSet seen, int size) {
    boolean fresh = false;
    for (int i = 0; i < BITS_SET; i++) {
      int place = Math.floorMod(HashCommon.murmurHash3(hash + i), size);
      fresh |= !seen.get(place);
      seen.set(place);
    }
    return fresh;
  }

  private static long hash(List<Object> values, List<TypeCodec> codecs) {
    long hash = 0;
    for (int i = 0; i < values.size(); i++) {
      hash = HashCommon.murmurHash3(31 * hash + codecs.get(i).hash(values.get(i)));
    }
    return hash;
  }

  private static String text(List<Object> values, List<TypeCodec> codecs) {
    StringJoiner text = new StringJoiner(", ", "(", ")");
    for (int i = 0; i < values.size(); i++) {
      text.add(codecs.get(i).toText(values.get(i), FixedZone.UTC));
    }
    return text.toString();
  }
}
