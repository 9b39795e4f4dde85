package turntable.proxy.dispatch.write;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.EntryChange;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.engineapi.Call;
import turntable.engineapi.Input;
import turntable.engineapi.LockMode;
import turntable.engineapi.Reply;
import turntable.engineapi.Request;
import turntable.engineapi.StagedPart;
import turntable.net.EagerThreads;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.EarlyWrite;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.PickedRows;
import turntable.proxy.dispatch.commit.Committing;
import turntable.proxy.dispatch.fleet.Exchange;
import turntable.proxy.dispatch.fleet.Links;
import turntable.proxy.dispatch.lock.LockLostException;
import turntable.proxy.dispatch.lock.LockOwner;
import turntable.proxy.dispatch.lock.LockRequest;
import turntable.proxy.dispatch.lock.TableGrantedException;
import turntable.proxy.dispatch.result.HeldResult;
import turntable.proxy.dispatch.retry.RerunException;
import turntable.proxy.dispatch.retry.RetryBudget;
import turntable.proxy.dispatch.retry.StalePlanException;
import turntable.proxy.dispatch.staged.LockCheck;
import turntable.proxy.dispatch.staged.StagedTable;
import turntable.proxy.dispatch.staged.StagedWork;
import turntable.proxy.dispatch.statement.Shipment;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.SqlException;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;

/**
 * Gets one write run by its table's writer. It holds what lasts through the write's attempts, which
 * {@link KeyedWriting} or {@link SnapshotWriting} makes. A write outside a transaction is committed
 * when either returns.
 */
public final class Writing {
  final Links links;
  final Statement statement;
  final Invocation invocation;
  final Relation table;
  final LockOwner owner;
  final RetryBudget budget;

  /** Where its plan and its rights were checked. */
  final ReadPoint planned;

  private CallBasis scope;
  private boolean resend;

  /** The definition that another has given the table since this began, if any. */
  private Definition.@Nullable Table followed;

  /** The write's answer, and its part if it is not committed yet. */
  public record Done(
      HeldResult result,
      Request.Target target,
      Definition.Table definition,
      Member writer,
      @Nullable StagedPart staged,
      Reply.@Nullable Sealed sealed) {}

  public Writing(
      Links links,
      Statement statement,
      Invocation invocation,
      CallBasis scope,
      LockOwner owner,
      RetryBudget budget) {
    this.owner = owner;
    this.links = links;
    this.statement = statement;
    this.invocation = invocation;
    this.scope = scope;
    this.planned = scope.point();
    this.table = requireNonNull(statement.target());
    this.budget = budget;
  }

  /** Runs it on its writer's newest state. */
  public Done runKeyed(EarlyWrite early) {
    return run(new KeyedWriting(this, early)::attempt);
  }

  /** Runs it at its snapshot. */
  public Done run(Request.Mode mode) {
    return run(new SnapshotWriting(this, mode, Input.COMPUTED)::attempt);
  }

  /** Has it lock these rows, at their snapshot, in place of any that it would find. */
  public Done lock(PickedRows picked, Request.Mode mode) {
    scope = scope.locking(picked, table.id());
    return run(new SnapshotWriting(this, mode, picked.draftFor(table.id()))::attempt);
  }

  private Done run(Supplier<@Nullable Done> attempts) {
    owner.open(scope.snapshot().position());
    owner.accept(invocation.cancellation().terms());
    if (!isLone() && links.written().isContended(table.id())) {
      EagerThreads.beLate();
    }
    while (true) {
      invocation.cancellation().throwIfCancelled();
      Done done = attempts.get();
      if (done != null) {
        return done;
      }
    }
  }

  CallBasis scope() {
    return scope;
  }

  /** Whether it is outside a transaction. */
  boolean isLone() {
    return scope.work() == null;
  }

  Call call(Shipment shipment, Member node) {
    return scope.call(statement, shipment, invocation, node, resend);
  }

  /** See {@link LockCheck#renewLeases}. */
  void renewLeases() {
    StagedWork work = scope.work();
    if (work != null) {
      new LockCheck(links, owner, work).renewLeases(budget);
    }
  }

