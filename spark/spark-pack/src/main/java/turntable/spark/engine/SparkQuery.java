package turntable.spark.engine;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.spark.SparkContext;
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
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;
import turntable.engine.batch.FailingAnswer;
import turntable.engine.run.PlannedQuery;
import turntable.engineapi.witness.Answer;
import turntable.kernel.DataSource;
import turntable.kernel.PreparedQuery;
import turntable.kernel.vector.BatchStream;
import turntable.spark.Shortcut;
import turntable.spark.SparkValues;
import turntable.sql.SqlException;
import turntable.sql.SqlState;
import turntable.sql.function.PutOffError;
import turntable.sql.pack.SparkType;
import turntable.sql.plan.Source;
import turntable.sql.type.Environment;
import turntable.sql.type.SqlType;

/**
 * One query, parsed once. Spark needs the parameters' values to analyse it, so each run plans it
 * anew.
 */
public final class SparkQuery implements PlannedQuery {
  private final Driver driver;
  private final List<Source> sources;
  private final List<SqlType> parameterTypes;
  private final List<SqlType> types;
  private final LogicalPlan parsed;
  private final Set<Integer> slotsRead = new TreeSet<>();
  private final boolean outerRowsVary;
  private final ErrorCheck errors;
  private boolean joins;
  private boolean mayStopEarly;

  SparkQuery(
      Driver driver,
      String text,
      List<Source> sources,
      List<SqlType> parameterTypes,
      List<SqlType> types,
      boolean outerRowsVary,
      ErrorCheck errors) {
    this.outerRowsVary = outerRowsVary;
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

  @Override
  public @Nullable Map<Long, Long> drawsPerRow() {
    return errors.standIn().get().drawsPerRow();
  }

  @Override
  public PreparedQuery singly() {
    return errors.standIn().get().singly();
  }

  /**
   * The whole answer is computed first, so that a client that reads slowly holds nothing of
   * Spark's.
   */
  @Override
  public BatchStream open(
      IntFunction<DataSource> slots, List<@Nullable Object> parameters, Environment environment) {
    return open(slots, parameters, environment, new LocalTasks(driver.inline()), Map.of());
  }

  /** {@code labels} become local properties of the query's stages. */
  public BatchStream open(
      IntFunction<DataSource> slots,
      List<@Nullable Object> parameters,
      Environment environment,
      Tasks tasks,
      Map<String, String> labels) {
    Set<Shortcut> unfit = EnumSet.noneOf(Shortcut.class);
    while (true) {
      SparkRun run = new SparkRun(sources, types, environment, driver.resources(), tasks);
      try {
        slotsRead.forEach(slot -> run.fill(slot, slots.apply(slot)));
        return compute(
            run,
            parameters,
            context -> {
              labels.forEach(context::setLocalProperty);
              Shortcut.forgo(unfit, context);
            });

      } catch (Shortcut.UnfitException e) {
        run.close();
        // Only a broadcast can be needed all the same.
        if (!unfit.add(e.shortcut())) {
          throw new SqlException(
              SqlState.BEYOND_ENGINE, "Spark cannot hold one side of this join in memory");
        }
      } catch (RuntimeException | Error failure) {
        run.close();
        throw failure;
      }
    }
  }

  private BatchStream compute(
      SparkRun run, List<@Nullable Object> parameters, Consumer<SparkContext> setUp) {
    Environment environment = run.environment();
    try {
      driver.call(
          session -> {
            setUp.accept(session.sparkContext());
            return run.asCurrent(() ->
                SQLExecution.withSQLConfPropagated(
                    session, () -> execute(session, run, parameters)));
          },
          environment::checkCancelled);
    } catch (RuntimeException | Error failure) {
      RuntimeException own = run.abandon();
      if (!driver.context().isStopped()) {
        driver.context().cancelJobGroupAndFutureJobs(run.id());
      }
      if (own != null) {
        throw own;
      }
      if (failure instanceof SqlException error
          && (!Answer.isFault(error) || PutOffError.textOf(error) != null)) {
        FailingAnswer rows =
            errors.verdict(error, run::rowsIn, parameters, environment, run.drawn());
        run.close();
        if (run.tasks().giveRows()) {
          return rows;
        }
        rows.close();
        throw rows.error();
      }
      throw failure;
    }
    return run.answer();
  }

  private SparkRun execute(SparkSession session, SparkRun run, List<@Nullable Object> parameters) {
    run.requireWanted();
    session.sparkContext().setJobGroup(run.id(), "", false);
    Function<LogicalPlan, QueryExecution> planner =
        query -> session.sessionState().executePlan(query, CommandExecutionMode.SKIP());
    QueryExecution asWritten = planner.apply(bound(parameters));
    QueryExecution arranged =
        run.tasks().rearrange(asWritten.analyzed()).map(planner).orElse(asWritten);
    SparkPlan plan = UnequalCopies.refusedIn(arranged::executedPlan, outerRowsVary);
    RDD<InternalRow> rows = plan.execute();
    run.requireWanted();
    run.tasks().run(run, rows, plan.schema());
    return run;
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
}
