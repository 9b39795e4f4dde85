package turntable.engineapi;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.sql.type.TypeCodec;

/**
 * One of the keys that a {@link Grant} lists.
 *
 * @param constraint {@link #PRIMARY}, or one more than an index into the table's unique keys
 * @param value a list of values, or their bytes if they are long
 */
public record GrantedKey(int constraint, Object value, LockMode mode) {
  public static final int PRIMARY = 0;

  private static final List<LockMode> MODES = List.of(LockMode.values());

  /** What a commit lists for a key. It is the same on every node, and for values that are equal. */
  public static long hash(int constraint, List<Object> values, TypeCodec[] codecs) {
    long mixed = constraint;
    for (int i = 0; i < codecs.length; i++) {
      mixed = HashCommon.murmurHash3(mixed + 1) ^ codecs[i].lastingHash(values.get(i));
    }
    return mixed;
  }

  public static byte[] encode(List<GrantedKey> keys) {
    List<@Nullable Object[]> rows = new ArrayList<>(keys.size());
    keys.forEach(key ->
        rows.add(new Object[] {(long) key.constraint, key.value, (long) MODES.indexOf(key.mode)}));
    return Values.encodeRows(rows.iterator(), Integer.MAX_VALUE);
  }

  public static List<GrantedKey> decode(byte[] bytes) {
    return Values.decodeRows(bytes).stream()
        .map(row ->
            new GrantedKey(
                ((Long) requireNonNull(row[0])).intValue(),
                requireNonNull(row[1]),
                MODES.get(((Long) requireNonNull(row[2])).intValue())))
        .toList();
  }
}
