package turntable.table.layer;

import java.util.ArrayList;
import java.util.List;
import turntable.catalog.api.TableLog;
import turntable.table.format.Edit;
import turntable.table.format.Edits;
import turntable.table.format.RowLayout;

/**
 * A stack of layers, newest first.
 *
 * @param truncated whether it hides everything that it is laid on
 * @param tailBytes the size of the changes since the checkpoint
 */
public record Contents(List<Layer> layers, boolean truncated, long tailBytes) {
  public static final Contents EMPTY = new Contents(List.of(), false, 0);

  public Contents with(Edits edits) {
    List<Layer> stack = new ArrayList<>(layers);
    boolean cleared = truncated;
    for (Edit step : edits.steps()) {
      switch (step) {
        case Edit.Put(RowLayout layout, List<byte[]> rows) -> {
          if (!stack.isEmpty()
              && stack.getFirst() instanceof MemoryLayer top
              && top.layout().equals(layout)) {
            stack.set(0, top.with(rows));
          } else {
            stack.addFirst(new MemoryLayer(layout).with(rows));
          }
        }
        case Edit.Add add -> stack.addFirst(add.run());
        case Edit.Clear _ -> {
          stack.clear();
          cleared = true;
        }
      }
    }
    return new Contents(stack, cleared, tailBytes + edits.bytes());
  }

  public Contents with(List<TableLog.Version> commits) {
    Contents contents = this;
    for (TableLog.Version commit : commits) {
      contents = contents.with(Edits.fromBytes(commit.change()));
    }
    return contents;
  }

  public List<Layer> over(Contents under) {
    if (truncated) {
      return layers;
    }
    if (layers.isEmpty()) {
      return under.layers;
    }
    List<Layer> both = new ArrayList<>(layers);
    both.addAll(under.layers);
    return both;
  }

  /** About how much heap the layers take. */
  public long weight() {
    long bytes = 0;
    for (Layer layer : layers) {
      bytes +=
          300
              + (layer instanceof MemoryLayer memory
                  ? memory.tree().weight()
                      + memory.tree().decoded().bytes()
                      + memory.indexes().weight()
                      + memory.keys().weight()
                  : ((Run) layer).keyBytes());
    }
    return bytes;
  }
}
