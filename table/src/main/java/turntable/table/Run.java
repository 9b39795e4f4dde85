package turntable.table;

import java.util.List;

/** A layer in the blob store: data files with consecutive keys, under a tree of manifests. */
record Run(List<Integer> keyIds, Segment root) implements Layer {
  static final Envelope<Run> STORED = new Envelope<>(Run.class, "run");

  @Override
  public long rows() {
    return root.rows();
  }
}
