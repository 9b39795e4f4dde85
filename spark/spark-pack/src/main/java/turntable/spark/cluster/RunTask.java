package turntable.spark.cluster;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Function2;
import turntable.engine.batch.DoorProtocol.Order;
import turntable.engine.run.PlannedQuery;
import turntable.engine.standin.StandInB;
import turntable.engine.write.bulk.SortedDraft;
import turntable.engine.write.rows.Layout;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.engineapi.Values;
import turntable.kernel.Resources;
import turntable.net.codec.Codec;
import turntable.spark.SparkValues;
import turntable.sql.plan.Program;
import turntable.sql.schema.StoredObject;
import turntable.table.read.Split;
import turntable.table.write.RunPieces;

/**
 * The last step of a task that writes files. It stops at rows that may break a constraint, and
 * leaves it to the table's writer to judge them.
 */
record RunTask(Link link, StructType schema, OnExecutor environment, byte[] encodedOrder)
    implements Function2<TaskContext, scala.collection.Iterator<InternalRow>, RunTask.Result>,
        Serializable {
  /** Each task of an insert has this many row ids. Any attempt at it uses the same ones. */
  static final long MAX_ROWS = 1L << 28;

  private static final Codec<Order> ORDER = Codec.tagged(Order.class);

  /** Neither is there if the task had no rows. */
  record Result(byte @Nullable [] run, byte @Nullable [] doubtful) implements Serializable {}

  static RunTask of(Link link, StructType schema, OnExecutor environment, Order order) {
    return new RunTask(link, schema, environment, ORDER.toBytes(order));
  }

  @Override
  public Result apply(TaskContext task, scala.collection.Iterator<InternalRow> rows) {
    if (!rows.hasNext()) {
      return new Result(null, null);
    }
    Order order = ORDER.fromBytes(encodedOrder);
    Layout layout = new Layout(StoredObject.tableDefinition(order.table()));
    Program.Write<PlannedQuery> write =
        (Program.Write<PlannedQuery>)
            new StandInB(Resources.serial())
                .compile(PlanHash.of(order.text()), new StatementText.Spark(order.text()))
                .program();
    List<@Nullable Object> parameters = Values.decode(order.parameters());
    long firstId = order.firstId() + task.partitionId() * MAX_ROWS;
    try (SortedDraft draft =
        new SortedDraft(
            write,
            layout,
            RunPieces.writer(link.files(), order.tableId(), order.position(), layout.definition()),
            new SortedDraft.Numbers(order.stamp(), firstId, MAX_ROWS),
            (query, changed) -> query.open(_ -> changed, parameters, environment),
            order.storedKeys() == null
                ? _ -> false
                : link.splits().keyTest(Split.fromBytes(order.storedKeys())))) {
      while (rows.hasNext()) {
        task.killTaskIfInterrupted();
        List<@Nullable Object[]> doubtful = draft.add(SparkValues.take(rows, schema));
        if (!doubtful.isEmpty()) {
          return new Result(null, Values.encodeRows(doubtful.iterator(), Integer.MAX_VALUE));
        }
      }
      return new Result(draft.finish(), null);
    }
  }
}
