package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.kernel.IndexOffer;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.scan.Bound;
import turntable.kernel.scan.Field;
import turntable.kernel.scan.HintFilter;
import turntable.kernel.scan.Scan;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.Plan;
import turntable.sql.plan.SortKey;
import turntable.sql.plan.Source;
import turntable.sql.type.TypeKind;
import turntable.sql.type.Types;

/** Plans a scan with its filters, from which it derives the source's restrictions. */
final class ScanPlanner {
  /** A guess at the rows between two bounds on a key, which does not grow with the table. */
  private static final double KEY_RANGE_ROWS = 5000;

  private static final double KEY_LIST_ROWS = 10;

  /** A guess at the rows that share a value of an index which is not unique. */
  private static final double INDEXED_ROWS = 1000;

  /** A system view builds each row from the catalog's objects. */
  private static final double SYSTEM_ROW_COST = 20;

  private static final double NAME_SHARE = 0.001;
  private static final double PATTERN_SHARE = 0.01;

  private final NodePlanner planner;
  private final Plan.Scan scan;
  private final Source source;
  private final BitSet own;
  private final ScanTerms bounding;
  private final IndexOffer offer;

  ScanPlanner(NodePlanner planner, Plan.Scan scan) {
    this.planner = planner;
    this.scan = scan;
    this.source = planner.catalogue().source(scan.slot());
    this.own = Terms.ids(scan.output());
    this.bounding = new ScanTerms(own);
    this.offer = planner.catalogue().offer(scan.slot());
  }

  Planned plan(Demand demand) {
    planner.catalogue().noteOrigins(scan);
    List<Expr> later = new ArrayList<>(demand.filters());
    // A subquery that reads the row is better run as a join, or after the cheap terms.
    List<Expr> terms =
        Terms.take(
            later,
            term ->
                !Exprs.any(
                    term, node -> Terms.asksSubquery(node) && Terms.reads(node).intersects(own)));
    Traits traits = traits(key(), terms);
    if (!offer.indexes().isEmpty()) {
      FirstRowsPlanner.Feed feed = planner.catalogue().feeds().get(scan);
      if (feed != null) {
        return planner.filter(
            fed(feed, terms, demand.allColumns(), traits), later, demand.columns(), false);
      }
      traits = withIndexes(traits, terms);
    }
    boolean readsAll = traits.cost() >= traits.tableRows() && source.role() != Source.Role.SYSTEM;
    Planned indexed =
        readsAll ? RescanPlanner.plan(planner, scan, terms, demand.allColumns()) : null;
    return planner.filter(
        indexed != null ? indexed : read(terms, demand.allColumns(), traits),
        later,
        demand.columns(),
        false);
  }

  private Planned read(List<Expr> terms, BitSet needed, Traits traits) {
    List<Column> layout = layout(needed);
    Compiler compiler = planner.compiler(layout);
    return new Planned(
        NodePlanner.filter(
            OperatorNames.shown(new HintFilter(operator(terms, layout, compiler))),
            terms,
            compiler),
        layout,
        traits);
  }

  /** Filters rows that are handed in from above, where the source is read. */
  private Planned fed(FirstRowsPlanner.Feed feed, List<Expr> terms, BitSet needed, Traits whole) {
    List<Column> layout = layout(needed);
    Compiler compiler = planner.compiler(layout);
    feed.scans().add(operator(terms, layout, compiler));
    double rows = OrderPlanner.LIMITED_ROWS;
    return new Planned(
        NodePlanner.filter(feed.rows(), terms, compiler),
        layout,
        new Traits(rows, rows, whole.tableRows(), whole.key(), null, Traits.Order.NONE));
  }

  private List<Column> layout(BitSet needed) {
    List<Column> layout = new ArrayList<>(scan.output());
    layout.removeIf(column -> !needed.get(column.id()));
    return layout;
  }

  private Scan operator(List<Expr> terms, List<Column> layout, Compiler compiler) {
    int[] indexes =
        layout.stream()
            .mapToInt(column -> scan.fields().get(OuterColumns.indexOf(scan.output(), column)))
            .toArray();
    List<Field> fields = new ArrayList<>();
    @Nullable Bound[] bounds = new Bound[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      fields.add(new Field(indexes[i], Types.codec(layout.get(i).type())));
      bounds[i] = bounding.allOf(terms, layout.get(i), compiler);
    }
    List<Column> key = key();
    int[] keyPlaces =
        key.stream()
            .mapToInt(column -> OuterColumns.indexOf(layout, column))
            .takeWhile(place -> place >= 0)
            .toArray();
    return new Scan(
        scan.slot(),
        indexes,
        fields,
        bounds,
        keyPlaces,
        source.role() == Source.Role.SYSTEM,
        offer.indexes().isEmpty() ? List.of() : new IndexMatcher(planner, scan).bounds(terms));
  }

