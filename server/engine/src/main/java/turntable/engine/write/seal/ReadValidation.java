package turntable.engine.write.seal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.TableHead;
import turntable.engine.run.Job;
import turntable.engine.write.rows.Changes;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.RowKey;
import turntable.engine.write.rows.Version;
import turntable.engineapi.Call;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.RowRegion;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;
import turntable.table.Row;
import turntable.table.Snapshot;
import turntable.table.Tables;

/** Looks through a stretch of a table's history for a change to what a transaction has read. */
public final class ReadValidation {
  /** A region with more keys is tested against every changed row. */
  private static final int MOST_KEYS = 1_000;

  /** To test each changed row against so many regions costs about as much as to read it. */
  private static final int FEW_REGIONS = 16;

  /**
   * Past so many further tests, a retry is cheaper than the answer, for which other commits wait.
   */
  private static final long MOST_TESTS = 5_000_000;

  private record Term(int place, TypeCodec codec, Expr.Comparison comparison, List<Object> sorted) {
    boolean isMetBy(Row row) {
      Object value = row.values()[place];
      if (value == null) {
        return false;
      }
      return comparison == Expr.Comparison.EQUAL
          ? Collections.binarySearch(sorted, value, codec::compare) >= 0
          : sorted.stream().anyMatch(bound -> comparison.holds(codec.compare(value, bound)));
    }
  }

  private record Region(List<Term> onKey, List<Term> others, boolean anyWrite, int[] places) {
    boolean hasKeyOf(Row row) {
      return onKey.stream().allMatch(term -> term.isMetBy(row));
    }

    /** For two states of a key that it has. */
    boolean tellsApart(@Nullable Row old, Row written) {
      if (old == null || !has(old)) {
        return has(written);
      }
      return anyWrite
          || !has(written)
          || Arrays.stream(places)
              .anyMatch(place -> !Objects.deepEquals(old.values()[place], written.values()[place]));
    }

    private boolean has(Row row) {
      return !row.deleted() && others.stream().allMatch(term -> term.isMetBy(row));
    }
  }

  private final Layout layout;
  private final Changes changes;
  private final Version from;
  private final List<Integer> columnIds;
  private final Map<Long, List<Region>> byKey = new HashMap<>();
  private final List<Region> wider = new ArrayList<>();
  private @Nullable Snapshot old;
  private long tests;

  private ReadValidation(Tables tables, Request.CheckReads request, Version from) {
    Definition.Table table = request.definition();
    this.layout = new Layout(table);
    this.changes = new Changes(tables, request.target().head().id(), layout);
    this.from = from;
    this.columnIds = table.columns().stream().map(Definition.TableColumn::id).toList();
    for (RowRegion read : RowRegion.decode(request.regions())) {
      Region region = compile(read);
      long[] keys = read.keyHashes(table, MOST_KEYS);
      if (keys == null) {
        wider.add(region);
      } else {
        for (long key : keys) {
          byKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(region);
        }
      }
    }
  }

  public static Reply run(Tables tables, Job job, Request.CheckReads request) {
    TableHead head = request.target().head();
    long version =
        request.version() == Call.Table.AT_POSITION
            ? tables.atPosition(head.id(), request.position(), request.definition()).version()
            : request.version();
    ReadValidation validation =
        new ReadValidation(tables, request, new Version(version, request.position()));
    if (validation.changes.anyBetween(
        version,
        new Version(head.version(), request.target().position()),
        row -> {
          job.checkCancelled();
          return validation.conflictsWith(row);
        })) {
      throw Request.CheckReads.conflict();
    }
    return new Reply.Done();
  }

  private Region compile(RowRegion read) {
    Definition.Key key = layout.definition().primaryKey();
    List<Term> onKey = new ArrayList<>();
    List<Term> others = new ArrayList<>();
    for (RowRegion.Term term : read.terms()) {
      TypeCodec codec = Types.codec(SqlType.of(term.family()));
      (key != null && key.columnIds().contains(term.columnId()) ? onKey : others)
          .add(
              new Term(
                  columnIds.indexOf(term.columnId()),
                  codec,
                  term.comparison(),
                  term.values().stream().sorted(codec::compare).toList()));
    }
    return new Region(
        onKey,
        others,
        // Like the stamp, a column that has been dropped since cannot be compared.
        !columnIds.containsAll(read.columnIds()),
        read.columnIds().stream()
            .mapToInt(columnIds::indexOf)
            .filter(place -> place >= 0)
            .toArray());
  }

  private boolean conflictsWith(Row written) {
    tests += Math.max(0, wider.size() - FEW_REGIONS);
    if (tests > MOST_TESTS) {
      return true;
    }
    RowKey key = layout.primaryKey(written);
    List<Region> near =
        Stream.concat(byKey.getOrDefault(key.hash(), List.of()).stream(), wider.stream())
            .filter(region -> region.hasKeyOf(written))
            .toList();
    if (near.isEmpty()) {
      return false;
    }
    if (old == null) {
      old = changes.at(from);
    }
    Row before = key.findIn(old);
    return near.stream().anyMatch(region -> region.tellsApart(before, written));
  }
}
