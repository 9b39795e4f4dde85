package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.eval.OuterColumns;
import turntable.kernel.join.JoinMode;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.plan.OuterJoins;
import turntable.sql.plan.Plan;

/**
 * A tree of inner joins, taken apart into inputs and terms. It is put together again greedily, the
 * smallest result first.
 */
final class JoinBlock {
  private final NodePlanner planner;
  private final Demand demand;
  private final List<Plan> leaves = new ArrayList<>();

  /** The terms not yet applied. */
  private final List<Expr> terms;

  /** Sets of columns that the terms make equal. */
  private final List<List<Column>> classes = new ArrayList<>();

  private final BitSet allColumns;

  /** Some leaves, joined, and the ids of all their columns. */
  private record Part(Planned planned, BitSet columns) {}

  private record Pairing(JoinChoice choice, boolean connected, double rows) {}

  /** How two parts would join, which stays true while others are joined. */
  private final IdentityHashMap<Part, IdentityHashMap<Part, Pairing>> pairings =
      new IdentityHashMap<>();

  JoinBlock(NodePlanner planner, Plan.Join join, Demand demand) {
    this.planner = planner;
    this.demand = demand;
    this.terms = new ArrayList<>(demand.filters());
    this.allColumns = Terms.ids(join.output());
    flatten(join);
  }

  private void flatten(Plan plan) {
    if (plan instanceof Plan.Join join
        && !join.lateral()
        && OuterJoins.reduced(join, terms).kind() == Plan.JoinKind.INNER) {
      terms.addAll(0, Exprs.conjuncts(join.condition()));
      flatten(join.left());
      flatten(join.right());
    } else if (plan instanceof Plan.Filter filter && !Terms.isVolatile(filter.condition())) {
      terms.addAll(0, Exprs.conjuncts(filter.condition()));
      flatten(filter.input());
    } else {
      leaves.add(plan);
    }
  }

  Planned plan() {
    terms.removeIf(this::addToClass);
    List<Expr> last =
        Terms.take(terms, term -> Terms.isVolatile(term) || isCorrelatedSubquery(term));
    BitSet needed = Terms.with(demand.columns(), last);
    terms.addAll(
        terms.stream()
            .flatMap(this::impliedByClasses)
            .filter(term -> !terms.contains(term))
            .distinct()
            .toList());
    List<Part> parts = planLeaves(needed);
    classes.forEach(this::shareDomain);
    while (parts.size() > 1) {
      joinBestPair(parts, needed);
    }
    return planner.filter(parts.getFirst().planned, last, demand.columns(), false);
  }

  /**
   * Such a term is costly for each row, so it waits until the joins have dropped what they will.
   */
  private boolean isCorrelatedSubquery(Expr term) {
    return Exprs.any(
        term,
        node -> {
          Plan query = Exprs.subquery(node);
          // Engine B looks for the NULLs of a row's IN with a correlated subquery.
          boolean ofRow =
              node instanceof Expr.CompareSubquery in
                  && in.values().size() > 1
                  && !node.equals(term);
          return query != null
              && (ofRow
                  ? Terms.reads(node).intersects(allColumns)
                  : Terms.reads(query, allColumns));
        });
  }

  private boolean addToClass(Expr term) {
    if (!(term
            instanceof Expr.Compare(var comparison, Expr.Reference(var a), Expr.Reference(var b)))
        || comparison != Comparison.EQUAL
        || a.id() == b.id()
        || !allColumns.get(a.id())
        || !allColumns.get(b.id())) {
      return false;
    }
    List<Column> first = classOf(a);
    List<Column> second = classOf(b);
    classes.remove(first);
    classes.remove(second);
    classes.add(first.equals(second) ? first : Terms.concat(first, second));
    return true;
  }

  private List<Column> classOf(Column column) {
    return classes.stream()
        .filter(members -> OuterColumns.indexOf(members, column) >= 0)
        .findFirst()
        .orElse(List.of(column));
  }

  /** From a = b and a &lt; 5 follows b &lt; 5. */
  private Stream<Expr> impliedByClasses(Expr term) {
    if (!(term instanceof Expr.Compare
            || term instanceof Expr.InList
            || term instanceof Expr.CompareArray)
        || Terms.mayFail(term)) {
      return Stream.of();
    }
    List<Expr> varying =
        Exprs.children(term).stream()
            .filter(operand -> !Terms.isFixed(operand, allColumns))
            .toList();
    if (varying.size() != 1 || !(varying.getFirst() instanceof Expr.Reference(var column))) {
      return Stream.of();
    }
    return classOf(column).stream()
        .map(other -> Exprs.substitute(term, Map.of(column.id(), new Expr.Reference(other))));
  }

  private void shareDomain(List<Column> members) {
    double domain =
        Exprs.references(members).stream()
            .mapToDouble(member -> planner.catalogue().distinctValues(member, Double.MAX_VALUE))
            .min()
            .orElseThrow();
    // Two leaves can be joined in only one order.
    OptionalDouble known =
        domain < Double.MAX_VALUE
            ? OptionalDouble.of(domain)
            : leaves.size() > 2
                ? planner.catalogue().fewSharedValues(members)
                : OptionalDouble.empty();
    known.ifPresent(
        count -> members.forEach(member -> planner.catalogue().setDistinctValues(member, count)));
  }

