package turntable.table.layer;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.net.codec.Since;
import turntable.table.format.Envelope;
import turntable.table.format.Segment;

/** A layer in the blob store: data files with consecutive keys, under a tree of manifests. */
public record Run(List<Integer> keyIds, Segment root, @Since(2) List<Index> indexes)
    implements Layer {
  public static final Envelope<Run> STORED = new Envelope<>(Run.class, "run", Envelope.WITH_RUNS);

  /** A run up to this size stores no index, as a reader can sort it in about a millisecond. */
  public static final int MAX_UNINDEXED_ROWS = 2048;

  /**
   * The entries of this run's rows in one index.
   *
   * @param fingerprint names what the index holds, whatever it is called
   * @param root null if no row belongs in the index
   * @param guide in a checkpoint's oldest run, the file with an IndexGuide to all the runs
   */
  public record Index(long fingerprint, @Nullable Segment root, @Since(3) @Nullable Segment guide) {
    public Index(long fingerprint, @Nullable Segment root) {
      this(fingerprint, root, null);
    }
  }

  public Run(List<Integer> keyIds, Segment root) {
    this(keyIds, root, List.of());
  }

  /**
   * Whether its rows are in an adopted table's files. It is then the oldest layer, is never merged,
   * and has a {@link turntable.table.format.ForeignTable} as its root.
   */
  @Override
  public boolean isForeign() {
    return root.isForeign();
  }

  public boolean needsStoredIndexes() {
    return isForeign() || rows() > MAX_UNINDEXED_ROWS;
  }

  public @Nullable Index index(long fingerprint) {
    for (Index index : indexes) {
      if (index.fingerprint == fingerprint) {
        return index;
      }
    }
    return null;
  }

  long keyBytes() {
    return (long) root.firstKey().length + root.lastKey().length;
  }

  public Run withoutGuides() {
    return new Run(
        keyIds,
        root,
        indexes.stream().map(index -> new Index(index.fingerprint, index.root)).toList());
  }

  /** The top of its rows and of each index. All its files are under these. */
  public List<Segment> roots() {
    return Stream.concat(
            Stream.of(root),
            indexes.stream()
                .flatMap(index ->
                    Stream.concat(Stream.ofNullable(index.root), Stream.ofNullable(index.guide))))
        .toList();
  }

  @Override
  public long rows() {
    return root.rows();
  }
}
