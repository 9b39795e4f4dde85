package turntable.spark.engine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import turntable.engine.batch.SpooledAnswer;
import turntable.kernel.DataSource;
import turntable.kernel.Resources;
import turntable.kernel.Restriction;
import turntable.kernel.runtime.RowStream;
import turntable.kernel.runtime.Rows;
import turntable.kernel.runtime.Run;
import turntable.kernel.spill.Spool;
import turntable.kernel.vector.Batch;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.spark.GatheredRows;
import turntable.spark.SparkPack;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.IntervalStyle;
import turntable.sql.type.SequenceRef;
import turntable.sql.type.SqlType;

/**
 * One run of a query: what its slots hold, and the rows that it has given. Shared by the caller,
 * the driver's thread and the tasks.
 */
public final class SparkRun {
  private static final ScopedValue<SparkRun> CURRENT = ScopedValue.newInstance();

  /**
   * Spark serializes each task, even for a thread of this process. So a task carries only an id,
   * and finds its run here.
   */
  private static final Map<String, SparkRun> UNDER_WAY = new ConcurrentHashMap<>();

  private final String id = UUID.randomUUID().toString();
  private final List<Source> sources;
  private final List<SqlType> types;
  private final Environment environment;
  private final Map<Integer, DataSource> slots = new HashMap<>();
  private final Map<Long, Long> drawn = new ConcurrentHashMap<>();
  private final List<Supplier<BatchStream>> parts = new CopyOnWriteArrayList<>();
  private final Tasks tasks;
  private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

  /** Holds the spools' memory and files. */
  private final Run scratch;

  /** By partition, or by attempt until the successful ones are known. Guarded by this. */
  private final Map<Long, Spool> output = new TreeMap<>();

  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final GatheredRows gathered;

  SparkRun(
      List<Source> sources,
      List<SqlType> types,
      Environment environment,
      Resources resources,
      Tasks tasks) {
    this.tasks = tasks;
    this.sources = sources;
    this.types = types;
    this.environment = environment;
    gathered = new GatheredRows(this::requireWanted, environment.memoryLimit());
    scratch = new Run(new Run.Inputs(this::rowsIn, List.of(), environment, resources), 0);
    UNDER_WAY.put(id, this);
    onEnd(() -> UNDER_WAY.remove(id));
  }

  /** The run that this thread is planning. */
  static SparkRun current() {
    return CURRENT.get();
  }

  public static SparkRun withId(String id) {
    SparkRun run = UNDER_WAY.get(id);
    if (run == null) {
      throw new CancellationException();
    }
    return run;
  }

