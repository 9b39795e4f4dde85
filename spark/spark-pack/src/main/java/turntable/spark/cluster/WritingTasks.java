package turntable.spark.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.reflect.ClassTag$;
import turntable.engine.batch.DoorProtocol;
import turntable.engine.run.Execution;
import turntable.engine.write.rows.Layout;
import turntable.engine.write.rows.Proposal;
import turntable.engine.write.rows.RowKey;
import turntable.engineapi.BatchProtocol;
import turntable.engineapi.BatchProtocol.Step;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;
import turntable.spark.engine.SparkRun;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.schema.Definition;
import turntable.sql.schema.Relation;
import turntable.table.Snapshot;
import turntable.table.format.FileName;
import turntable.table.read.Split;

/**
 * Tasks that write a statement's changed rows to files. Each has a range of keys to itself, so the
 * table's writer can join their runs without reading them.
 */
final class WritingTasks extends ClusterTasks {
  private final Execution execution;
  private final Rewritten text;
  private final Relation target;
  private final Layout layout;
  private final boolean inserts;
  private final long stamp;
  private volatile List<RunTask.Result> results = List.of();

  private WritingTasks(
      ClusterEngine cluster, Execution execution, Rewritten text, Relation target, long stamp) {
    super(
        cluster.door(),
        cluster.cores(),
        List.of(FileName.startOf(target.id(), execution.call().position())));
    this.execution = execution;
    this.text = text;
    this.target = target;
    this.stamp = stamp;
    layout = new Layout((Definition.Table) target.definition());
    inserts = ((Program.Write<String>) text.program()).command() == Program.Command.INSERT;
  }

  /** Null if the table has unique keys besides its primary key, which no one task could check. */
  static @Nullable WritingTasks of(
      ClusterEngine cluster, Execution execution, Rewritten text, long stamp) {
    Relation target = execution.relation(targetSlot(text));
    return ((Definition.Table) target.definition()).uniqueKeys().isEmpty()
        ? new WritingTasks(cluster, execution, text, target, stamp)
        : null;
  }

  private static int targetSlot(Rewritten text) {
    return ((Program.Write<String>) text.program()).target();
  }

  /**
   * Sorts the rows by key. New rows without one are numbered in order, and a plain scan of the
   * target is in order already.
   */
  @Override
  public boolean giveRows() {
    return false;
  }

  @Override
  public Optional<LogicalPlan> rearrange(LogicalPlan plan) {
    if (inserts ? !layout.hasPrimaryKey() : isPlainScan(plan)) {
      return Optional.empty();
    }
    int[] key = layout.keyColumns(RowKey.PRIMARY);
    IntStream columns =
        inserts
            ? Arrays.stream(key).map(column -> Proposal.firstColumn(layout) + column)
            : key.length == 0
                ? IntStream.of(Proposal.ID)
                : IntStream.range(Proposal.OLD_KEY, Proposal.OLD_KEY + key.length);
    List<SortOrder> order =
        columns.mapToObj(i -> SparkPack.sortOrder(plan.output().apply(i), false, true)).toList();
    return Optional.of(new Sort(SparkValues.seq(order), true, plan, Option.empty()));
  }

  private static boolean isPlainScan(LogicalPlan plan) {
    return plan.collectLeaves().size() == 1
        && Stream.of(TreePattern.PLAN_EXPRESSION(), TreePattern.WINDOW(), TreePattern.AGGREGATE())
            .noneMatch(plan::containsPattern);
  }

  /** Spark gives one result for each task. Clean-up takes the files of any other attempt. */
  @Override
  public void run(SparkRun run, RDD<InternalRow> rows, StructType schema) {
    byte[] storedKeys = null;
    if (inserts && layout.hasPrimaryKey() && !execution.replaces(targetSlot(text))) {
      allowReading(target.id());
      Snapshot stored = execution.view(targetSlot(text)).own();
      storedKeys =
          run.outsideSpark(() -> stored.split(layout.keyColumns(RowKey.PRIMARY), List.of(), 1))
              .getFirst()
              .toBytes();
    }
    long ids = inserts ? rows.getNumPartitions() * RunTask.MAX_ROWS : 0;
    RunTask task =
        RunTask.of(
            link(run),
            schema,
            OnExecutor.of(run.environment()),
            new DoorProtocol.Order(
                text,
                execution.call().parameters(),
                target.id(),
                Split.Wanted.tableOf(layout.definition()),
                execution.call().position(),
                stamp,
                run.outsideSpark(() -> execution.services().ids().range(ids)),
                storedKeys));
    results =
        List.of(
            (RunTask.Result[])
                rows.context().runJob(rows, task, ClassTag$.MODULE$.apply(RunTask.Result.class)));
  }

  /** What the table's writer is told. */
  List<Step> steps() {
    List<Step> steps = new ArrayList<>();
    for (RunTask.Result result : results) {
      if (result.doubtful() != null) {
        return List.of(
            new BatchProtocol.Doubtful(), new BatchProtocol.Rows(result.doubtful(), true));
      }
      if (result.run() != null) {
        steps.add(new BatchProtocol.Piece(result.run()));
      }
    }
    return steps;
  }
}