  /**
   * Lowers the guesses where the terms fix the start of an index. The source chooses its way as it
   * runs, when it knows the values, so these only guide joins and subqueries.
   */
  private Traits withIndexes(Traits traits, List<Expr> terms) {
    Set<Integer> fixed = new IndexMatcher(planner, scan).fixedFields(terms);
    double cost = traits.cost();
    Traits.Seek seek = traits.seek();
    for (IndexOffer.Index index : offer.indexes()) {
      if (index.unique() && !index.partial() && fixed.containsAll(index.fields())) {
        cost = 1;
        seek = null;
      } else if (!index.partial() && fixed.contains(index.fields().getFirst())) {
        cost = Math.min(cost, Math.min(INDEXED_ROWS, traits.tableRows() / 2));
      }
    }
    return new Traits(
        Math.min(traits.rows(), cost),
        cost,
        traits.tableRows(),
        traits.key(),
        seek,
        traits.order());
  }

  private List<Column> key() {
    List<Column> key = new ArrayList<>();
    for (int field : source.key()) {
      int place = scan.fields().indexOf(field);
      key.add(
          place >= 0
              ? scan.output().get(place)
              : planner.catalogue().newColumn(source.types().get(field)));
    }
    return key;
  }

  private Traits traits(List<Column> key, List<Expr> terms) {
    double tableRows = planner.catalogue().rows(scan.slot());
    if (key.size() == 1) {
      planner.catalogue().setDistinctValues(key.getFirst(), tableRows);
    }
    BitSet fixed = new BitSet();
    for (Expr term : terms) {
      if (bounding.withColumnFirst(term)
              instanceof Expr.Compare(var comparison, Expr.Reference(var column), _)
          && comparison == Comparison.EQUAL) {
        fixed.set(column.id());
      }
    }
    List<Column> free = key.stream().filter(column -> !fixed.get(column.id())).toList();
    List<Expr> unused = new ArrayList<>(terms);
    boolean system = source.role() == Source.Role.SYSTEM;
    double scanned =
        Math.max(
            1,
            tableRows * (system ? systemShare(unused) : keyShare(key, fixed, unused, tableRows)));
    double rows = Math.max(1, scanned * Selectivity.of(unused));
    BitSet seekable = system ? own : Terms.ids(free.subList(0, Math.min(1, free.size())));
    List<SortKey> order =
        free.stream().map(column -> new SortKey(new Expr.Reference(column), false, false)).toList();
    return new Traits(
        rows,
        system ? scanned * SYSTEM_ROW_COST : scanned,
        tableRows,
        key.isEmpty() ? null : free,
        seekable.isEmpty()
            ? null
            : new Traits.Seek(scan.slot(), seekable, scanned / tableRows, !system),
        new Traits.Order(order, !key.isEmpty(), fixed));
  }

  /**
   * The share of the table that the terms on a prefix of the key leave. Removes those terms from
   * the list.
   */
  private double keyShare(List<Column> key, BitSet fixed, List<Expr> terms, double tableRows) {
    double share = 1;
    for (Column column : key) {
      List<Expr> bounds = Terms.take(terms, term -> bounding.isBound(term, column));
      double oneValue = Math.pow(tableRows, -1.0 / key.size());
      if (fixed.get(column.id())) {
        share *= oneValue;
      } else if (bounds.stream().anyMatch(term -> !(term instanceof Expr.Compare))) {
        share *= Math.min(0.5, KEY_LIST_ROWS * oneValue);
      } else {
        return Math.min(
            share * Selectivity.of(bounds), bounds.size() > 1 ? KEY_RANGE_ROWS / tableRows : 1);
      }
    }
    return share;
  }

  /**
   * The share of a system view that its most telling term leaves. Names and object ids find a few
   * objects; kinds and flags do not. Empties the list.
   */
  private double systemShare(List<Expr> terms) {
    double share = 1;
    for (Column column : scan.output()) {
      boolean identifies =
          Simplifier.isPlainText(column.type()) || column.type().kind() == TypeKind.OID;
      for (Expr term : terms) {
        if (term instanceof Expr.Call call && bounding.isLike(call, column)) {
          share = Math.min(share, PATTERN_SHARE);
        } else if (identifies
            && bounding.isBound(term, column)
            && !(term instanceof Expr.Compare compare
                && compare.comparison() != Comparison.EQUAL)) {
          share = NAME_SHARE;
        }
      }
    }
    terms.clear();
    return share;
  }
}
