package turntable.table.format;

import java.util.ArrayList;
import java.util.List;
import turntable.catalog.api.Corrected;
import turntable.catalog.api.TableLog;
import turntable.table.Change;
import turntable.table.Row;
import turntable.table.layer.Run;

/** A change as the log stores it. */
public record Edits(List<Edit> steps) {
  private static final Envelope<Edits> STORED =
      new Envelope<>(Edits.class, "change", Envelope.WITH_RUNS);
  private static final Edits NONE = new Edits(List.of());

  /** What the catalog keeps for each version besides its rows, roughly. */
  private static final int VERSION_BYTES = 160;

  public static Edits of(Change change, Schema schema) {
    List<Edit> steps = new ArrayList<>(1);
    flatten(change, schema, steps);
    return new Edits(steps);
  }

  private static void flatten(Change change, Schema schema, List<Edit> steps) {
    switch (change) {
      case Change.Rows(List<Row> rows) -> {
        List<byte[]> encoded = new ArrayList<>(rows.size());
        for (Row row : rows) {
          if (row.values().length != schema.layout().columnIds().size()) {
            throw new IllegalArgumentException("a row does not have its definition's columns");
          }
          encoded.add(RowLayout.encode(row));
        }
        if (!encoded.isEmpty()) {
          steps.add(new Edit.Put(schema.layout(), encoded));
        }
      }
      case Change.Files files ->
          steps.add(new Edit.Add(Run.STORED.unwrap(files.run()), files.oldestFilePosition()));
      case Change.Truncate _ -> steps.add(new Edit.Clear());
      case Change.Several(List<Change> changes) ->
          changes.forEach(each -> flatten(each, schema, steps));
    }
  }

  /** A flip's change has no bytes at all. */
  public static Edits fromBytes(byte[] bytes) {
    if (bytes.length == 0) {
      return NONE;
    }
    Corrected stored = Corrected.fromBytes(bytes);
    Edits edits = STORED.unwrap(stored.change());
    return stored.values().isEmpty() ? edits : edits.corrected(stored.values());
  }

  /** The rows that were added to are in the last step. */
  private Edits corrected(List<Corrected.Value> values) {
    List<Edit> all = new ArrayList<>(steps);
    Edit.Put put = (Edit.Put) all.removeLast();
    all.add(
        new Edit.Put(
            put.layout(),
            put.rows().stream().map(row -> put.layout().corrected(row, values)).toList()));
    return new Edits(all);
  }

  public boolean empties() {
    return steps.stream().anyMatch(Edit.Clear.class::isInstance);
  }

  public byte[] toBytes() {
    return STORED.wrap(this);
  }

  public Change toChange(Schema schema) {
    List<Change> changes = new ArrayList<>(steps.size());
    for (Edit step : steps) {
      changes.add(
          switch (step) {
            case Edit.Put(RowLayout layout, List<byte[]> rows) ->
                new Change.Rows(rows.stream().map(row -> layout.decode(row, schema)).toList());
            case Edit.Add(Run run, long position) ->
                new Change.Files(Run.STORED.wrap(run), position, run.rows());
            case Edit.Clear _ -> new Change.Truncate();
          });
    }
    return switch (changes.size()) {
      case 0 -> new Change.Rows(List.of());
      case 1 -> changes.getFirst();
      default -> new Change.Several(changes);
    };
  }

  public static List<Run> runsAddedBy(List<TableLog.Version> commits) {
    List<Run> runs = new ArrayList<>();
    commits.forEach(commit -> runs.addAll(fromBytes(commit.change()).addedRuns()));
    return runs;
  }

  public List<Run> addedRuns() {
    List<Run> runs = new ArrayList<>();
    for (Edit step : steps) {
      if (step instanceof Edit.Add add) {
        runs.add(add.run());
      }
    }
    return runs;
  }

  /** About how much of the catalog's tail these take. */
  public long bytes() {
    long bytes = VERSION_BYTES;
    for (Edit step : steps) {
      if (step instanceof Edit.Put put) {
        for (byte[] row : put.rows()) {
          bytes += row.length;
        }
      }
    }
    return bytes;
  }
}
