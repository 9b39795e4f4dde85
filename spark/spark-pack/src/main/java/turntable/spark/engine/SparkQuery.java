package turntable.spark.engine;

import turntable.sql.SqlState;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.analysis.BindParameters;
import org.apache.spark.sql.catalyst.analysis.CTESubstitution;
import org.apache.spark.sql.catalyst.analysis.NameParameterizedQuery;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LateralJoin;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Function2;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag$;
import turntable.engine.run.PlannedQuery;
import turntable.kernel.DataSource;
import turntable.kernel.vector.BatchStream;
import turntable.kernel.vector.Batches;
import turntable.spark.SparkValues;
import turntable.sql.SqlException;
import turntable.sql.function.PutOffError;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * One query, parsed once. Spark needs the parameters' values to analyse it, so each run plans it
 * anew.
 */
final class SparkQuery implements PlannedQuery {
  private final Driver driver;
  private final List<Source> sources;
  private final List<SqlType> parameterTypes;
  private final List<SqlType> types;
  private final LogicalPlan parsed;
  private final Set<Integer> slotsRead = new TreeSet<>();
  private final ErrorCheck errors;
  private boolean joins;
  private boolean mayStopEarly;

  SparkQuery(
      Driver driver,
      String text,
      List<Source> sources,
      List<SqlType> parameterTypes,
      List<SqlType> types,
      ErrorCheck errors) {
    this.errors = errors;
    this.driver = driver;
    this.sources = sources;
    this.parameterTypes = parameterTypes;
    this.types = types;
    parsed =
        driver.call(
            session -> {
              try {
                LogicalPlan plan = session.sessionState().sqlParser().parsePlan(text);
                survey(plan);
                LogicalPlan whole = CTESubstitution.apply(plan);
                return mayStopEarly
                    ? whole.transformUpWithSubqueries(new BoundedRecursion())
                    : whole;
              } catch (org.apache.spark.sql.catalyst.parser.ParseException e) {
                throw SparkErrors.translate(e);
              }
            },
            () -> {});
  }

  private void survey(TreeNode<?> node) {
    joins |= node instanceof Join || node instanceof LateralJoin;
    // A LIMIT that Spark lacks is a condition on row numbers.
    mayStopEarly |=
        node instanceof GlobalLimit
            || (node instanceof LogicalPlan plan
                && (plan.containsPattern(TreePattern.EXISTS_SUBQUERY())
                    || plan.containsPattern(TreePattern.WINDOW_EXPRESSION())));
    if (node instanceof UnresolvedRelation relation) {
      SlotCatalog.slotNamed(relation.tableName()).ifPresent(slotsRead::add);
    }
    CollectionConverters.asJava(node.children()).forEach(this::survey);
    CollectionConverters.asJava(node.innerChildren()).forEach(this::survey);
  }

  @Override
  public List<SqlType> types() {
    return types;
  }

  @Override
  public boolean joins() {
    return joins;
  }

  /**
   * The whole answer is computed first, so that a client that reads slowly holds nothing of
   * Spark's.
   */
  @Override
  public BatchStream open(
      IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment) {
    try {
      return open(slots, parameters, environment, false);
    } catch (BoundedBroadcasts.TooLargeException _) {
      return open(slots, parameters, environment, true);
    }
  }

  private BatchStream open(IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment, boolean fewBroadcasts) {
    SparkRun run = new SparkRun(sources, types, environment, driver.resources());
    try {
      slotsRead.forEach(slot -> run.fill(slot, slots.apply(slot)));
      compute(run, parameters, environment, fewBroadcasts);
      return run.answer();
    } catch (RuntimeException | Error failure) {
      run.close();
      throw failure;
    }
  }

  private void compute(SparkRun run, List<@Nullable Object> parameters, Environment environment, boolean fewBroadcasts) {
    try {
      driver.call(
          session ->
              run.asCurrent(() ->
                  SQLExecution.withSQLConfPropagated(
                      session, () -> execute(session, run, parameters, fewBroadcasts))),
          environment::checkCancelled);
    } catch (RuntimeException | Error failure) {
      RuntimeException own = run.abandon();
      if (!driver.context().isStopped()) {
        driver.context().cancelJobGroupAndFutureJobs(run.id());
      }
      if (own != null) {
        throw own;
      }
      if (fewBroadcasts && failure instanceof BoundedBroadcasts.TooLargeException) {
        throw new SqlException(SqlState.BEYOND_ENGINE, "Spark cannot hold one side of this join in memory");
      }
      if (failure instanceof SqlException error
          && (SparkErrors.isDataError(error.state().code()) || PutOffError.textOf(error) != null)) {
        throw errors.verdict(error, run::rowsIn, parameters, environment, run.drawn());
      }
      throw failure;
    }
  }

  private Object execute(SparkSession session, SparkRun run, List<@Nullable Object> parameters, boolean fewBroadcasts) {
    run.requireWanted();
    session.sparkContext().setJobGroup(run.id(), "", false);
BoundedBroadcasts.allow(session.sparkContext(), fewBroadcasts);
    SparkPlan plan =
        session
            .sessionState()
            .executePlan(bound(parameters), CommandExecutionMode.SKIP())
            .executedPlan();
    RDD<InternalRow> rows = plan.execute();
    run.requireWanted();
    Collector collector = new Collector(run.id(), plan.schema());
    return InlineTasks.isOneTask(rows)
        ? driver
            .inline()
            .run(rows, collector, task -> run.onAbandon(() -> task.markInterrupted("abandoned")))
        : session.sparkContext().runJob(rows, collector, ClassTag$.MODULE$.apply(Boolean.class));
  }

  /**
   * Left to itself, Spark binds parameters midway through its analysis, and a subquery that has one
   * may then lose its outer columns.
   */
  private LogicalPlan bound(List<@Nullable Object> parameters) {
    List<String> names = new ArrayList<>();
    List<Expression> values = new ArrayList<>();
    for (int i = 0; i < parameterTypes.size(); i++) {
      SparkType type = SparkType.computed(parameterTypes.get(i));
      names.add("p" + i);
      values.add(
          new Literal(SparkValues.toSpark(parameters.get(i), type), SparkValues.dataType(type)));
    }
    return names.isEmpty()
        ? parsed
        : BindParameters.apply(
            new NameParameterizedQuery(parsed, SparkValues.seq(names), SparkValues.seq(values)));
  }

  /**
   * The last step of each task. Rows go straight to the run, where they may spill, and not through
   * Spark's driver.
   */
  private record Collector(String runId, StructType schema)
      implements Function2<TaskContext, scala.collection.Iterator<InternalRow>, Boolean>,
          Serializable {
    @Override
    public Boolean apply(TaskContext task, scala.collection.Iterator<InternalRow> rows) {
      SparkRun run = SparkRun.withId(runId);
      StructField[] fields = schema.fields();
      while (rows.hasNext()) {
        List<@Nullable Object[]> batch = new ArrayList<>();
        while (batch.size() < Batches.ROWS && rows.hasNext()) {
          InternalRow row = rows.next();
          @Nullable Object[] values = new Object[fields.length];
          Arrays.setAll(
              values,
              i -> SparkValues.fromSpark(row.get(i, fields[i].dataType()), fields[i].dataType()));
          batch.add(values);
        }
        run.collect(task.partitionId(), batch);
      }
      return true;
    }
  }
}
