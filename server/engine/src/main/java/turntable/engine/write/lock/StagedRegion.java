package turntable.engine.write.lock;

import turntable.engine.write.Changes;
import turntable.engine.write.Layout;
import turntable.engine.write.TableWriter;
import turntable.engine.write.chain.Version;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/** The keys that a BULK part writes, on any node. */
final class StagedRegion implements Locks.Region {
  private final Changes changes;
  private final Layout layout;
  private final Change change;
  private final Snapshot before;
  private final Snapshot after;

  StagedRegion(TableWriter writer, StagedPart part) {
    this.changes = writer.changes();
    this.layout = writer.layout();
    this.change = changes.decode(part.change());
    this.before = changes.at(new Version(part.baseVersion(), part.basePosition()));
    this.after = before.with(change);
  }

  @Override
  public boolean covers(RowKey key) {
    return key.differs(before, after);
  }

  @Override
  public boolean overlaps(Locks.Region other) {
    return !(other instanceof StagedRegion twin && changes.areApart(change, twin.change))
        && changes.any(change, row -> layout.keys(row).stream().anyMatch(other::covers));
  }

  @Override
  public LockMode modeAt(RowKey key) {
    Row old = key.findIn(before);
    Row row = key.findIn(after);
    return old != null && row != null && layout.keys(old).equals(layout.keys(row))
        ? LockMode.CHANGE
        : LockMode.CHANGE_KEY;
  }

  boolean writtenBetween(long version, Version through) {
    return changes.anyMeeting(
        change, version, through, row -> layout.keys(row).stream().anyMatch(this::covers));
  }
}
