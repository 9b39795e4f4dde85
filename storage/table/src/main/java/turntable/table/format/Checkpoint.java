package turntable.table.format;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableLog;
import turntable.table.layer.Contents;
import turntable.table.layer.Run;

/**
 * What the catalog keeps of a table's files: its contents at one version.
 *
 * @param position that of the commit that made the version
 * @param runs newest first
 * @param history how the table got here; null at version 0
 */
public record Checkpoint(long version, long position, List<Run> runs, @Nullable History history) {
  private static final Envelope<Checkpoint> STORED =
      new Envelope<>(Checkpoint.class, "checkpoint", Envelope.WITH_RUNS);
  private static final Checkpoint FIRST = new Checkpoint(0, 0, List.of(), null);

  public static Checkpoint of(TableLog log) {
    return fromBytes(log.checkpoint());
  }

  public static Checkpoint fromBytes(byte[] stored) {
    return stored.length == 0 ? FIRST : STORED.unwrap(stored);
  }

  public byte[] toBytes() {
    return STORED.wrap(this);
  }

  public Contents contents() {
    return new Contents(List.copyOf(runs), false, 0);
  }
}