  /** Has later attempts rely on nothing that a node has cached. False if they already do. */
  boolean startResending() {
    boolean first = !resend;
    resend = true;
    return first;
  }

  /**
   * A short lone write is committed by its writer. A long one comes back staged, and is committed
   * here. False if it had lost its locks, and so had no effect.
   */
  boolean commitIfLone(Done done, List<EntryChange> premises) {
    if (!isLone() || done.staged() == null) {
      return true;
    }
    invocation.cancellation().throwIfCancelled();
    StagedWork work = new StagedWork();
    work.add(owner.step(), done.target(), done.definition(), done.staged(), done.writer())
        .sealedAhead(done.sealed());
    work.assume(premises);
    work.require(invocation.draws().requirements());
    budget.renew();
    try {
      new Committing(links, owner, work, budget).commit();
      return true;
    } catch (LockLostException _) {
      owner.releaseAfter(0);
      return false;
    }
  }

  Request.Target target() {
    return new Request.Target(scope.head(table.id()), scope.point().position());
  }

  /** The definition that a staged part of it is kept under. */
  Definition.Table definition() {
    return followed != null ? followed : StagedTable.definitionOf(table);
  }

  /** The table's definition at the present read point. */
  Definition.Table committed() {
    if (followed != null) {
      return followed;
    }
    return scope.work() == null ? StagedTable.definitionOf(table) : scope.work().committed(table);
  }

  /** Whether engine B has a form of it, and may be trusted with that. */
  boolean mayRunOnB() {
    return blockerOnB() == null && invocation.guard().admitsB(scope.point());
  }

  /**
   * Compares the engines on what a verified write has computed beyond its snapshot, while it keeps
   * its locks. Unless they agree, it starts again on A.
   */
  void requireAgreement(Exchange ended) {
    Reply.Recomputed recomputed = ended.recomputed();
    if (recomputed != null && !invocation.guard().admitsRecomputed(scope, recomputed.queries())) {
      links.flip(new long[] {table.id()}, Engine.A, false, budget);
      throw new RerunException.TableMoved();
    }
  }

  @Nullable SqlException blockerOnB() {
    return links.shipments().forB(statement, invocation.zone()).blocker();
  }

  String noWriter() {
    return "no node of engine " + scope.head(table.id()).route().engine() + " is available";
  }

  /** For a write that had to wait for its table, and is to be planned again under this lock. */
  TableGrantedException granted(StagedPart lock, Member node, boolean drafted) {
    refresh(drafted);
    return new TableGrantedException(new LockRequest.Granted(target(), committed(), lock, node));
  }

  /**
   * A locking read keeps its plan and its snapshot through a new index or foreign key. If it did
   * not have its table meanwhile, the writer still sends it back to be planned again.
   */
  private boolean mayFollow(ReadPoint point) {
    return statement.tableMode() == LockMode.ROW_SHARE
        && point.tables().containsKey(table.id())
        && Arrays.stream(statement.tableIds())
            .allMatch(
                id -> CallBasis.sameDefinition(id, scope.point(), point) != (id == table.id()));
  }

  private boolean hasSameRows(Definition.Table other) {
    Definition.Table planned = StagedTable.definitionOf(table);
    return other.columns().equals(planned.columns())
        && Objects.equals(
            other.withoutKeyNames().primaryKey(), planned.withoutKeyNames().primaryKey());
  }

  /** Learns the present routes. */
  void refresh(boolean drafted) {
    StagedWork work = scope.work();
    Supplier<ReadPoint> newest =
        () ->
            work == null
                ? links.readPoint(statement.tableIds(), budget)
                : new LockCheck(links, owner, work).readPoint(statement.tableIds(), budget);
    ReadPoint point = newest.get();
    Definition.Table now = null;
    while (mayFollow(point) && (now = links.definitionAt(point, table.id())) == null) {
      point = newest.get();
    }
    if (now != null && hasSameRows(now)) {
      followed = now;
    } else if (!CallBasis.sameDefinitions(statement, scope.point(), point)) {
      throw invocation.supplied() == null
          ? new StalePlanException(!drafted)
          : RetryBudget.refusal("the table's definition changed while it was being loaded");
    }
    scope = new CallBasis(point, scope.snapshot(), scope.pinned(), scope.work());
  }
}
