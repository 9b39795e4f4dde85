package turntable.proxy.execution;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.proxy.dispatch.result.Result.Chunk;
import turntable.proxy.plan.SteppedPlan;
import turntable.proxy.rows.RowSource;
import turntable.proxy.session.StatementHost;
import turntable.sql.bind.RowSteps;
import turntable.sql.pack.RowCount;
import turntable.sql.type.Types;

/**
 * The answer of a query that runs as {@link RowSteps}. It does no more than its reader asks for.
 */
final class SteppedRows implements RowSource {
  private final StatementHost host;
  private final OpenQuery query;
  private final SteppedPlan plan;
  private final Function<List<@Nullable Object[]>, Chunk> encoding;
  private final RowLocking locking;

  /** Null until the first row is asked for. */
  private @Nullable FoundRows found;

  /** What is left of the rows that were last asked for. They can be far larger than found ones. */
  private ValueRows answer = ValueRows.NONE;

  private long toSkip;
  private long toGive;

  /** Under WITH TIES, the last row so far, until one has differed from it. */
  private @Nullable Object @Nullable [] last;

  SteppedRows(
      StatementHost host,
      OpenQuery query,
      SteppedPlan plan,
      Function<List<@Nullable Object[]>, Chunk> encoding) {
    this.host = host;
    this.query = query;
    this.plan = plan;
    this.encoding = encoding;
    this.locking = new RowLocking(query, plan);
  }

  /** Has it give all the rows before one that it fails to lock. */
  SteppedRows upToFailure(boolean waits) {
    locking.findFailingRow(waits);
    return this;
  }

  private FoundRows start() {
    @Nullable Object[] counts =
        plan.counts() == null
            ? new Object[2]
            : query.read(plan.counts(), null, List.of()).all().getFirst();
    toSkip = RowCount.OFFSET.toLong(counts[1]);
    toGive = RowCount.LIMIT.toLong(counts[0]);
    return new FoundRows(
        query,
        plan,
        counts[0] == null ? null : Long.valueOf(toGive == 0 ? 0 : toSkip + toGive),
        host.services().memory().open("the rows of this cursor"));
  }

  @Override
  public @Nullable Chunk next() {
    return next(Long.MAX_VALUE);
  }

  @Override
  public @Nullable Chunk next(long wanted) {
    found = found == null ? start() : found;
    List<@Nullable Object[]> lot;
    while ((lot = answer.lots().get()) == null) {
      answer.close();
      answer = ValueRows.NONE;
      if ((toGive == 0 && last == null) || found.peek(1).isEmpty()) {
        return null;
      }
      host.checkCancelled();
      List<@Nullable Object[]> rows = toGive > 0 ? within(found, wanted) : ties(found, wanted);
      long skipped = Math.min(toSkip, rows.size());
      toSkip -= skipped;
      toGive = Math.max(0, toGive - (rows.size() - skipped));
      answer = query.read(plan.answer(), skipped, plan.rows().records(rows));
    }
    return encoding.apply(lot);
  }

  private List<@Nullable Object[]> within(FoundRows rows, long wanted) {
    List<@Nullable Object[]> taken = take(rows, toSkip + Math.min(wanted, toGive));
    if (plan.rows().ties() > 0 && !taken.isEmpty()) {
      last = taken.getLast();
    }
    return taken;
  }

  /** As in PostgreSQL, the row that ends the tie is locked before it is compared. */
  private List<@Nullable Object[]> ties(FoundRows rows, long wanted) {
    long alike = rows.peek(wanted).stream().takeWhile(this::tiesWithLast).count();
    List<@Nullable Object[]> taken = take(rows, Math.max(1, alike));
    List<@Nullable Object[]> tied = taken.stream().takeWhile(this::tiesWithLast).toList();
    last = tied.size() < taken.size() ? null : last;
    return tied;
  }

  private boolean tiesWithLast(@Nullable Object[] row) {
    return IntStream.range(0, plan.rows().ties())
        .allMatch(i -> {
          Object one = requireNonNull(last)[i];
          Object other = row[i];
          return (one == null || other == null)
              ? (one == null && other == null)
              : Types.codec(plan.rows().types().get(i)).compare(one, other) == 0;
        });
  }

  private List<@Nullable Object[]> take(FoundRows rows, long wanted) {
    if (!plan.locks().isEmpty()) {
      return locking.next(rows, wanted);
    }
    List<@Nullable Object[]> taken = new ArrayList<>(rows.peek(wanted));
    rows.skip(taken.size());
    return taken;
  }

  @Override
  public void close() {
    if (found != null) {
      found.close();
    }
    answer.close();
    query.close();
  }
}
