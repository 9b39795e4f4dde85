package turntable.kernel.planning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import turntable.kernel.eval.InParts;
import turntable.kernel.join.HashJoin;
import turntable.kernel.join.JoinMode;
import turntable.kernel.join.JoinSpec;
import turntable.kernel.join.LookupJoin;
import turntable.kernel.operator.Pace;
import turntable.kernel.runtime.Operator;
import turntable.kernel.scan.Scan;
import turntable.sql.plan.Column;
import turntable.sql.plan.Expr;
import turntable.sql.plan.Expr.Comparison;
import turntable.sql.plan.Exprs;
import turntable.sql.type.SqlType;

/**
 * The cheapest way to join two planned inputs: which side to build, and whether to seek it by key.
 */
final class JoinChoice {
  /** Costs for each row, in units of one row scanned. */
  private static final double BUILD_COST = 4;

  /**
   * A table that is built first also thins the probe side before its filters run, which is worth a
   * seek for this much of that side's cost.
   */
  private static final double COST_PER_SAVED_SEEK = 32;

  private static final double SEEK_COST = 2.0 * Scan.SEEK_ROWS;

  private record Side(Planned planned, List<Expr> keys) {
    Traits traits() {
      return planned.traits();
    }

    boolean seeks() {
      return traits().seeksBy(keys);
    }

    /** The cost of reading this side, given that many keys of the other. */
    double costFor(double keyCount, double matches) {
      return seeks() ? Math.min(traits().cost(), keyCount * SEEK_COST + matches) : traits().cost();
    }
  }

  private final NodePlanner planner;
  private final JoinMode mode;
  private final Side left;
  private final Side right;
  private final List<Expr> residual;
  private final boolean nullsMatch;

  /** {@code mode} calls the left side the probe side. */
  JoinChoice(NodePlanner planner, JoinMode mode, Planned left, Planned right, List<Expr> terms) {
    this.planner = planner;
    this.mode = mode;
    this.left = new Side(left, new ArrayList<>());
    this.right = new Side(right, new ArrayList<>());
    residual = new ArrayList<>(terms);
    nullsMatch = !takeKeys(Comparison.EQUAL) && takeKeys(Comparison.NOT_DISTINCT);
  }

  private boolean takeKeys(Comparison comparison) {
    BitSet leftColumns = Terms.ids(left.planned.layout());
    BitSet rightColumns = Terms.ids(right.planned.layout());
    return residual.removeIf(term -> {
      Expr.Compare key = Terms.across(term, comparison, leftColumns, rightColumns);
      return key != null && left.keys.add(key.left()) && right.keys.add(key.right());
    });
  }

  /** A guess at the rows of the result. */
  double rows() {
    double leftRows = left.traits().rows();
    double rightRows = right.traits().rows();
    double smallerTable = Math.min(left.traits().tableRows(), right.traits().tableRows());
    double combinations = 1;
    double largestDomain = 1;
    for (int i = 0; i < left.keys.size(); i++) {
      double domain =
          Math.min(
              planner.catalogue().distinctValues(left.keys.get(i), Double.MAX_VALUE),
              planner.catalogue().distinctValues(right.keys.get(i), Double.MAX_VALUE));
      domain = domain == Double.MAX_VALUE ? smallerTable : domain;
      combinations *= domain;
      largestDomain = Math.max(largestDomain, domain);
    }
    // Several keys are seldom independent: together they have no more values than a table has rows.
    double pairs =
        leftRows
            * rightRows
            / Math.min(combinations, Math.max(largestDomain, smallerTable))
            * Selectivity.of(residual);
    if (right.traits().isUniqueOn(right.keys)) {
      pairs = Math.min(pairs, leftRows);
    }
    if (left.traits().isUniqueOn(left.keys)) {
      pairs = Math.min(pairs, rightRows);
    }
    return Math.max(
        1,
        switch (mode) {
          case INNER -> pairs;
          case PROBE_SEMI, BUILD_SEMI -> Math.min(pairs, leftRows / 2);
          case PROBE_ANTI, BUILD_ANTI -> leftRows / 2;
          case PROBE_OUTER, BUILD_OUTER, FULL -> Math.max(pairs, leftRows);
        });
  }

  Planned plan(BitSet needed) {
    double rows = rows();
    double straight = cost(mode, left, right, rows);
    double flipped = cost(mode.flip(), right, left, rows);
    return straight <= flipped
        ? plan(mode, left, right, needed, rows, straight)
        : plan(mode.flip(), right, left, needed, rows, flipped);
  }

  private boolean looksUp(JoinMode how, Side build) {
    return build.seeks() && !how.tracksBuildRows() && !nullsMatch;
  }

  private double cost(JoinMode how, Side probe, Side build, double rows) {
    double probes = probe.traits().rows();
    double builds = build.traits().rows();
    double hashing =
        build.traits().cost()
            + BUILD_COST * builds
            + (how.keepsUnmatchedProbes() ? probe.traits().cost() : probe.costFor(builds, rows));
    // Of two sides that can both seek, the smaller should drive, and nothing need be built ahead.
    return looksUp(how, build)
        ? Math.min(hashing, probe.traits().cost() + probes * SEEK_COST / 2 + rows)
        : hashing;
  }

  private Planned plan(
      JoinMode how, Side probe, Side build, BitSet needed, double rows, double cost) {
    BitSet read = Terms.with(needed, residual);
    Planned probes = planner.keysFirst(probe.planned, probe.keys, read);
    Planned builds = planner.keysFirst(build.planned, build.keys, read);
    List<Column> pair = Terms.concat(probes.layout(), builds.layout());
    List<SqlType> keyTypes = probe.keys.stream().map(Expr::type).toList();
    JoinSpec spec =
        new JoinSpec(
            how,
            keyTypes,
            nullsMatch,
            probes.types(),
            builds.types(),
            residual.isEmpty()
                ? null
                : InParts.compile(Exprs.and(residual), planner.compiler(pair)));
    Traits.Seek seek = looksUp(how, build) ? build.traits().seek() : null;
    boolean oneMatch = build.traits().isUniqueOn(build.keys);
    Operator join =
        seek == null
            ? new HashJoin(spec, probes.operator(), builds.operator())
            : new LookupJoin(
                spec,
                probes.operator(),
                builds.operator(),
                oneMatch,
                seek.slot(),
                seek.scannedShare(),
                seek.sized() ? expectedProbes(probe.traits(), build.traits()) : 0,
                planner.catalogue().mayReadAhead());
    if (Pace.of(residual) != Pace.FREE) {
      join = Operator.serial(join::open);
    }

    boolean followsProbes = !how.tracksBuildRows() && (oneMatch || !how.returnsPairs());
    // Only a look-up of one row for each key is sure never to spill, which would lose the order.
    Traits.Order order =
        followsProbes && oneMatch && seek != null ? probe.traits().order() : Traits.Order.NONE;
    Traits traits =
        new Traits(
            rows,
            cost + rows,
            Math.max(probe.traits().tableRows(), build.traits().tableRows()),
            followsProbes ? probe.traits().key() : null,
            null,
            order);
    return new Planned(
        join,
        how.returnsPairs() ? pair : how.tracksBuildRows() ? builds.layout() : probes.layout(),
        traits);
  }

  /**
   * A side with no filter thins nothing, so a few rows should first show how many keys they have.
   */
  private static double expectedProbes(Traits probe, Traits build) {
    double probes = Math.max(probe.rows(), probe.cost() / COST_PER_SAVED_SEEK);
    return build.rows() >= build.tableRows() && probes <= LookupJoin.MAX_SEEKS_AT_ONCE ? 0 : probes;
  }
}
