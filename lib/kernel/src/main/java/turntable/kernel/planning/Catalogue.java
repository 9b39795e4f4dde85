package turntable.kernel.planning;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import turntable.kernel.IndexOffer;
import turntable.kernel.SourceSizes;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Source;
import turntable.sql.type.SqlType;

/** What is known about the sources and columns of the statement being planned. */
final class Catalogue {
  /** A smaller table cannot multiply the rows of a join by much. */
  private static final int MIN_SAMPLED_ROWS = 100;

  private record Origin(int slot, int field) {}

  private final List<Source> sources;
  private final SourceSizes sizes;
  private final IntFunction<IndexOffer> offers;
  private final Map<Plan.Scan, FirstRowsPlanner.Feed> feeds = new HashMap<>();
  private final Map<Integer, Double> distinctValues = new HashMap<>();
  private final Map<Integer, Origin> origins = new HashMap<>();
  private final boolean mayReadAhead;
  private int highestColumnId;

  Catalogue(
      List<Source> sources,
      SourceSizes sizes,
      IntFunction<IndexOffer> offers,
      int highestColumnId,
      boolean mayReadAhead) {
    this.mayReadAhead = mayReadAhead;
    this.offers = offers;
    this.sources = sources;
    this.sizes = sizes;
    this.highestColumnId = highestColumnId;
  }

  /** False if the statement has calls in {@link Lockstep}. */
  boolean mayReadAhead() {
    return mayReadAhead;
  }

  Source source(int slot) {
    return sources.get(slot);
  }

  /** Tables that are nearly empty now may grow while the plan is cached, so none counts as tiny. */
  double rows(int slot) {
    return (double) Math.max(10, sizes.rows(slot));
  }

  IndexOffer offer(int slot) {
    return offers.apply(slot);
  }

  /** The scans whose rows, in the plan being made, are handed in from above. */
  Map<Plan.Scan, FirstRowsPlanner.Feed> feeds() {
    return feeds;
  }

  Column newColumn(SqlType type) {
    return new Column(++highestColumnId, "", type);
  }

  void noteOrigins(Plan.Scan scan) {
    for (int i = 0; i < scan.fields().size(); i++) {
      origins.put(scan.output().get(i).id(), new Origin(scan.slot(), scan.fields().get(i)));
    }
  }

  /**
   * How many values columns that are joined have between them, if they all repeat theirs. Otherwise
   * one is taken to be a key that the others refer to. Small tables are sampled first, so a large
   * one seldom is.
   */
  OptionalDouble fewSharedValues(List<Column> columns) {
    List<Origin> known =
        columns.stream()
            .flatMap(column -> Stream.ofNullable(origins.get(column.id())))
            .sorted(Comparator.comparingDouble(origin -> rows(origin.slot())))
            .toList();
    if (known.size() < columns.size() || rows(known.getFirst().slot()) < MIN_SAMPLED_ROWS) {
      return OptionalDouble.empty();
    }
    double most = 1;
    for (Origin origin : known) {
      most = Math.max(most, sizes.distinctValues(origin.slot(), origin.field()));
      if (most > rows(known.getFirst().slot()) / 2) {
        return OptionalDouble.empty();
      }
    }
    return OptionalDouble.of(most);
  }

  void setDistinctValues(Column column, double count) {
    distinctValues.put(column.id(), count);
  }

  /** How many values the expression's domain has, or {@code otherwise} if that is not known. */
  double distinctValues(Expr value, double otherwise) {
    return value instanceof Expr.Reference(var column)
        ? distinctValues.getOrDefault(column.id(), otherwise)
        : otherwise;
  }
}
