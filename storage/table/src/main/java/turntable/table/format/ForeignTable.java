package turntable.table.format;

import java.util.List;

/**
 * The root of a run whose rows are in somebody else's files: one snapshot of an adopted table.
 *
 * @param nextRowId is above every id of this snapshot and of those before it
 * @param nextColumnId the definition's, when this was written
 * @param manifests each names a {@link ForeignManifest}, and has its facts in place of bounds
 * @param last the files after those, so that a small table or an append needs no other object
 */
public record ForeignTable(
    Origin origin,
    long nextRowId,
    int nextColumnId,
    List<ForeignColumn> columns,
    List<Segment> manifests,
    ForeignManifest last) {
  public static final Envelope<ForeignTable> STORED =
      new Envelope<>(ForeignTable.class, "description of an adopted table");

  /** The cluster gives its own rows positive ids, so after a take-over none can meet these. */
  public static final long FIRST_ROW_ID = -(1L << 62);

  /** No statement has this stamp. */
  public static final long STAMP = -1;

  /**
   * Where the files are, and which state of the source they make up.
   *
   * @param lake names the settings and keys that reach them
   * @param root no file outside this folder is read
   * @param snapshotId the source's own, or 0 if it has none
   * @param state differs whenever the source's rows or columns may
   * @param changedMillis when the source came to that state, by its own account
   */
  public record Origin(String lake, String root, long snapshotId, long state, long changedMillis) {}
}
