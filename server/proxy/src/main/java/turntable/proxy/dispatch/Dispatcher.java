package turntable.proxy.dispatch;

import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import turntable.catalog.api.Engine;
import turntable.catalog.api.Member;
import turntable.catalog.api.ReadPoint;
import turntable.catalog.api.TableLog;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.EngineProtocol;
import turntable.engineapi.RanPlans;
import turntable.engineapi.RecentRun;
import turntable.engineapi.Recomputation;
import turntable.engineapi.witness.Sample;
import turntable.proxy.dispatch.call.CallBasis;
import turntable.proxy.dispatch.call.Invocation;
import turntable.proxy.dispatch.call.Runner;
import turntable.proxy.dispatch.fleet.OpenWork;
import turntable.proxy.dispatch.piece.Courier;
import turntable.proxy.dispatch.read.BatchLinks;
import turntable.proxy.dispatch.result.Result;
import turntable.proxy.dispatch.retry.Cancellation;
import turntable.proxy.dispatch.sequence.SequenceAccess;
import turntable.proxy.dispatch.staged.NamedLocks;
import turntable.proxy.dispatch.statement.Statement;
import turntable.sql.bind.Division;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Relation;

/** A node's way to the engines. As a Runner it commits each write before it answers. */
public interface Dispatcher extends Runner {
  /** Where a statement would run. {@code blocker} says why engine B cannot run it. */
  record Routing(Engine engine, @Nullable Rewritten rewritten, @Nullable String blocker) {}

  Transaction begin(Transaction.Isolation isolation);

  BatchLinks batches();

  /** Refuses a feature until the cluster has been raised to this version. */
  void requireVersion(int version, String feature);

  /** How statements are to be cut into pieces for the engine nodes that run now. */
  Division division();

  SequenceAccess sequences();

  Courier courier();

  /** For one session. {@code onLoss} is told when a failure has cost it one of them. */
  NamedLocks namedLocks(Runnable onLoss);

  /**
   * Returns once the tables are on {@code to}. With {@code force}, work under way can never commit.
   */
  void flip(long[] tableIds, Engine to, boolean force);

  /** Flips a table once its next writer has loaded it, or has had a moment to. */
  void warmAndFlip(Relation table, Engine to);

  /** For EXPLAIN: runs nothing. */
  Routing explain(Statement statement, Invocation invocation, ReadPoint point);

  /**
   * For rehearsals: the rows of a read, or of a write's {@code changes} query, from the forced
   * engine. Nothing is locked or committed.
   */
  Result dryRun(Statement write, Invocation invocation, ReadPoint point);

  /**
   * As the other {@code sample}, on these rows. With {@code recomputations}, it runs only those.
   */
  Sample sample(
      Statement statement,
      Invocation invocation,
      CallBasis basis,
      List<Recomputation> recomputations);

  /** Null if the node has kept none. Throws RpcException if it does not answer. */
  @Nullable RecentRun takeRecentRun(Member node, Statement statement, ZoneId zone);

  /**
   * Whether what engine B cannot run has somewhere to go. It may wait for a node that is starting.
   */
  boolean hasEngineA();

  /** Whether a node of engine B answers now. */
  boolean reachesEngineB();

  /** How many statements the running nodes of each engine have run. */
  Map<Engine, Long> statementCounts();

  /** For EXPLAIN: the indexes through which an engine would read the committed tables. */
  List<EngineProtocol.IndexUse> indexUses(
      Statement statement, Invocation invocation, ReadPoint point);

  IndexBuilding indexesOf(long tableId, Cancellation cancellation);

  /** The index builds under way on the nodes that answer. */
  List<EngineProtocol.IndexBuild> indexBuilds();

  /** Whether engine B would hand a statement to the Spark cluster. Null if none is running. */
  BatchProtocol.@Nullable Choice batchChoice(
      Statement statement, Invocation invocation, ReadPoint point);

  List<BatchProtocol.Progress> batchJobs();

  /** Who is waiting for a lock on the nodes that answer. */
  List<EngineProtocol.LockWait> lockWaits();

  /** See {@link RanPlans}. */
  List<String> ranPlans(long profile);

  /** In order, the ids of the tables that have any lock on the nodes that answer. */
  long[] lockedTables();

  /** The table's retained versions, oldest first, without their changes. */
  List<TableLog.Version> history(long tableId);

  /** The statements and transactions that clean-up must stay behind. */
  OpenWork openWork();

  /** Whether an engine may still ask here about the locks of a session that has moved away. */
  boolean isForwarding();

  /** Without it, a transaction is refused after a flip of a table that it has locked. */
  void followFlips(boolean follow);
}