  private List<Part> planLeaves(BitSet needed) {
    List<BitSet> columns = leaves.stream().map(leaf -> Terms.ids(leaf.output())).toList();
    List<List<Expr>> filters = columns.stream().map(this::takeLeafTerms).toList();
    BitSet read = stillRead(needed, new BitSet());
    List<Part> parts = new ArrayList<>();
    for (int i = 0; i < leaves.size(); i++) {
      parts.add(
          new Part(
              planner.plan(leaves.get(i), new Demand(filters.get(i), read, null)), columns.get(i)));
    }
    if (demand.firstBy() != null && !demand.firstBy().isEmpty()) {
      parts.replaceAll(
          part -> new Part(JoinPlanner.stoppingEarly(part.planned, demand), part.columns));
    }
    return parts;
  }

  private List<Expr> takeLeafTerms(BitSet columns) {
    List<Expr> own = new ArrayList<>();
    for (List<Column> members : classes) {
      List<Column> inside = members.stream().filter(member -> columns.get(member.id())).toList();
      inside.stream().skip(1).forEach(member -> own.add(Terms.equal(inside.getFirst(), member)));
    }
    own.addAll(Terms.take(terms, term -> isWithin(term, columns)));
    for (Expr term : terms) {
      if (term instanceof Expr.Or or) {
        impliedByBranches(or, columns).ifPresent(own::add);
      }
    }
    return own;
  }

  /** From (a = 1 AND b = 2) OR (a = 3 AND b = 4) follows a = 1 OR a = 3. */
  private Optional<Expr> impliedByBranches(Expr.Or or, BitSet columns) {
    List<List<Expr>> branches =
        or.terms().stream()
            .map(branch ->
                Terms.take(
                    Exprs.conjuncts(branch),
                    term -> isWithin(term, columns) && !Terms.mayFail(term)))
            .toList();
    return branches.stream().anyMatch(List::isEmpty)
        ? Optional.empty()
        : Optional.of(new Expr.Or(branches.stream().map(Exprs::and).toList()));
  }

  private boolean isWithin(Expr term, BitSet columns) {
    BitSet read = Terms.reads(term);
    read.and(allColumns);
    read.andNot(columns);
    return read.isEmpty();
  }

  /** The columns that a part must return, for the reader and for joins with the other parts. */
  private BitSet stillRead(BitSet needed, BitSet joined) {
    BitSet read = Terms.with(needed, terms);
    for (List<Column> members : classes) {
      if (!members.stream().allMatch(member -> joined.get(member.id()))) {
        read.or(Terms.ids(members));
      }
    }
    return read;
  }

  private void joinBestPair(List<Part> parts, BitSet needed) {
    record Candidate(int left, int right, JoinChoice choice, boolean connected, double rows) {}
    List<Candidate> candidates = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      for (int j = i + 1; j < parts.size(); j++) {
        Pairing pairing = pairing(parts.get(i), parts.get(j));
        candidates.add(new Candidate(i, j, pairing.choice, pairing.connected, pairing.rows));
      }
    }
    Candidate best =
        Collections.min(
            candidates,
            Comparator.<Candidate, Boolean>comparing(it -> !it.connected)
                .thenComparingDouble(Candidate::rows)
                .thenComparingDouble(it ->
                    parts.get(it.left).planned.traits().cost()
                        + parts.get(it.right).planned.traits().cost()));
    BitSet joined = union(parts.get(best.left), parts.remove(best.right));
    terms.removeIf(term -> isWithin(term, joined));
    parts.set(best.left, new Part(best.choice.plan(stillRead(needed, joined)), joined));
  }

  private Pairing pairing(Part left, Part right) {
    return pairings
        .computeIfAbsent(left, _ -> new IdentityHashMap<>())
        .computeIfAbsent(
            right,
            _ -> {
              List<Expr> between = termsBetween(left, right);
              JoinChoice choice =
                  new JoinChoice(planner, JoinMode.INNER, left.planned, right.planned, between);
              return new Pairing(choice, !between.isEmpty(), choice.rows());
            });
  }

  private static BitSet union(Part left, Part right) {
    BitSet both = (BitSet) left.columns.clone();
    both.or(right.columns);
    return both;
  }

  private List<Expr> termsBetween(Part left, Part right) {
    List<Expr> between = new ArrayList<>();
    for (List<Column> members : classes) {
      Column a = member(members, left);
      Column b = member(members, right);
      if (a != null && b != null) {
        between.add(Terms.equal(a, b));
      }
    }
    BitSet both = union(left, right);
    terms.stream().filter(term -> isWithin(term, both)).forEach(between::add);
    return between;
  }

  /** One of the part's columns in a class: a column of its key if there is one. */
  private static @Nullable Column member(List<Column> members, Part part) {
    List<Column> key = part.planned.traits().key();
    Column found = null;
    for (Column member : members) {
      if (part.columns.get(member.id())
          && (found == null || (key != null && OuterColumns.indexOf(key, member) >= 0))) {
        found = member;
      }
    }
    return found;
  }
}
