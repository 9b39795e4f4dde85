package turntable.proxy.drift;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import turntable.controlapi.DriftReport;
import turntable.engineapi.witness.Answer;
import turntable.engineapi.witness.Trial;
import turntable.net.EagerThreads;
import turntable.rewrite.Rewriter;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.plan.BoundStatement;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Ties;

/**
 * One shape's runs on witness tables. If the usual ones prove little, it goes on with tables of one
 * row, and with a twin of the statement that leaves the engines no choice.
 */
final class WitnessRuns {
  private final Watch watch;
  private final Watch.Example example;
  private final BoundStatement bound;
  private final boolean lightened;
  private final ZoneId zone;
  private final Findings findings;
  private final Function<Trial.Request, Stream<List<Answer>>> onEachBuild;

  /** Whether a fault could have hidden from the runs so far. */
  private boolean inDoubt;

  private int maxRounds = Integer.MAX_VALUE;

  WitnessRuns(
      Watch watch, Findings findings, Function<Trial.Request, Stream<List<Answer>>> onEachBuild) {
    this.watch = watch;
    this.findings = findings;
    this.onEachBuild = onEachBuild;
    example = watch.example;
    BoundStatement shipped = example.statement().shipped();
    BoundStatement few = Shapes.isBulk(example.statement()) ? FewerRows.in(shipped) : shipped;
    boolean hashes = CheapHashes.areNeededBy(few);
    bound = hashes ? CheapHashes.in(few) : few;
    lightened = hashes || Shapes.isBulk(example.statement());
    zone = example.zone();
    // One value for all volatile calls hides the rows that only different values reach.
    inDoubt = !DrawnValues.areOnlyPassedOn(bound);
  }

  /** Keeps to so many of each trial's rounds, evenly spread. */
  WitnessRuns withAtMost(int rounds) {
    maxRounds = rounds;
    return this;
  }

  private Trial thinned(Trial trial) {
    int all = trial.rounds().size();
    int kept = Math.min(all, maxRounds);
    return new Trial(
        IntStream.range(0, kept).mapToObj(i -> trial.rounds().get(i * all / kept)).toList(),
        trial.zone(),
        trial.time());
  }

  /** Reports the first difference, if there is one. */
  boolean agree(Rewritten whole) {
    Rewritten rewritten = lightened ? rewrite(bound) : whole;
    Trial usual = thinned(Witnesses.of(bound, example.parameters(), zone, watch.key));
    if (!agreeAsWritten(rewritten, usual)) {
      return false;
    }
    if (!inDoubt) {
      return true;
    }
    Trial single = thinned(Witnesses.ofSingleRows(bound, example.parameters(), zone, watch.key));
    return agreeAsWritten(rewritten, single) && agreeWhenSettled(usual.and(single));
  }

  private Rewritten rewrite(BoundStatement variant) {
    try {
      return Rewriter.rewrite(variant, zone);
    } catch (SqlException refusal) {
      throw new SqlException(
          SqlState.BEYOND_ENGINE, "it cannot be checked: " + refusal.getMessage());
    }
  }

  private boolean agreeAsWritten(Rewritten rewritten, Trial trial) {
    return agree(
        bound.program().map(OrderedLists::stoppingAtTies), rewritten, trial, this::comparisons);
  }

  private boolean agreeWhenSettled(Trial trial) {
    BoundStatement twin = Settled.in(bound);
    return agree(
        twin.program(),
        rewrite(twin),
        trial,
        kept ->
            twin.program().queries().stream()
                .map(query -> Comparison.ofSettled(query, bound.sources()))
                .flatMap(each -> Collections.nCopies(kept.rounds().size(), each).stream())
                .toList());
  }

  private boolean agree(
      Program<Plan> program,
      Rewritten rewritten,
      Trial whole,
      Function<Trial, List<Comparison>> compared) {
    EagerThreads.giveWay();
    long start = System.nanoTime();
    List<Answer> all = whole.run(program, bound.sources(), zone).answers();
    // The first query is a read's only one, and a write's changes.
    inDoubt |= showLittle(program.queries().getFirst(), all.subList(0, whole.rounds().size()));
    Trial trial = whole.withoutStopped(all);
    List<Answer> expected =
        trial.rounds().size() == whole.rounds().size()
            ? all
            : trial.run(program, bound.sources(), zone).answers();
    List<Comparison> comparisons = compared.apply(trial);
    watch.noteTrialSince(start);
    return onEachBuild
        .apply(new Trial.Request(rewritten, trial))
        .allMatch(actual -> agree(program.queries(), trial, comparisons, expected, actual));
  }

  /** Whether every round failed, was stopped, or answered as if the tables were empty. */
  private static boolean showLittle(Plan query, List<Answer> rounds) {
    boolean scans =
        PlanParts.of(List.of(query)).nodes().stream().anyMatch(Plan.Scan.class::isInstance);
    return rounds.stream().filter(Answer::hasRows).distinct().count() < (scans ? 2 : 1);
  }

  /** For each query and round, how far the answers must agree: wholly, if the round has no ties. */
  private List<Comparison> comparisons(Trial trial) {
    Ties ties = new Ties(bound.sources());
    List<Comparison> all = new ArrayList<>();
    for (Plan query : bound.program().queries()) {
      Comparison tied = Comparison.ofUntiedLists(query, bound.sources());
      Comparison untied = Comparison.ofUntied(query, bound.sources());
      if (tied.equals(untied)) {
        all.addAll(Collections.nCopies(trial.rounds().size(), tied));
      } else {
        trial
            .run(new Program.Read<>(TieStops.in(query, ties)), bound.sources(), zone)
            .answers()
            .forEach(answer -> all.add(answer.hasRows() ? untied : tied));
      }
    }
    return all;
  }

  private boolean agree(
      List<Plan> queries,
      Trial trial,
      List<Comparison> comparisons,
      List<Answer> expected,
      List<Answer> actual) {
    for (int i = 0; i < expected.size(); i++) {
      Plan query = queries.get(i / trial.rounds().size());
      Trial.Round round = trial.rounds().get(i % trial.rounds().size());
      Optional<Comparison.Difference> difference =
          comparisons.get(i).difference(expected.get(i), actual.get(i));
      if (difference.isPresent()
          && choosesSpelling(query, new Trial(List.of(round), trial.zone(), trial.time()))) {
        inDoubt = true;
        difference =
            comparisons.get(i).inAnySpelling(query).difference(expected.get(i), actual.get(i));
      }
      if (difference.isPresent() && actual.get(i).error() == SqlState.UNDEFINED_FUNCTION) {
        // As a node of an earlier release may. The shape is checked again when the builds change.
        throw new SqlException(
            SqlState.BEYOND_ENGINE, "a node of engine B lacks a function that it needs");
      }
      if (difference.isPresent()) {
        findings.report(
            watch,
            example,
            DriftReport.Layer.WITNESS,
            null,
            Witnesses.describe(trial, round, bound.sources()),
            difference.get());
        return false;
      }
      inDoubt |= !comparisons.get(i).sameRows() && !expected.get(i).equals(actual.get(i));
    }
    return true;
  }

  private boolean choosesSpelling(Plan query, Trial round) {
    return new Spellings(query).areChosen()
        && !round
            .run(new Program.Read<>(SpellingChoices.stopping(query)), bound.sources(), zone)
            .answers()
            .getFirst()
            .whole();
  }
}
