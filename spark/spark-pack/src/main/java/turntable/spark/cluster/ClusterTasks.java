package turntable.spark.cluster;

import static java.util.Objects.requireNonNull;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Function2;
import scala.reflect.ClassTag$;
import turntable.catalog.api.Part;
import turntable.engine.batch.DoorProtocol;
import turntable.engine.run.SavedRows;
import turntable.engineapi.Values;
import turntable.kernel.DataSource;
import turntable.kernel.Restriction;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.spark.SparkPack;
import turntable.spark.SparkValues;
import turntable.spark.engine.ColumnTypes;
import turntable.spark.engine.SparkRun;
import turntable.spark.engine.Tasks;
import turntable.sql.plan.Source;
import turntable.table.Snapshot;
import turntable.table.format.FileName;
import turntable.table.read.Split;

/** Tasks on executors. They read splits from the store, and send their rows to the batch node. */
class ClusterTasks implements Tasks {
  /** About a tenth of a second of work, which repays starting a task. */
  private static final long LEAST_SPLIT_ROWS = 200_000;

  /** A lost task then costs some seconds. */
  private static final long MOST_SPLIT_ROWS = 8_000_000;

  private static final long ROWS_PER_SAVED_SPLIT = 1_000_000;
  private static final int MAX_SPLITS = 100_000;
  private static final int SPLITS_PER_CORE = 2;

  /** A slot this small travels with its tasks. */
  private static final int MAX_CARRIED_ROWS = 1_000;

  private static final int MAX_CARRIED_BYTES = 256 << 10;

  private final Door door;
  private final int cores;
  private final Door.Grant grant;

  /** The tasks may create files whose names start in these ways. */
  ClusterTasks(Door door, int cores, List<String> creates) {
    this.door = door;
    this.cores = cores;
    grant = new Door.Grant(ConcurrentHashMap.newKeySet(), creates);
    grant.read().addAll(creates);
  }

  final Link link(SparkRun run) {
    return door.admit(run, grant);
  }

  final void allowReading(long tableId) {
    grant.read().add(FileName.folderOf(tableId));
  }

  @Override
  public final DataSource ready(SparkRun run, DataSource rows, Source source) {
    List<Split> splits = rows instanceof SavedRows saved ? saved.splitIfInFiles() : List.of();
    return splits.isEmpty() ? run.spool(rows, source) : new SavedInFiles(rows, splits);
  }

  private record SavedInFiles(DataSource rows, List<Split> splits) implements DataSource {
    @Override
    public long estimatedRows() {
      return splits.size() * ROWS_PER_SAVED_SPLIT;
    }

    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      return rows.scan(fields, restrictions, maxStreams);
    }
  }

  private record Lots(Stored lots, ColumnTypes types, int[] fields) implements Part {
    @Override
    public BatchStream open() {
      return SavedRows.unpack(lots.open(), types.list(), fields);
    }
  }

  @Override
  public final List<Part> divide(SparkRun run, Wanted scan) {
    if (scan.rows() instanceof SavedInFiles(_, List<Split> splits)) {
      allowReading(splits.getFirst().tableId());
      ColumnTypes types =
          ColumnTypes.of(scan.source(), IntStream.range(0, scan.source().types().size()).toArray());
      return splits.stream()
          .<Part>map(
              split -> new Lots(new Stored(link(run), split.toBytes()), types, scan.fields()))
          .toList();
    }
    if (!(scan.rows() instanceof Snapshot table)) {
      return requireNonNull(carried(scan, Long.MAX_VALUE));
    }
    List<Part> carried =
        scan.estimatedRows() <= MAX_CARRIED_ROWS ? carried(scan, MAX_CARRIED_BYTES) : null;
    if (carried != null) {
      return carried;
    }
    long rows = table.rowsToScan(scan.restrictions(), Long.MAX_VALUE);
    long splits =
        Math.max(
            rows / MOST_SPLIT_ROWS,
            Math.min(rows / LEAST_SPLIT_ROWS, (long) SPLITS_PER_CORE * cores));
    allowReading(table.tableId());
    Link link = link(run);
    return table
        .split(scan.fields(), scan.restrictions(), Math.clamp(splits, 1, MAX_SPLITS))
        .stream()
        .<Part>map(split -> new Stored(link, split.toBytes()))
        .toList();
  }

  /**
   * Null if the rows take more bytes. They go in two halves, so that a witness check tries the plan
   * that large tables get.
   */
  private static @Nullable List<Part> carried(Wanted scan, long maxBytes) {
    List<Batch> batches = new ArrayList<>();
    try (BatchStream stream = scan.rows().scan(scan.fields(), scan.restrictions(), 1).getFirst()) {
      long bytes = 0;
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        bytes += Batches.bytes(batch) + batch.size();
        if (bytes > maxBytes) {
          return null;
        }
        batches.add(batch);
      }
    }
    List<@Nullable Object[]> rows = Batches.rows(Batches.stream(batches));
    ColumnTypes types = ColumnTypes.of(scan.source(), scan.fields());
    int half = rows.size() / 2;
    return List.of(
        Carried.of(types, rows.subList(0, half)),
        Carried.of(types, rows.subList(half, rows.size())));
  }

  private record Stored(Link link, byte[] split) implements Part {
    @Override
    public BatchStream open() {
      return link.splits().open(Split.fromBytes(split));
    }
  }

  private record Carried(ColumnTypes types, byte[] rows) implements Part {
    static Part of(ColumnTypes types, List<@Nullable Object[]> rows) {
      return new Carried(types, Values.encodeRows(rows.iterator(), Integer.MAX_VALUE));
    }

    @Override
    public BatchStream open() {
      ByteBuffer in = ByteBuffer.wrap(rows);
      return () ->
          in.hasRemaining() ? Batches.of(types.list(), Values.decodeRows(in, Batches.ROWS)) : null;
    }
  }

  @Override
  public final SparkPack.Surroundings surroundings(SparkRun run) {
    return OnExecutor.of(run.environment());
  }

  /** Spark names one attempt at each task as the successful one, and only its rows count. */
  @Override
  public void run(SparkRun run, RDD<InternalRow> rows, StructType schema) {
    Long[] attempts =
        (Long[])
            rows.context()
                .runJob(rows, new Sender(link(run), schema), ClassTag$.MODULE$.apply(Long.class));
    run.keepOnly(List.of(attempts));
  }

  private record Sender(Link link, StructType schema)
      implements Function2<TaskContext, scala.collection.Iterator<InternalRow>, Long>,
          Serializable {
    @Override
    public Long apply(TaskContext task, scala.collection.Iterator<InternalRow> rows) {
      while (rows.hasNext()) {
        byte[] some =
            Values.encodeRows(SparkValues.take(rows, schema).iterator(), Integer.MAX_VALUE);
        link.call(
            DoorProtocol.DELIVER, new DoorProtocol.Deliver(link.run(), task.taskAttemptId(), some));
      }
      return task.taskAttemptId();
    }
  }
}
