package turntable.spark.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.spark.SparkContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import turntable.dialectb.DialectB;
import turntable.engine.batch.BatchLimits;
import turntable.engine.batch.SparkRoles;
import turntable.engine.run.AgainException;
import turntable.engine.run.BatchStart;
import turntable.engine.run.Compiled;
import turntable.engine.run.PlannedQuery;
import turntable.engine.run.QueryEngine;
import turntable.engine.standin.StandInB;
import turntable.engineapi.PlanHash;
import turntable.engineapi.StatementText;
import turntable.kernel.DataSource;
import turntable.kernel.eval.Compiler;
import turntable.kernel.vector.BatchStream;
import turntable.net.Deadline;
import turntable.spark.engine.Driver;
import turntable.spark.engine.SparkEngine;
import turntable.spark.engine.SparkQuery;
import turntable.spark.engine.Tasks;
import turntable.sql.SqlException;
import turntable.sql.plan.Plan;
import turntable.sql.plan.Plans;
import turntable.sql.plan.Program;
import turntable.sql.plan.Rewritten;
import turntable.sql.plan.Ties;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * The Spark cluster behind the engine interface. It keeps the driver going, and repeats lost work.
 */
final class ClusterEngine implements QueryEngine {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterEngine.class);

  /** For a job that comes when they have been gone for longer. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(500);

  private static final Duration POLL = Duration.ofMillis(100);
  private static final int MAX_ATTEMPTS = 4;
  private static final int POOLS = 64;
  private static final ScopedValue<String> JOB = ScopedValue.newInstance();

  /** The cluster cannot run anything just now. */
  static final class UnavailableException extends RuntimeException {
    UnavailableException(String why) {
      super(why, null, false, false);
    }
  }

  private final Events events = new Events();
  private final Door door;
  private final Attendance attendance;
  private final Driver driver;
  private final SparkEngine spark;
  private volatile int executors;

  private volatile boolean closed;

  ClusterEngine(SparkSettings settings, SparkRoles.Batch batch, Door door, Attendance attendance) {
    this.door = door;
    this.attendance = attendance;
    driver =
        Driver.ofCluster(
            settings.host().scratch(),
            settings.ofDriver(batch.executorMb()),
            context ->
                List.of(events, attendance)
                    .forEach(each -> context.listenerBus().addToQueue(each, "turntable")));
    spark = new SparkEngine(driver);
    // Only now, as the driver's own start may have taken any time.
    if (batch.planned()) {
      attendance.expectWithin(BatchStart.LONGEST);
    }
    Thread.ofPlatform()
        .daemon()
        .name("spark-watch")
        .start(() -> watch(settings.registersAgainAfter()));
  }

  /** A master that has lost its memory of the driver never gives it another executor. */
  private void watch(Duration wait) {
    for (Deadline patience = Deadline.after(wait); !closed; ) {
      try {
        SparkContext context = driver.context();
        executors = attendance.callRoll(context);
        if (context.isStopped() || patience.passed()) {
          LOG.warn("the Spark cluster has no executor for this node, which registers again");
          driver.restart();
        }
        if (context.isStopped() || context.getExecutorIds().nonEmpty()) {
          patience = Deadline.after(wait);
        }
      } catch (RuntimeException e) {
        LOG.warn("could not start Spark's driver: {}", e.toString());
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  Events events() {
    return events;
  }

  Door door() {
    return door;
  }

  int executors() {
    return executors;
  }

  int cores() {
    return driver.context().taskScheduler().defaultParallelism();
  }

  void awaitExecutors(Runnable checkCancelled) {
    Deadline least = Deadline.after(LEAST_WAIT);
    while (executors == 0 || driver.context().isStopped()) {
      checkCancelled.run();
      if (least.passed() && !attendance.isExpected()) {
        throw new UnavailableException("it has no executor");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  @Override
  public Compiled compile(PlanHash hash, StatementText text) {
    Rewritten statement = ((StatementText.Spark) text).rewritten();
    List<Plan> plans = DialectB.compile(statement).queries();
    List<PlannedQuery> onSpark = spark.compile(hash, text).program().queries();
    // A witness check runs the writer's queries too.
    List<PlannedQuery> ofWriter =
        new StandInB(driver.resources()).compile(hash, text).program().queries();
    AtomicInteger count = new AtomicInteger();
    Program<Integer> places = statement.program().map(_ -> count.getAndIncrement());
    Ties ties = new Ties(statement.sources());
    return new Compiled(
        places.map(place ->
            BatchLimits.queriesOnCluster(places).contains(place)
                ? new Query(
                    (SparkQuery) onSpark.get(place),
                    ties.mayVaryAnywhere(plans.get(place))
                        || Plans.anyExpression(plans.get(place), Compiler::isVolatile))
                : ofWriter.get(place)),
        statement.sources());
  }

  /** Has the stages that this thread's work starts counted for a job. */
  static <T> T forJob(String job, Supplier<T> work) {
    return ScopedValue.where(JOB, job).call(work::get);
  }

  final class Query implements PlannedQuery {
    private final SparkQuery query;
    private final boolean varies;

    /** It {@code varies} if a task may give other rows when it runs again. */
    private Query(SparkQuery query, boolean varies) {
      this.query = query;
      this.varies = varies;
    }

    @Override
    public List<SqlType> types() {
      return query.types();
    }

    @Override
    public boolean joins() {
      return query.joins();
    }

    @Override
    public BatchStream open(
        IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment) {
      return open(
          slots,
          parameters,
          JOB.isBound() ? environment : new Unhurried(environment),
          () -> new ClusterTasks(door, cores(), List.of()));
    }

    /**
     * Spark computes a lost executor's rows again. If they vary, some tasks would have read the old
     * ones and some the new, so then the whole query starts over.
     */
    BatchStream open(
        IntFunction<DataSource> slots,
        List<@Nullable Object> parameters,
        Environment environment,
        Supplier<Tasks> tasks) {
      for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
        awaitExecutors(environment::checkCancelled);
        long before = events.losses();
        try (Staffed staffed = new Staffed(environment)) {
          BatchStream rows = query.open(slots, parameters, staffed, tasks.get(), labels());
          if (!varies || !lostSince(before)) {
            return rows;
          }
          rows.close();
        } catch (AgainException _) {
          environment.checkCancelled();
        } catch (SqlException error) {
          environment.checkCancelled();
          if (!lostSince(before)) {
            throw error;
          }
        }
        LOG.info("a job starts over, as Spark lost some of its work");
      }
      throw new UnavailableException(
          "executors were lost in each of " + MAX_ATTEMPTS + " attempts");
    }
  }

  /** Spark's tasks would wait for an executor without end. Once it is closed, none is needed. */
  private final class Staffed implements Environment.Forwarding, AutoCloseable {
    private final Environment base;
    private volatile boolean computed;

    Staffed(Environment base) {
      this.base = base;
    }

    @Override
    public Environment base() {
      return base;
    }

    @Override
    public void checkCancelled() {
      base.checkCancelled();
      if (!computed && executors == 0 && !attendance.isExpected()) {
        throw new UnavailableException("it has lost its executors");
      }
    }

    @Override
    public void close() {
      computed = true;
    }
  }

  /** Spark shares the cores among pools, and never forgets one. Witness checks have their own. */
  private static Map<String, String> labels() {
    String pool = JOB.isBound() ? "jobs-" + Math.floorMod(JOB.get().hashCode(), POOLS) : "checks";
    return Map.of(Events.JOB, JOB.orElse(""), "spark.scheduler.pool", pool);
  }

  /**
   * A witness round is given up, unjudged, after so many checks for a cancel. On a busy cluster
   * every round would be, so this makes them rarer.
   */
  private static final class Unhurried implements Environment.Forwarding {
    private final Environment base;
    private volatile Deadline due = Deadline.after(Duration.ZERO);

    Unhurried(Environment base) {
      this.base = base;
    }

    @Override
    public Environment base() {
      return base;
    }

    @Override
    public void checkCancelled() {
      if (due.passed()) {
        base.checkCancelled();
        due = Deadline.after(Duration.ofSeconds(1));
      }
    }
  }

  private boolean lostSince(long before) {
    try {
      driver.context().listenerBus().waitUntilEmpty();
      return events.losses() != before;
    } catch (TimeoutException _) {
      return true;
    }
  }

  @Override
  public long version() {
    return spark.version();
  }

  @Override
  public void close() {
    closed = true;
    spark.close();
  }
}
