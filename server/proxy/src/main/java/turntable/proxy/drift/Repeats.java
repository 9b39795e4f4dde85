package turntable.proxy.drift;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Catalog;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableHead;
import turntable.engineapi.RecentRun;
import turntable.engineapi.Values;
import turntable.net.RpcException;
import turntable.proxy.dispatch.Dispatcher;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.RowsRead;
import turntable.proxy.dispatch.statement.Statement;

/** Finds out what a sample must run, so as to repeat what a client's run really did. */
record Repeats(Catalog catalog, Dispatcher dispatcher) {
  /**
   * A run on a writer's newest rows is repeated on the rows that it read, and then on the whole
   * tables, which have any that it wrongly did not look for. Empty if nothing is known of it, as of
   * a step that its function passed over.
   */
  List<Sampler.Offer> of(Sampler.Offer offer) {
    if (!(offer.rows() instanceof RowsRead.Newest newest)) {
      return List.of(offer);
    }
    Statement statement = offer.statement();
    RecentRun run = takeFrom(newest.node() != null ? newest.node() : writerOf(offer), offer);
    if (run == null && !newest.hasAllValues()) {
      return List.of();
    }
    ReadPoint now = dispatcher.readPoint(statement.tableIds());
    if (!CallBasis.sameDefinitions(statement, offer.point(), now)) {
      return List.of();
    }
    Invocation values = run == null ? offer.invocation() : valuesOf(run, offer.invocation());
    Sampler.Offer onTables = offer.with(values, now, RowsRead.AT_ITS_POINT);
    return run == null || run.tables() == null || run.tables().isEmpty()
        ? List.of(onTables)
        : List.of(offer.with(values, now, new RowsRead.In(run.tables())), onTables);
  }

  private @Nullable RecentRun takeFrom(@Nullable Member node, Sampler.Offer offer) {
    try {
      return node == null
          ? null
          : dispatcher.takeRecentRun(node, offer.statement(), offer.invocation().zone());
    } catch (RpcException failure) {
      // A node of an earlier release keeps none. A silent one ends the sampler's turn.
      if (failure.reason() == RpcException.Reason.TIMED_OUT) {
        throw failure;
      }
      return null;
    }
  }

  private @Nullable Member writerOf(Sampler.Offer write) {
    long id = requireNonNull(write.statement().target()).id();
    TableHead table = requireNonNull(write.point().tables().get(id));
    return catalog.fleet().writer(table.route().engine(), id);
  }

  private static Invocation valuesOf(RecentRun run, Invocation offered) {
    return new Invocation(
        Values.decode(run.parameters()),
        List.of(),
        offered.zone(),
        run.intervalStyle(),
        run.transactionTime(),
        run.statementTime(),
        null,
        offered.cancellation(),
        null);
  }
}
