package turntable.table.read;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.Restriction;
import turntable.lake.FileErrors;
import turntable.lake.LakeColumn;
import turntable.lake.LakeFile;
import turntable.lake.LakeScan;
import turntable.lake.StoredFile;
import turntable.parquet.Span;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.memory.Effort;
import turntable.table.cache.FileStore;
import turntable.table.cache.ForeignFiles;
import turntable.table.format.ForeignManifest;
import turntable.table.format.KeyOrder;
import turntable.table.format.Schema;
import turntable.table.format.Segment;
import turntable.table.format.StoredFacts;
import turntable.table.format.Values;
import turntable.table.layer.Run;

/** Finds the files of a foreign run that may hold wanted rows. Its keys are row ids. */
final class ForeignWalk {
  private final ForeignFiles files;
  private final Segment root;
  private final ForeignFiles.Described table;
  private final LakeScan test;

  ForeignWalk(FileStore store, Run run, Pruner pruner) {
    files = store.foreign();
    root = run.root();
    table = files.table(root);
    test = scanOf(List.of(), pruner, true);
  }

  ForeignFiles.Described table() {
    return table;
  }

  /** The column that holds a field, or null if all rows have one value in it. */
  @Nullable LakeColumn columnOf(Schema.Field field) {
    LakeColumn column =
        field.id() == Schema.ROW_ID ? LakeColumn.ROW_ID : table.columns().get(field.id());
    if (column == null
        ? field.id() < table.stored().nextColumnId()
        : column.type().kind() != field.type().kind()
            || column.type().array() != field.type().array()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "column \"" + field.name() + "\" has changed in the table's source since the snapshot");
    }
    return column;
  }

  /** With {@code widened}, restricted columns are added; otherwise their restrictions are left. */
  LakeScan scanOf(List<LakeColumn> wanted, Pruner pruner, boolean widened) {
    List<LakeColumn> columns = new ArrayList<>(wanted);
    List<Restriction> restrictions = new ArrayList<>();
    for (Restriction restriction : pruner.restrictions()) {
      LakeColumn column = columnOf(pruner.schema().field(restriction.field()));
      if (column != null && widened && !columns.contains(column)) {
        columns.add(column);
      }
      int place = columns.indexOf(column);
      if (place >= 0) {
        restrictions.add(
            switch (restriction) {
              case Restriction.OneOf(int _, List<Object> values) ->
                  new Restriction.OneOf(place, values);
              case Restriction.Range range ->
                  new Restriction.Range(
                      place,
                      range.low(),
                      range.lowIncluded(),
                      range.high(),
                      range.highIncluded(),
                      range.like());
            });
      }
    }
    return new LakeScan(columns, restrictions);
  }

  /** The ids of the run that lie in a range. The span may end before it starts. */
  Span idsIn(KeyRange range) {
    long first = idOf(root.firstKey());
    long end = idOf(root.lastKey()) + 1;
    long low = range.low().length == 0 ? first : (Long) range.low()[0];
    long high = range.high().length == 0 ? end : (Long) range.high()[0];
    return !range.overlaps(root)
        ? new Span(first, first)
        : new Span(
            Math.max(first, range.lowIncluded() ? low : low + 1),
            high >= end ? end : range.highIncluded() ? high + 1 : high);
  }

  private static long idOf(byte[] key) {
    return (Long) Values.readKey(key, 0, 1)[0];
  }

  /** The first file that has some of these ids, and may match. */
  @Nullable LakeFile first(Span ids) {
    if (ids.length() <= 0) {
      return null;
    }
    List<Segment> manifests = table.stored().manifests();
    int start =
        KeyOrder.countWhile(
            0, manifests.size(), i -> idOf(manifests.get(i).lastKey()) < ids.start());
    for (Segment manifest : manifests.subList(start, manifests.size())) {
      if (idOf(manifest.firstKey()) >= ids.end()) {
        return null;
      }
      LakeFile file =
          test.restrictions().isEmpty() || test.allows(StoredFacts.fromBytes(manifest.bounds()))
              ? first(files.manifest(manifest), ids)
              : null;
      if (file != null) {
        return file;
      }
      Effort.pause();
    }
    return first(table.stored().last(), ids);
  }

  private @Nullable LakeFile first(ForeignManifest manifest, Span ids) {
    List<ForeignManifest.Data> all = manifest.files();
    for (int i = KeyOrder.countWhile(0, all.size(), at -> all.get(at).endId() <= ids.start());
        i < all.size() && all.get(i).idBase() < ids.end();
        i++) {
      LakeFile file = manifest.decode(all.get(i), true);
      if (test.mayMatch(file)) {
        return file;
      }
    }
    return null;
  }

  /** Every such file, in order, each found as it is reached. */
  Stream<LakeFile> all(Span ids) {
    return Stream.iterate(
            Optional.ofNullable(first(ids)),
            Optional::isPresent,
            file -> file.map(each -> first(new Span(each.idBase() + each.rows(), ids.end()))))
        .map(Optional::orElseThrow);
  }

  /** About how many rows a scan would read. It may stop counting at {@code enough}. */
  long rowsIn(KeyRange range, long enough) {
    Span ids = idsIn(range);
    long rows = 0;
    for (Iterator<LakeFile> rest = all(ids).iterator(); rows < enough && rest.hasNext(); ) {
      rows += common(rest.next(), ids).length();
    }
    return rows;
  }

  static Span common(LakeFile file, Span ids) {
    return new Span(
        Math.max(ids.start(), file.idBase()), Math.min(ids.end(), file.idBase() + file.rows()));
  }

  /**
   * Ids at which to cut a scan into at most so many parts of about equal size. They are the starts
   * of files, or of row groups in a file that is large beside a part.
   */
  List<Long> cuts(KeyRange range, int maxParts, long leastRows) {
    Span ids = idsIn(range);
    long total = rowsIn(range, Long.MAX_VALUE);
    long share = Math.max(leastRows, total / maxParts);
    List<Long> cuts = new ArrayList<>();
    long before = 0;
    for (Iterator<LakeFile> rest = all(ids).iterator(); total > share && rest.hasNext(); ) {
      LakeFile file = rest.next();
      for (Span rows : file.rows() > share / 2 ? rowGroups(file) : List.of(Span.ALL)) {
        Span piece =
            new Span(
                Math.max(ids.start(), file.idBase() + rows.start()),
                Math.min(ids.end(), file.idBase() + Math.min(rows.end(), file.rows())));
        if (piece.length() > 0) {
          if (before > 0
              && before + piece.length() / 2 >= share * (cuts.size() + 1)
              && cuts.size() < maxParts - 1) {
            cuts.add(piece.start());
          }
          before += piece.length();
        }
      }
    }
    return cuts;
  }

  List<Span> rowGroups(LakeFile file) {
    StoredFile stored = new StoredFile(files.storeOf(table.stored()), file.entry());
    return FileErrors.naming(
        file.location(), () -> files.footer(stored, new ScanHost()).rowGroups());
  }
}
