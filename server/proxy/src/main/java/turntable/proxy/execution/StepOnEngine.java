package turntable.proxy.execution;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Reply;
import turntable.engineapi.Retrace;
import turntable.proxy.dispatch.QueryView;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.sequence.Draws;
import turntable.proxy.plan.CachedPlan;

/**
 * A step that an engine runs by batches. To tell how far it had got at a row, an engine runs it
 * again on the same values. That counts only if it gives the same rows, or the same error.
 */
final class StepOnEngine implements TracedStep {
  private final CachedPlan plan;

  private final Invocation given;
  private final List<Integer> counted;
  private final Supplier<QueryView> views;
  private final ReadPoint point;
  private Reply.@Nullable Drew last;

  /** {@code views} opens the tables as the step sees them. */
  StepOnEngine(
      CachedPlan plan,
      Invocation given,
      List<Integer> counted,
      Supplier<QueryView> views,
      ReadPoint point) {
    this.plan = plan;

    this.given = given;
    this.counted = counted;
    this.views = views;
    this.point = point;
  }

  @Override
  public Invocation invocation() {
    return given.telling(new Noting(given.draws(), new Retrace.Later(), reply -> last = reply));
  }

  @Override
  public void end() {}

  @Override
  public Reach atFailure() {
    if (last == null
        || !(last.reply() instanceof Reply.Failed first)
        || !FailingRow.mayCause(first.toException())) {
      return Reach.UNKNOWN;
    }
    Retrace.Tally tally = retrace(Long.MAX_VALUE, 0);
    return tally != null
            && tally.failure() != null
            && tally.failure().toException().saysTheSameAs(first.toException())
        ? new Reach(Map.of(), askedIn(tally))
        : Reach.UNKNOWN;
  }

  @Override
  public Reach after(List<?> rows) {
    return after(rows.size(), widthOf(rows), digestOf(rows));
  }

  @Override
  public Reach atEnd(@Nullable List<?> rows) {
    return rows == null
        ? reachOf(retrace(Long.MAX_VALUE, 0))
        : after(Long.MAX_VALUE, widthOf(rows), digestOf(rows));
  }

  /** When it had returned so many rows, or else ended. Their first columns have this digest. */
  Reach after(long rows, int width, long digest) {
    Retrace.Tally tally = retrace(rows, width);
    return tally != null && tally.digest() == digest ? reachOf(tally) : Reach.UNKNOWN;
  }

  private Reach reachOf(Retrace.@Nullable Tally tally) {
    return tally != null && tally.failure() == null
        ? new Reach(tally.untaken(), askedIn(tally))
        : Reach.UNKNOWN;
  }

  private static int widthOf(List<?> rows) {
    return rows.isEmpty() ? 0 : ((List<?>) rows.getFirst()).size();
  }

  private static long digestOf(List<?> rows) {
    long digest = 0;
    for (Object row : rows) {
      digest = Retrace.Tally.digest(digest, (List<?>) row);
    }
    return digest;
  }

  private Map<Integer, Integer> askedIn(Retrace.Tally tally) {
    return counted.stream()
        .collect(Collectors.toMap(index -> index, index -> tally.asked().getOrDefault(index, 0)));
  }

  private Retrace.@Nullable Tally retrace(long wanted, int width) {
    Retrace.Trail trail = last == null ? null : last.trail();
    if (trail == null) {
      return null;
    }

    Retrace.Now now = new Retrace.Now(trail, wanted, width, counted);
    try (QueryView view = views.get()) {
      return view.retrace(
          plan.statement(), given.telling(new Noting(Draws.IGNORED, now, _ -> {})), point);
    }
  }

  private record Noting(Draws base, Retrace retrace, Consumer<Reply.Drew> listener)
      implements Draws.Forwarding {
    @Override
    public void note(Reply.Drew reply) {
      listener.accept(reply);
      base.note(reply);
    }
  }
}
