package turntable.table.layer;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import turntable.kernel.vector.Vector;
import turntable.kernel.vector.Vectors;

/**
 * The columns that scans have decoded from the leaves of a {@link RowTree}, in all its versions.
 * Versions share most leaves, so after a commit a scan decodes only those that it changed.
 */
final class DecodedLeaves {
  private static final Columns RETIRED = new Columns(new Vector[0], 0, 0);

  /** A leaf's holder and its array of vectors. */
  private static final int BYTES_PER_LEAF = 120;

  /**
   * Nothing in it is ever changed.
   *
   * @param vectors by the column's place in the rows' layout; null where none has been decoded
   * @param deletes a bit for each row that is a delete
   */
  record Columns(@Nullable Vector[] vectors, long deletes, long bytes) {
    static Columns of(@Nullable Vector[] vectors, long deletes) {
      long bytes = BYTES_PER_LEAF;
      for (Vector vector : vectors) {
        bytes += vector == null ? 0 : Vectors.bytes(vector);
      }
      return new Columns(vectors, deletes, bytes);
    }
  }

  private final AtomicLong bytes = new AtomicLong();

  /** About how much heap they take. */
  long bytes() {
    return bytes.get();
  }

  @SuppressWarnings("ReferenceEquality") // One instance marks them.
  static boolean isRetired(@Nullable Columns columns) {
    return columns == RETIRED;
  }

  /** Gives a leaf these columns in place of any that it has. */
  synchronized void keep(RowTree.Node leaf, Columns columns) {
    if (!isRetired(leaf.decoded)) {
      replace(leaf, columns);
    }
  }

  /** For a leaf that newer versions lack. Few will read it again, and many versions are kept. */
  synchronized void retire(RowTree.Node leaf) {
    replace(leaf, RETIRED);
  }

  private void replace(RowTree.Node leaf, Columns columns) {
    Columns before = leaf.decoded;
    leaf.decoded = columns;
    bytes.addAndGet(columns.bytes - (before == null ? 0 : before.bytes));
  }
}
