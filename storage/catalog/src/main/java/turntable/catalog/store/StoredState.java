package turntable.catalog.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import turntable.catalog.host.Disk;
import turntable.catalog.store.FramedFile.Ending;
import turntable.net.Address;

/**
 * What a starting member finds on its disk. Reading changes nothing; {@link #openLog} then removes
 * what could not be read.
 */
public final class StoredState {
  private final Disk disk;
  private final List<LogRecord.Item> entries = new ArrayList<>();
  private final TreeMap<String, Long> highestIndexes = new TreeMap<>();
  private final List<String> unusable = new ArrayList<>();
  private @Nullable Snapshot snapshot;
  private @Nullable String damagedFile;
  private LogRecord.Vote vote = new LogRecord.Vote(0, null);
  private long lastGoodBytes;

  public StoredState(Disk disk) throws IOException {
    this.disk = disk;
    unusable.addAll(disk.list(FramedFile.UNFINISHED));
    readSnapshot();
    readLog();
    LogMarks.Mark known = LogMarks.furthest(disk).orElse(end());
    if (damagedFile == null && end().compareTo(known) < 0) {
      damagedFile = SegmentedLog.nameOf(known.file());
    }
  }

  /** How far the log could be read. */
  private LogMarks.Mark end() {
    return new LogMarks.Mark(
        highestIndexes.isEmpty() ? 0 : SegmentedLog.numberOf(highestIndexes.lastKey()),
        lastGoodBytes);
  }

  private void readSnapshot() throws IOException {
    SnapshotFiles files = new SnapshotFiles(disk);
    for (String name : files.newestFirst()) {
      snapshot = files.read(name).orElse(null);
      if (snapshot != null) {
        return;
      }
      damagedFile = name;
      unusable.add(name);
    }
  }

  private void readLog() throws IOException {
    List<String> names = disk.list(SegmentedLog.PREFIX);
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      if (i > 0 && SegmentedLog.numberOf(name) != SegmentedLog.numberOf(names.get(i - 1)) + 1) {
        giveUpFrom(names, i, "the file before " + name);
        return;
      }
      highestIndexes.put(name, 0L);
      FramedFile.Extent extent =
          FramedFile.read(
              disk,
              name,
              frame -> replay(name, SegmentedLog.Group.CODEC.fromBytes(frame).records()));
      lastGoodBytes = extent.goodBytes();
      if (extent.ending() == Ending.DAMAGED
          || (extent.ending() == Ending.TORN && i < names.size() - 1)) {
        giveUpFrom(names, i + 1, name);
        return;
      }
    }
  }

  private void giveUpFrom(List<String> names, int first, String damaged) {
    damagedFile = damaged;
    unusable.addAll(names.subList(first, names.size()).reversed());
  }

  /** Takes a frame whole, or refuses it because entries before it are missing. */
  private boolean replay(String name, List<LogRecord> records) {
    long last = snapshotIndex() + entries.size();
    if (records.stream()
        .filter(LogRecord.Item.class::isInstance)
        .limit(1)
        .anyMatch(first -> ((LogRecord.Item) first).index() > last + 1)) {
      return false;
    }
    for (LogRecord record : records) {
      switch (record) {
        case LogRecord.Vote newer -> vote = newer;
        case LogRecord.Truncate(long index) -> withdrawFrom(index);
        case LogRecord.Item item -> {
          withdrawFrom(item.index());
          if (item.index() == snapshotIndex() + entries.size() + 1) {
            entries.add(item);
          }
        }
      }
    }
    highestIndexes.merge(name, SegmentedLog.highestIndex(records), Math::max);
    return true;
  }

  private void withdrawFrom(long index) {
    entries
        .subList(Math.clamp(index - snapshotIndex() - 1, 0, entries.size()), entries.size())
        .clear();
  }

  private long snapshotIndex() {
    return snapshot == null ? 0 : snapshot.header().index();
  }

  public @Nullable Snapshot snapshot() {
    return snapshot;
  }

  /** The entries after the snapshot. */
  public List<LogRecord.Item> entries() {
    return entries;
  }

  /** Never behind the log, even if the record of it was lost. */
  public LogRecord.Vote vote() {
    int term =
        Math.max(
            snapshot == null ? 0 : snapshot.header().term(),
            entries.isEmpty() ? 0 : entries.getLast().term());
    return term > vote.term() ? new LogRecord.Vote(term, null) : vote;
  }

  /** Where synced data was found to be lost, if anywhere. */
  public Optional<String> damagedFile() {
    return Optional.ofNullable(damagedFile);
  }

  /** The group according to the snapshot and the log, if they speak of it. */
  public Optional<List<Address>> members() {
    for (LogRecord.Item item : entries.reversed()) {
      if (item.operation() instanceof Operation.ChangeMembers change) {
        return Optional.of(change.members());
      }
    }
    return Optional.ofNullable(snapshot).map(each -> each.header().members());
  }

  public SegmentedLog openLog(long segmentBytes) throws IOException {
    for (String name : unusable) {
      disk.delete(name);
    }
    if (!highestIndexes.isEmpty()) {
      // If its last sync failed, the file's end may be only in the page cache, and marked as
      // written.
      FramedFile.rewrite(disk, highestIndexes.lastKey(), lastGoodBytes);
    }
    LogMarks marks = new LogMarks(disk);
    marks.reset(end());
    return new SegmentedLog(disk, marks, segmentBytes, highestIndexes, vote());
  }
}
