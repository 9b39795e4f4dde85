package turntable.proxy.plan;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.kernel.IndexOffer;
import turntable.kernel.Planner;
import turntable.kernel.PreparedQuery;
import turntable.kernel.Resources;
import turntable.metadata.Entries;
import turntable.sql.bind.Division;
import turntable.sql.bind.Pieces;
import turntable.sql.bind.SharedDraws;
import turntable.sql.bind.TurnRows;
import turntable.sql.plan.Plan;
import turntable.sql.plan.SessionValues;

/** The plans of a statement's {@link Pieces}. Safe for several threads. */
public final class PiecedPlan {
  public final Division division;
  private final Pieces pieces;
  private final boolean singly;
  private final List<CachedPlan> sent;
  private final Map<Plan, PreparedQuery> prepared =
      Collections.synchronizedMap(new IdentityHashMap<>());

  private volatile @Nullable TriggerFormulas formulas;

  PiecedPlan(CachedPlan whole, Division division) {
    this.division = division;
    singly =
        !division.isInProxy()
            || Pieces.areNeeded(whole.bound())
            || !whole.lateParameters().isEmpty()
            || !TurnRows.readBy(whole.bound()).isEmpty()
            || whole.bound().program().queries().stream().anyMatch(SharedDraws::anyIn)
            || SessionValues.needsSession(whole.bound());
    pieces = Pieces.of(whole.bound(), division);
    sent =
        IntStream.range(0, pieces.sent().size())
            .mapToObj(i -> new CachedPlan(whole, division, i, pieces.sent().get(i)))
            .toList();
  }

  public Pieces bound() {
    return pieces;
  }

  public List<CachedPlan> sent() {
    return sent;
  }

  /** One of the queries that stay in the proxy. No routine runs before its row is asked for. */
  public PreparedQuery prepared(Plan query, Resources resources, IntToLongFunction estimatedRows) {
    return prepared.computeIfAbsent(
        query,
        _ ->
            Planner.prepare(
                query, pieces.sources(), estimatedRows, _ -> IndexOffer.NONE, singly, resources));
  }

  public TriggerFormulas formulas(Entries entries) {
    TriggerFormulas known = formulas;
    if (known == null || !known.stamp.equals(entries.stamp())) {
      formulas = known = TriggerFormulas.under(entries);
    }
    return known;
  }
}
