package turntable.proxy.dispatch;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Request;
import turntable.engineapi.Retrace;
import turntable.engineapi.witness.Sample;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.PickedRows;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.read.Reading;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.statement.Statement;

/**
 * The tables as one query of a transaction saw them when it was opened. Reads that it runs see none
 * of the transaction's later writes. It must be closed.
 */
public final class QueryView implements Runner, AutoCloseable {
  private final Links links;
  private final StagedTransaction transaction;
  private final CallBasis scope;
  private final int writesBefore;
  private final long id;
  private final @Nullable PickedRows picked;
  private final Set<Long> overtaken = new HashSet<>(0);

  QueryView(Links links, StagedTransaction transaction, CallBasis scope, int writesBefore) {
    this(links, transaction, scope, writesBefore, links.newId(), null);
    links.open().open(id, scope.snapshot().position());
  }

  private QueryView(
      Links links,
      StagedTransaction transaction,
      CallBasis scope,
      int writesBefore,
      long id,
      @Nullable PickedRows picked) {
    this.links = links;
    this.transaction = transaction;
    this.scope = scope;
    this.writesBefore = writesBefore;
    this.id = id;
    this.picked = picked;
  }

  /** The same view, to be closed apart. */
  public QueryView copy() {
    return new QueryView(links, transaction, scope, writesBefore);
  }

  /** Says that a routine which the view's statement called may have changed rows of a table. */
  public void noteOvertaken(long tableId) {
    overtaken.add(tableId);
  }

  public boolean isOvertaken(long tableId) {
    return overtaken.contains(tableId);
  }

  /** Those of the rows that the transaction has written since, as of now and in order. */
  public LongList laterStamps() {
    return transaction.stampsAfter(writesBefore);
  }

  public long position() {
    return scope.snapshot().position();
  }

  /** Runs a locking read on these of the view's rows, in place of those that it would find. */
  public Runner locking(List<@Nullable Object[]> rows, Request.Page page) {
    return new QueryView(
        links, transaction, scope, writesBefore, id, new PickedRows(rows, page, scope));
  }

  @Override
  public ReadPoint readPoint(long[] tableIds) {
    return transaction.readPoint(tableIds);
  }

  @Override
  public Result run(Statement statement, Invocation invocation, ReadPoint point) {
    return picked == null
        ? new Reading(links, statement, invocation, scope.routedBy(point)).run()
        : transaction.run(statement, invocation, point, picked);
  }

  @Override
  public Sample sample(Statement statement, Invocation invocation, ReadPoint point) {
    return new Reading(links, statement, invocation, scope.routedBy(point)).sample();
  }

  @Override
  public Supplier<RowsRead> rowsRead(Statement statement, ReadPoint point) {
    return () -> scope.routedBy(point).rowsReadBy(statement);
  }

  /** For an invocation whose draws ask for {@link Retrace.Now}. */
  public Retrace.Tally retrace(Statement statement, Invocation invocation, ReadPoint point) {
    try (Result result =
        new Reading(links, statement, invocation, scope.routedBy(point))
            .asA(Request.Purpose.RETRACE)
            .run()) {
      return Retrace.Tally.CODEC.fromBytes(Objects.requireNonNull(result.next()).dataRows());
    }
  }

  @Override
  public void close() {
    links.open().close(id);
  }
}