  <T> T asCurrent(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  public String id() {
    return id;
  }

  public Environment environment() {
    return environment;
  }

  Tasks tasks() {
    return tasks;
  }

  /** Runs the action once no task is wanted any more. */
  public void onEnd(Runnable action) {
    var _ = ended.thenRun(action);
  }

  /**
   * Supplied and saved rows come from a client or from another query. Spark may scan a slot twice,
   * and its tasks must wait for neither, so they are read now.
   */
  void fill(int slot, DataSource rows) {
    Source source = sources.get(slot);
    boolean filled = source.role() == Source.Role.SUPPLIED || source.role() == Source.Role.SAVED;
    slots.put(slot, filled ? tasks.ready(this, rows, source) : rows);
  }

  public DataSource spool(DataSource rows, Source source) {
    Spool spool = new Spool(scratch);
    long count = 0;
    try (BatchStream stream =
        rows.scan(IntStream.range(0, source.types().size()).toArray(), List.of(), 1).getFirst()) {
      for (Batch batch = stream.next(); batch != null; batch = stream.next()) {
        environment.checkCancelled();
        spool.add(Rows.of(batch));
        count += batch.size();
      }
    }
    return new Spooled(spool, count);
  }

  private record Spooled(Spool spool, long estimatedRows) implements DataSource {
    @Override
    public List<BatchStream> scan(int[] fields, List<Restriction> restrictions, int maxStreams) {
      RowStream stream = spool.read();
      return List.of(() -> {
        Rows rows = stream.next();
        return rows == null ? null : Batches.select(rows.toBatch(), fields);
      });
    }
  }

  Source source(int slot) {
    return sources.get(slot);
  }

  DataSource rowsIn(int slot) {
    return requireNonNull(slots.get(slot));
  }

  /** Returns the number by which a task of this process finds the part. */
  synchronized int addPart(Supplier<BatchStream> opener) {
    parts.add(opener);
    return parts.size() - 1;
  }

  Supplier<BatchStream> part(int number) {
    return parts.get(number);
  }

  void onAbandon(Runnable stop) {
    var _ = abandoned.thenRun(stop);
  }

  void requireWanted() {
    if (abandoned.isDone()) {
      throw new CancellationException();
    }
  }

  /**
   * Calls the node's own code. Its failure, such as that of a blob node, is kept as it is, and not
   * as Spark would report it.
   */
  public <T extends @Nullable Object> T outsideSpark(Supplier<T> work) {
    requireWanted();
    try {
      return work.get();
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
      throw e;
    }
  }

  public synchronized void collect(long partition, List<@Nullable Object[]> rows) {
    outsideSpark(() -> {
      Spool spool = output.computeIfAbsent(partition, _ -> new Spool(scratch));
      spool.add(Rows.of(Batches.of(types, rows)));
      return spool;
    });
  }

  /** Makes the rows of these attempts the partitions, in this order, and drops all others. */
  public synchronized void keepOnly(List<Long> attempts) {
    List<Spool> kept = attempts.stream().map(output::get).filter(Objects::nonNull).toList();
    // An attempt that Spark has given up on may still be sending rows.
    abandoned.complete(null);
    output.clear();
    kept.forEach(spool -> output.put((long) output.size(), spool));
  }

  /** Ends Spark's part, and gives the partitions' rows in their order. */
  synchronized BatchStream answer() {
    ended.complete(null);
    gathered.close();
    return new SpooledAnswer(List.copyOf(output.values()), scratch);
  }

  /**
   * Makes each task fail at its next step. Returns the first failure outside Spark, if there was
   * one.
   */
  synchronized @Nullable RuntimeException abandon() {
    RuntimeException first = failure.get();
    abandoned.complete(null);
    ended.complete(null);
    return first;
  }

  /** Frees what a run that gave no answer holds. */
  synchronized void close() {
    ended.complete(null);
    gathered.close();
    scratch.close();
  }

  /** By sequence, how many values this run has taken. */
  Map<Long, Long> drawn() {
    return drawn;
  }

  SparkPack.Surroundings forLocalTasks() {
    return new InTask(
        id,
        environment.transactionTime(),
        environment.statementTime(),
        environment.fixedDraw(),
        environment.intervalStyle());
  }

  private record InTask(
      String runId,
      long transactionTime,
      long statementTime,
      @Nullable Double fixedDraw,
      IntervalStyle intervalStyle)
      implements SparkPack.Surroundings {
    @Override
    public void checkCancelled() {
      withId(runId).requireWanted();
    }

    @Override
    public GatheredRows gatheredRows() {
      return withId(runId).gathered;
    }

    @Override
    public void sleep(Duration duration) {
      SparkRun run = withId(runId);
      run.outsideSpark(() -> {
        run.environment.sleep(duration);
        return duration;
      });
    }

    @Override
    public SequenceRef.Drawn takeFromSequence(SequenceRef sequence, int count) {
      SparkRun run = withId(runId);
      SequenceRef.Drawn steps =
          run.outsideSpark(() -> run.environment.takeFromSequence(sequence, count));
      run.drawn.merge(sequence.id(), (long) steps.count(), Long::sum);
      return steps;
    }
  }
}
