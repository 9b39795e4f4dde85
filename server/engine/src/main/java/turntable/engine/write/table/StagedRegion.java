package turntable.engine.write.table;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engine.write.lock.Locks;
import turntable.engine.write.lock.WrittenRegion;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engineapi.LockMode;
import turntable.engineapi.StagedPart;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.Snapshot;

/** The keys that a BULK part writes or locks in bulk, on any node. */
public final class StagedRegion implements WrittenRegion {
  private final Changes changes;
  private final Layout layout;
  private final Change change;
  private final Snapshot before;
  private final Snapshot after;
  private final boolean forUpdate;

  public StagedRegion(TableWriter writer, StagedPart part) {
    this(
        writer,
        new Change.Several(
            Stream.of(requireNonNull(part.grant()).lockedRows(), part.change())
                .filter(encoded -> encoded.length > 0)
                .map(writer.changes()::decode)
                .toList()),
        new Version(part.baseVersion(), part.basePosition()),
        requireNonNull(part.grant()).forUpdate());
  }

  /** At {@code base}, the keys must have been locked already. */
  public StagedRegion(TableWriter writer, Change change, Version base, boolean forUpdate) {
    this(writer, change, writer.changes().at(base), forUpdate);
  }

  /** The keys at which the change differs from {@code before}. */
  public StagedRegion(TableWriter writer, Change change, Snapshot before, boolean forUpdate) {
    this.forUpdate = forUpdate;
    this.changes = writer.changes();
    this.layout = writer.layout();
    this.change = change;
    this.before = before;
    this.after = before.with(change);
  }

  /** Whether it holds its rows FOR UPDATE even where their keys stay. */
  public boolean isForUpdate() {
    return forUpdate;
  }

  /** The table at the base, with the change on top. */
  public Snapshot after() {
    return after;
  }

  @Override
  public boolean covers(RowKey key) {
    return key.changes(before, after);
  }

  @Override
  public boolean isApartFrom(Change other) {
    return changes.areApart(change, other);
  }

  @Override
  public boolean overlaps(Locks.Region other) {
    return !(other instanceof WrittenRegion written && written.isApartFrom(change))
        && changes.any(change, row -> layout.keys(row).stream().anyMatch(other::covers));
  }

  @Override
  public LockMode modeAt(RowKey key) {
    return modeOf(key.findIn(before), key.findIn(after));
  }

  /** Whether a claim on it locks the key at least so. */
  public boolean locks(RowKey key, LockMode mode) {
    Row old = key.findIn(before);
    Row row = key.findIn(after);
    return RowKey.stampOf(old) != RowKey.stampOf(row) && modeOf(old, row).covers(mode);
  }

  private LockMode modeOf(@Nullable Row old, @Nullable Row row) {
    return !forUpdate
            && old != null
            && row != null
            && old.id() == row.id()
            && layout.haveSameKeyColumns(old, row)
        ? LockMode.CHANGE
        : LockMode.CHANGE_KEY;
  }

  public boolean writtenBetween(long version, Version through) {
    return changes.anyMeeting(
        change, version, through, row -> layout.keys(row).stream().anyMatch(this::covers));
  }
}
