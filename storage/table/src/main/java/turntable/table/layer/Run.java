package turntable.table.layer;

import java.util.List;
import turntable.table.format.Envelope;
import turntable.table.format.Segment;

/** A layer in the blob store: data files with consecutive keys, under a tree of manifests. */
public record Run(List<Integer> keyIds, Segment root) implements Layer {
  public static final Envelope<Run> STORED = new Envelope<>(Run.class, "run");

  @Override
  public long rows() {
    return root.rows();
  }
}
