package turntable.engine.write.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.GrantedKey;
import turntable.sql.type.TypeCodec;
import turntable.table.Row;
import turntable.table.Snapshot;

/**
 * A value of a table's primary key or of one of its unique keys: what is locked, looked up and
 * checked for conflicts.
 */
public final class RowKey implements Comparable<RowKey> {
  public static final int PRIMARY = GrantedKey.PRIMARY;

  private final int constraint;
  private final List<Object> values;
  private final TypeCodec[] codecs;
  private final long hash;

  /** {@code constraint} is PRIMARY, or one more than an index into the unique keys. */
  public RowKey(int constraint, List<Object> values, TypeCodec[] codecs) {
    this.constraint = constraint;
    this.values = values;
    this.codecs = codecs;
    this.hash = GrantedKey.hash(constraint, values, codecs);
  }

  public int constraint() {
    return constraint;
  }

  public boolean primary() {
    return constraint == PRIMARY;
  }

  public List<Object> values() {
    return values;
  }

  /** The values as they are sent, for {@code Layout.sentKey}. */
  public Object sent() {
    return values instanceof PackedValues packed ? packed.bytes() : values;
  }

  /** The same on every node. */
  public long hash() {
    return hash;
  }

  public @Nullable Row findIn(Snapshot snapshot) {
    return primary()
        ? snapshot.find(values)
        : snapshot.findUnique(snapshot.definition().uniqueKeys().get(constraint - 1), values);
  }

  /** Whether the two snapshots hold different states at this key. */
  public boolean differs(Snapshot one, Snapshot other) {
    return stampOf(findIn(one)) != stampOf(findIn(other));
  }

  /**
   * As {@link #differs}, where {@code after} is {@code before} with changes on top. Every lock is
   * tested against every claim, so a key that is far from the changes must cost no look-up.
   */
  public boolean changes(Snapshot before, Snapshot after) {
    return (!primary() || after.mayHaveStaged(values)) && differs(before, after);
  }

  /** Zero stands for no row. */
  public static long stampOf(@Nullable Row row) {
    return row == null ? 0 : row.stamp();
  }

  /** For keys of one constraint. */
  @Override
  public int compareTo(RowKey other) {
    int order = 0;
    for (int i = 0; order == 0 && i < codecs.length; i++) {
      order = codecs[i].compare(values.get(i), other.values.get(i));
    }
    return order;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof RowKey key) || key.hash != hash || key.constraint != constraint) {
      return false;
    }
    for (int i = 0; i < codecs.length; i++) {
      if (codecs[i].compare(values.get(i), key.values.get(i)) != 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }
}
