package turntable.proxy.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import turntable.engineapi.StatementText;
import turntable.sql.bind.RowSteps;
import turntable.sql.bind.SharedDraws;
import turntable.sql.plan.BoundStatement;
import turntable.sql.syntax.Query;

/** The plans of a query's {@link RowSteps}. */
public record SteppedPlan(
    RowSteps rows,
    CachedPlan find,
    CachedPlan answer,
    @Nullable CachedPlan counts,
    @Nullable CachedPlan recheck,
    List<CachedPlan> locks) {
  /** {@code query} is the tree of {@code whole}. */
  public static SteppedPlan of(CachedPlan whole, Query query, Names names) {
    RowSteps rows = RowSteps.bind(query, names, whole.parameters());
    List<@Nullable CachedPlan> plans = new ArrayList<>();
    for (BoundStatement step : rows.steps()) {
      StatementText.Step form =
          new StatementText.Step(whole.statement().text(), whole.parameters().size(), plans.size());
      // An engine would draw, or read a setting, for all the rows at once.
      boolean singly =
          step != null
              && plans.size() == RowSteps.FIND
              && (SharedDraws.anyIn(step.program().queries().getFirst())
                  || RowSteps.areFoundSingly(step));
      plans.add(
          step == null
              ? null
              : singly
                  ? CachedPlan.inPieces(form, step, names)
                  : new CachedPlan(form, step, names));
    }
    plans.stream()
        .flatMap(Stream::ofNullable)
        .forEach(step -> step.statement().bePartOf(whole.statement()));
    return new SteppedPlan(
        rows,
        requireNonNull(plans.get(RowSteps.FIND)),
        requireNonNull(plans.get(RowSteps.ANSWER)),
        plans.get(RowSteps.COUNTS),
        plans.get(RowSteps.RECHECK),
        plans.stream().skip(RowSteps.FIRST_LOCK).map(Objects::requireNonNull).toList());
  }

  public Stream<CachedPlan> all() {
    return Stream.concat(
        Stream.<@Nullable CachedPlan>of(find, answer, counts, recheck).flatMap(Stream::ofNullable),
        locks.stream());
  }
}
