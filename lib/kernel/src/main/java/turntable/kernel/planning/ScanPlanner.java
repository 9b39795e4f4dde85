package turntable.kernel.planning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.Comparer;
import turntable.kernel.eval.Compiler;
import turntable.kernel.eval.Scope;
import turntable.kernel.runtime.Operator;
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

  /** A system view builds each row from the catalog's objects. */
  private static final double SYSTEM_ROW_COST = 20;

  private static final double NAME_SHARE = 0.001;
  private static final double PATTERN_SHARE = 0.01;

  private final NodePlanner planner;
  private final Plan.Scan scan;
  private final Source source;
  private final BitSet own;

  ScanPlanner(NodePlanner planner, Plan.Scan scan) {
    this.planner = planner;
    this.scan = scan;
    this.source = planner.catalogue().source(scan.slot());
    this.own = Terms.ids(scan.output());
  }

  Planned plan(Demand demand) {
    List<Expr> later = new ArrayList<>(demand.filters());
    // A subquery that reads the row is better run as a join, or after the cheap terms.
    List<Expr> terms =
        Terms.take(
            later,
            term ->
                !Exprs.any(
                    term, node -> Terms.asksSubquery(node) && Terms.reads(node).intersects(own)));
    Traits traits = traits(key(), terms);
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
    List<Column> layout = new ArrayList<>(scan.output());
    layout.removeIf(column -> !needed.get(column.id()));
    Compiler compiler = planner.compiler(layout);
    int[] indexes =
        layout.stream()
            .mapToInt(column -> scan.fields().get(Scope.indexOf(scan.output(), column)))
            .toArray();
    List<Field> fields = new ArrayList<>();
    @Nullable Bound[] bounds = new Bound[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      fields.add(new Field(indexes[i], Types.codec(layout.get(i).type())));
      bounds[i] = allOf(terms, layout.get(i), compiler);
    }
    List<Column> key = key();
    int[] keyPlaces =
        key.stream()
            .mapToInt(column -> Scope.indexOf(layout, column))
            .takeWhile(place -> place >= 0)
            .toArray();
    Operator rows =
        new Scan(
            scan.slot(), indexes, fields, bounds, keyPlaces, source.role() == Source.Role.SYSTEM);
    return new Planned(NodePlanner.filter(new HintFilter(rows), terms, compiler), layout, traits);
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
      if (withColumnFirst(term)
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
      List<Expr> bounds = Terms.take(terms, term -> isBound(term, column));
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
        if (term instanceof Expr.Call call && isLike(call, column)) {
          share = Math.min(share, PATTERN_SHARE);
        } else if (identifies
            && isBound(term, column)
            && !(term instanceof Expr.Compare compare
                && compare.comparison() != Comparison.EQUAL)) {
          share = NAME_SHARE;
        }
      }
    }
    terms.clear();
    return share;
  }

  private boolean isBound(Expr term, Column column) {
    return switch (withColumnFirst(term)) {
      case Expr.Compare(var comparison, Expr.Reference(var read), _) ->
          read.id() == column.id()
              && comparison.compareTo(Comparison.DISTINCT) < 0
              && comparison != Comparison.NOT_EQUAL;
      case null, default ->
          switch (term) {
            case Expr.InList(Expr.Reference(var read), var values) ->
                read.id() == column.id()
                    && values.stream().allMatch(value -> Terms.isFixed(value, own));
            case Expr.CompareArray(
                    var comparison,
                    boolean all,
                    Expr.Reference(var read),
                    var array) ->
                read.id() == column.id()
                    && comparison == Comparison.EQUAL
                    && !all
                    && Terms.isFixed(array, own);
            default -> false;
          };
    };
  }

  /**
   * A comparison of a column with a fixed value, written in that order, or null if the term is
   * none.
   */
  private Expr.@Nullable Compare withColumnFirst(Expr term) {
    if (!(term instanceof Expr.Compare compare)) {
      return null;
    }
    if (isOwnColumn(compare.left()) && Terms.isFixed(compare.right(), own)) {
      return compare;
    }
    return isOwnColumn(compare.right()) && Terms.isFixed(compare.left(), own)
        ? new Expr.Compare(Comparer.mirror(compare.comparison()), compare.right(), compare.left())
        : null;
  }

  private boolean isOwnColumn(Expr expr) {
    return expr instanceof Expr.Reference(var column) && own.get(column.id());
  }

  private @Nullable Bound allOf(List<Expr> terms, Column column, Compiler compiler) {
    List<Bound> bounds = bounds(terms, column, compiler);
    return bounds.isEmpty() ? null : bounds.size() == 1 ? bounds.getFirst() : Bound.allOf(bounds);
  }

  private List<Bound> bounds(List<Expr> terms, Column column, Compiler compiler) {
    List<Bound> bounds = new ArrayList<>();
    for (Expr term : terms) {
      Bound bound = bound(term, column, compiler);
      if (bound != null) {
        bounds.add(bound);
      }
    }
    return bounds;
  }

  private @Nullable Bound bound(Expr term, Column column, Compiler compiler) {
    return switch (term) {
      case Expr.And and -> allOf(and.terms(), column, compiler);
      case Expr.Or or -> {
        List<Bound> branches = bounds(or.terms(), column, compiler);
        yield branches.size() == or.terms().size() ? Bound.anyOf(branches) : null;
      }
      case Expr.Call call when isLike(call, column) ->
          Bound.like(compiler.compile(call.arguments().get(1)), call.function().name().equals("~"));
      case Expr.Compare _ when isBound(term, column) -> {
        Expr.Compare compare = requireNonNull(withColumnFirst(term));
        yield Bound.compare(compare.comparison(), compiler.compile(compare.right()));
      }
      case Expr.InList in when isBound(term, column) ->
          Bound.inList(compiler.compile(in.candidates()));
      case Expr.CompareArray any when isBound(term, column) ->
          Bound.inArray(compiler.compile(any.array()));
      default -> null;
    };
  }

  private boolean isLike(Expr.Call call, Column column) {
    return Set.of("~~", "~").contains(call.function().name())
        && Simplifier.isPlainText(column.type())
        && call.arguments().getFirst() instanceof Expr.Reference(var read)
        && read.id() == column.id()
        && Terms.isFixed(call.arguments().get(1), own);
  }
}
