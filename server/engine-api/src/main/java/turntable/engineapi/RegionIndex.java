package turntable.engineapi;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.sql.SqlException;
import turntable.sql.memory.Effort;
import turntable.sql.plan.Expr;
import turntable.sql.schema.Definition;
import turntable.sql.type.SqlType;
import turntable.sql.type.TypeCodec;
import turntable.sql.type.Types;

/** Tests a table's rows against many {@link RowRegion}s, without going through all of those. */
public final class RegionIndex {
  private record Term(int place, TypeCodec codec, Expr.Comparison comparison, List<Object> sorted) {
    boolean isMetBy(@Nullable Object[] row) {
      Object value = row[place];
      if (value == null) {
        return false;
      }
      return comparison == Expr.Comparison.EQUAL
          ? Collections.binarySearch(sorted, value, codec::compare) >= 0
          : sorted.stream().anyMatch(bound -> comparison.holds(codec.compare(value, bound)));
    }

    Stream<Spans.Span<Region>> spansFor(Region region) {
      return sorted.stream()
          .map(value ->
              switch (comparison) {
                case EQUAL -> new Spans.Span<>(value, value, region);
                case LESS, LESS_OR_EQUAL -> new Spans.Span<>(null, value, region);
                case GREATER, GREATER_OR_EQUAL -> new Spans.Span<>(value, null, region);
                case NOT_EQUAL, DISTINCT, NOT_DISTINCT -> new Spans.Span<>(null, null, region);
              });
    }
  }

  private final class Region {
    final List<Term> terms;
    private final List<RowCondition> conditions;
    private final boolean anyWrite;
    private final int[] places;

    Region(RowRegion read) {
      terms = read.terms().stream().map(RegionIndex.this::compile).toList();
      conditions = read.conditions();
      // Like the stamp, a column that has been dropped since cannot be compared.
      anyWrite = !columnIds.containsAll(read.columnIds());
      places = read.columnIds().stream().mapToInt(columnIds::indexOf).toArray();
    }

    boolean has(@Nullable Object @Nullable [] row) {
      return row != null
          && terms.stream().allMatch(term -> term.isMetBy(row))
          && conditions.stream()
              .allMatch(each -> each.isMetBy(column -> row[columnIds.indexOf(column.id())]));
    }

    boolean readsAlike(@Nullable Object[] row, @Nullable Object @Nullable [] other) {
      return other != null
          && !anyWrite
          && Arrays.stream(places).allMatch(place -> Objects.deepEquals(row[place], other[place]));
    }

    /** They cover every value that it allows in the column of that term. */
    List<Spans.Span<Region>> spansBy(Term chosen) {
      List<Spans.Span<Region>> spans = chosen.spansFor(this).toList();
      for (Term other : terms) {
        if (other.place() == chosen.place() && other.sorted().size() == 1) {
          Spans.Span<Region> bound = other.spansFor(this).findFirst().orElseThrow();
          spans =
              spans.stream()
                  .map(span ->
                      new Spans.Span<>(
                          span.low() != null ? span.low() : bound.low(),
                          span.high() != null ? span.high() : bound.high(),
                          this))
                  .toList();
        }
      }
      return spans;
    }
  }

  private final List<Integer> columnIds;
  private final List<Region> withoutTerms = new ArrayList<>();
  private final Map<Integer, Spans<Region>> byPlace = new TreeMap<>();

  /** The regions must be {@link RowRegion#under} that definition. */
  public RegionIndex(Definition.Table table, Collection<RowRegion> reads) {
    columnIds = table.columns().stream().map(Definition.TableColumn::id).toList();
    List<Region> regions = reads.stream().map(Region::new).toList();
    Map<List<Object>, Long> sharers =
        regions.stream()
            .flatMap(region -> region.terms.stream())
            .collect(Collectors.groupingBy(Term::sorted, Collectors.counting()));
    Map<Integer, List<Spans.Span<Region>>> spans = new HashMap<>();
    Map<Integer, TypeCodec> codecs = new HashMap<>();
    for (Region region : regions) {
      // The term that the fewest others share tells it from them best.
      Term term =
          region.terms.stream()
              .min(Comparator.comparingLong(each -> sharers.getOrDefault(each.sorted(), 0L)))
              .orElse(null);
      if (term == null) {
        withoutTerms.add(region);
      } else {
        codecs.put(term.place(), term.codec());
        spans.computeIfAbsent(term.place(), _ -> new ArrayList<>()).addAll(region.spansBy(term));
      }
    }
    spans.values().removeIf(List::isEmpty);
    spans.forEach((place, all) ->
        byPlace.put(place, new Spans<>(all, requireNonNull(codecs.get(place))::compare)));
  }

  private Term compile(RowRegion.Term term) {
    TypeCodec codec = Types.codec(SqlType.of(term.family()));
    return new Term(
        columnIds.indexOf(term.columnId()),
        codec,
        term.comparison(),
        term.values().stream().sorted(codec::compare).toList());
  }

  public boolean has(@Nullable Object[] row) {
    return anyNear(row, region -> region.has(row));
  }

  /**
   * Whether some read could tell two states of a row apart. Null stands for no row. A read whose
   * condition fails on either could.
   */
  public boolean tellApart(@Nullable Object @Nullable [] one, @Nullable Object @Nullable [] other) {
    try {
      return (one != null && anyNear(one, read -> !read.readsAlike(one, other) && read.has(one)))
          || (other != null
              && anyNear(other, read -> !read.readsAlike(other, one) && read.has(other)));
    } catch (SqlException failure) {
      Effort.rethrowIfStopped(failure);
      return true;
    }
  }

  private boolean anyNear(@Nullable Object[] row, Predicate<Region> test) {
    for (Map.Entry<Integer, Spans<Region>> column : byPlace.entrySet()) {
      Object value = row[column.getKey()];
      if (value != null && column.getValue().anyOver(value, test)) {
        return true;
      }
    }
    return withoutTerms.stream().anyMatch(test);
  }
}
