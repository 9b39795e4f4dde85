package turntable.table.format;

/**
 * A data file, or a manifest of consecutive segments, as its parent describes it.
 *
 * @param height 0 for a data file; a manifest is one higher than its entries
 * @param indexAt where a data file's page index starts
 * @param rows with the deletes
 * @param bounds a column id, its least value and its greatest, for each column where they are known
 */
public record Segment(
    FileName file,
    int bytes,
    int height,
    int indexAt,
    int indexBytes,
    long rows,
    long deletes,
    byte[] firstKey,
    byte[] lastKey,
    byte[] bounds) {
  public boolean isData() {
    return height == 0;
  }

  public boolean isForeign() {
    return file.kind() == FileName.Kind.FOREIGN;
  }

  /** A run's root goes into the catalog, where bytes are dear and there is no sibling to prune. */
  public Segment withoutBounds() {
    return new Segment(
        file, bytes, height, indexAt, indexBytes, rows, deletes, firstKey, lastKey, new byte[0]);
  }
}
