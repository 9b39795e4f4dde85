package turntable.table.upkeep;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import turntable.catalog.api.TableLog;
import turntable.table.cache.FileStore;
import turntable.table.format.Checkpoint;
import turntable.table.format.Edits;
import turntable.table.format.FileName;
import turntable.table.format.History;
import turntable.table.format.Segment;
import turntable.table.layer.Run;

/** The files that a table needs to show every version that was its head at the horizon or later. */
public final class Reachable {
  private final List<Run> runs = new ArrayList<>();
  private final List<History> histories = new ArrayList<>();

  /**
   * Throws if a link of the chain cannot be read, because then nothing can be known to be garbage.
   */
  public Reachable(FileStore store, TableLog log, long horizon) {
    runs.addAll(Edits.runsAddedBy(log.tail()));
    Checkpoint checkpoint = Checkpoint.of(log);
    runs.addAll(checkpoint.runs());
    while (checkpoint.position() > horizon) {
      History history = requireNonNull(checkpoint.history());
      History.Link link = history.link(store);
      histories.add(history);
      runs.addAll(link.added());
      checkpoint = link.previous();
      runs.addAll(checkpoint.runs());
    }
    if (checkpoint.history() != null) {
      histories.add(checkpoint.history());
    }
  }

  /** The files that the catalog itself names, above all the others. */
  public static Stream<FileName> roots(TableLog log) {
    Checkpoint checkpoint = Checkpoint.of(log);
    return Stream.concat(
        Stream.ofNullable(checkpoint.history()).map(History::file),
        Stream.concat(Edits.runsAddedBy(log.tail()).stream(), checkpoint.runs().stream())
            .flatMap(run -> run.roots().stream())
            .map(Segment::file));
  }

  public Set<FileName> files(FileStore store) {
    Set<FileName> files = new HashSet<>();
    histories.forEach(each -> files.add(each.file()));
    runs.forEach(run -> store.walk(run, segment -> files.add(segment.file())));
    return files;
  }

  /** Checkpoints share runs, so some come more than once. */
  public List<Run> runs() {
    return runs;
  }

  /**
   * With the commits that led to the oldest checkpoint, so that a quiet table still shows its last
   * changes.
   */
  List<History> histories() {
    return histories;
  }
}
