package turntable.table.write;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.lake.Fact;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeSnapshot;
import turntable.parquet.Bounds;
import turntable.parquet.Span;
import turntable.sql.type.Types;
import turntable.table.cache.FileStore;
import turntable.table.format.FileName;
import turntable.table.format.ForeignColumn;
import turntable.table.format.ForeignManifest;
import turntable.table.format.ForeignTable;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredFacts;
import turntable.table.format.Values;
import turntable.table.layer.Run;

/**
 * Stores the description of a lake's snapshot as a run, and copies none of its rows. New files are
 * named by {@code position}.
 */
public record ForeignRunWriter(FileStore store, long tableId, long position) {
  private static final int MANIFESTS_AT_ONCE = 8;

  /**
   * Describes a whole snapshot.
   *
   * @param columnIds the definition's id for each of the snapshot's columns
   * @param earlier manifests of the table's head, which are kept where nothing in them has changed
   */
  public Run write(
      ForeignTable.Origin origin,
      LakeSnapshot snapshot,
      List<Integer> columnIds,
      int nextColumnId,
      List<Segment> earlier) {
    List<LakeFile> files = snapshot.files();
    List<Supplier<Segment>> manifests = new ArrayList<>();
    int start = 0;
    for (Segment old : earlier) {
      int first = countBelow(files, idOf(old.firstKey()));
      int end = countBelow(files, idOf(old.lastKey()) + 1);
      if (holds(old, files.subList(first, end))) {
        windows(files.subList(start, first))
            .forEach(some -> manifests.add(() -> write(some, snapshot.columns())));
        manifests.add(() -> old);
        start = end;
      }
    }
    List<ForeignColumn> columns =
        IntStream.range(0, columnIds.size())
            .mapToObj(i -> ForeignColumn.of(columnIds.get(i), snapshot.columns().get(i)))
            .toList();
    return finish(
        origin, snapshot, nextColumnId, columns, manifests, files.subList(start, files.size()));
  }

  /** The table's head with further files, whose ids come after all of its own. */
  public Run append(ForeignTable.Origin origin, ForeignTable head, LakeSnapshot added) {
    List<Supplier<Segment>> manifests = new ArrayList<>();
    head.manifests().forEach(old -> manifests.add(() -> old));
    ForeignManifest last = head.last();
    List<LakeFile> rest =
        Stream.concat(
                last.files().stream().map(file -> last.decode(file, true)), added.files().stream())
            .toList();
    return finish(origin, added, head.nextColumnId(), head.columns(), manifests, rest);
  }

  /** {@code rest} are the files after those of the manifests. */
  private Run finish(
      ForeignTable.Origin origin,
      LakeSnapshot snapshot,
      int nextColumnId,
      List<ForeignColumn> columns,
      List<Supplier<Segment>> manifests,
      List<LakeFile> rest) {
    int full = rest.size() - rest.size() % ForeignManifest.MAX_FILES;
    windows(rest.subList(0, full))
        .forEach(some -> manifests.add(() -> write(some, snapshot.columns())));
    List<Segment> stored =
        manifests.stream()
            .gather(Gatherers.mapConcurrent(MANIFESTS_AT_ONCE, Supplier::get))
            .toList();
    List<LakeFile> last = rest.subList(full, rest.size());
    ForeignTable table =
        new ForeignTable(
            origin, snapshot.nextRowId(), nextColumnId, columns, stored, ForeignManifest.of(last));
    Span ids =
        new Span(
            ForeignTable.FIRST_ROW_ID,
            Math.max(ForeignTable.FIRST_ROW_ID + 1, snapshot.nextRowId()));
    long rows = stored.stream().mapToLong(Segment::rows).sum() + rowsOf(last);
    return new Run(
        List.of(Schema.ROW_ID), put(ForeignTable.STORED.wrap(table), 1, rows, ids, Map.of()));
  }

  private static long rowsOf(List<LakeFile> files) {
    return files.stream().mapToLong(LakeFile::rows).sum();
  }

  private static long idOf(byte[] key) {
    return (Long) Values.readKey(key, 0, 1)[0];
  }

  private static int countBelow(List<LakeFile> files, long id) {
    return KeyOrder.countWhile(0, files.size(), i -> files.get(i).idBase() < id);
  }

  private static Stream<List<LakeFile>> windows(List<LakeFile> files) {
    return files.stream().gather(Gatherers.windowFixed(ForeignManifest.MAX_FILES));
  }

  private boolean holds(Segment manifest, List<LakeFile> files) {
    byte[] bytes = ForeignManifest.STORED.wrap(ForeignManifest.of(files));
    return bytes.length == manifest.bytes()
        && Arrays.equals(bytes, ForeignManifest.STORED.wrap(store.foreign().manifest(manifest)));
  }

  private Segment write(List<LakeFile> files, List<LakeColumn> columns) {
    Map<Integer, List<Fact>> facts = new HashMap<>();
    List<Map<Integer, List<Fact>>> unpacked =
        files.stream().map(file -> Map.copyOf(file.facts())).toList();
    columns.forEach(column -> facts.put(column.id(), ofAll(unpacked, column)));
    LakeFile last = files.getLast();
    return put(
        ForeignManifest.STORED.wrap(ForeignManifest.of(files)),
        0,
        rowsOf(files),
        new Span(files.getFirst().idBase(), last.idBase() + last.rows()),
        facts);
  }

  /** What holds for a column in all the files. */
  private static List<Fact> ofAll(List<Map<Integer, List<Fact>>> files, LakeColumn column) {
    Bounds union = null;
    for (Map<Integer, List<Fact>> file : files) {
      Bounds bounds = null;
      boolean onlyNulls = false;
      for (Fact fact : file.getOrDefault(column.id(), List.of())) {
        switch (fact) {
          case Fact.Constant(Object value) when value != null -> bounds = new Bounds(value, value);
          case Fact.Constant _, Fact.OnlyNulls _ -> onlyNulls = true;
          case Fact.Within within -> bounds = requireNonNullElse(bounds, within.bounds());
          case Fact.Bucket _ -> {}
        }
      }
      if (bounds != null) {
        union = union == null ? bounds : union.union(bounds, Types.codec(column.type()));
      } else if (!onlyNulls) {
        return List.of();
      }
    }
    return List.of(union == null ? new Fact.OnlyNulls() : new Fact.Within(union));
  }

  private Segment put(
      byte[] contents, int height, long rows, Span ids, Map<Integer, List<Fact>> facts) {
    FileName name = store.newName(tableId, position, FileName.Kind.FOREIGN);
    store.put(name, contents);
    return new Segment(
        name,
        contents.length,
        height,
        0,
        0,
        rows,
        0,
        Values.toBytes(new Object[] {ids.start()}),
        Values.toBytes(new Object[] {ids.end() - 1}),
        StoredFacts.toBytes(facts));
  }
}
