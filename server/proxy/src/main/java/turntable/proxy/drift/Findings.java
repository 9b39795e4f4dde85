package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Engine;
import turntable.catalog.api.ReadPoint;
import turntable.controlapi.DriftReport;
import turntable.proxy.dispatch.statement.Statement;
import turntable.rewrite.Rewriter;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Relation;

/** Turns a mismatch into a report and a quarantine. */
final class Findings {
  private static final Logger LOG = LoggerFactory.getLogger(Findings.class);

  private final Quarantines quarantines;
  private final Shapes shapes;
  private final Catalog catalog;

  Findings(Quarantines quarantines, Shapes shapes, Catalog catalog) {
    this.quarantines = quarantines;
    this.shapes = shapes;
    this.catalog = catalog;
  }

  /** {@code point} is null for a witness check, which comes before engine B has run the shape. */
  void report(
      Watch watch,
      Watch.Example run,
      DriftReport.Layer layer,
      @Nullable ReadPoint point,
      String witness,
      Comparison.Difference difference) {
    Statement statement = run.statement();
    Rewritten rewritten = Rewriter.rewrite(statement.shipped(), run.zone());
    String parameters =
        run.parameters() == null
            ? ""
            : Witnesses.literals(run.parameters(), statement.bound().parameters(), run.zone());
    String suspect = layer == DriftReport.Layer.WITNESS ? null : leastTested(rewritten.rules());
    boolean canMoveBack = point != null && catalog.fleet().writer(Engine.A, 0) != null;
    Relation target = statement.target();
    quarantines.open(
        id ->
            new DriftReport(
                id,
                watch.key,
                statement.shape(),
                layer,
                System.currentTimeMillis(),
                point == null ? 0 : point.position(),
                statement.tableIds(),
                watch.known.writes(),
                Shapes.kept(statement.text()),
                textOf(rewritten),
                parameters,
                run.zone().getId(),
                rewritten.rules(),
                suspect,
                witness,
                difference.expected(),
                difference.actual(),
                new Naming(quarantines.entries()).ofAll(statement.tableIds())),
        canMoveBack && target != null && requireNonNull(point).tables().containsKey(target.id())
            ? new long[] {target.id()}
            : new long[0]);
    LOG.error(
        "drift in shape {}, found by {}: see turntable.drift", Long.toHexString(watch.key), layer);
  }

  static String textOf(Rewritten rewritten) {
    return Shapes.kept(String.join(";\n", rewritten.program().queries()));
  }

  /**
   * A fault that the witness tables missed may be in other shapes too, most likely those that share
   * its least used rule.
   */
  private @Nullable String leastTested(List<String> rules) {
    return rules.stream()
        .min(
            Comparator.comparingLong(
                rule -> shapes.all().stream().filter(watch -> watch.rules.contains(rule)).count()))
        .orElse(null);
  }
}
